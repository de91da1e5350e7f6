# Where a client's request spends its time

## Problem

On five two-core machines, with one shared client on a sixth, p99 at 60,000 requests a second was 41-50 ms at 7fc4405. The goal was
0.45 of that. The machines' network is a single-threaded tunnel with a higher priority on the same cores. Each figure is from the
last 14 s of a run of `termraft fleet machine`, in ms. A and B are two sets of VMs.

## The limit

The least round trip was 1.0-1.8 ms. A request needs two, and a sync: 2.5-4 ms. It can be held for 3 ms in the client, in the
leader's round and in a follower's, so a p99 of 12-13 ms is the limit of this design on undisturbed cores.

| Stage, on B, with the hold | p50 | p99 |
|---|--:|--:|
| The hold in the client | 1.5 | 5.4 |
| Both directions of the network, with the server's reader and writer | 2.8 | 11.1 |
| Of that, in the server outside the library call | 0.1 | 0.9-2.4 |
| The library call on the leader | 7.7 | 17.2 |
| All | 12.3 | 29.1 |

A sleep of at most 3 ms has a p99 of 4-8, so the tails are mostly waits for a core. The machines are 55-70% busy, and about half of
that is outside our processes.

## What each change gained

One run for each cell.

| Variant | p99 on A | p99 on B | TCP segments a second on the client's machine |
|---|--:|--:|--:|
| 7fc4405 | 50.2 | 41.5 | 21,000-24,000 |
| The hosts' [rounds](rounds.md) and the new server; the client writes at once | 38.7 | 39.4 | 22,000-28,000 |
| **The client follows package `hold`** | 33.5 | 24.1 | 12,000 |
| A fixed 2 ms instead | 34.1 | 30.6 | 13,000 |
| 3 ms in the client and in the server's writer | 35.8 | 28.8 | 11,000 |

The server therefore holds nothing. These were tried in later, noisier runs, in which the kept variant had 35-39:

| Variant | Result |
|---|---|
| No rounds in the hosts | p50 10 instead of 12-13, p99 28, and a third more packets |
| Rounds of 1.5, 2 or 4 ms | p99 44, 76 and 29: within the noise |
| `GOGC` of 400 or 1,000 everywhere | p99 27-44. The guess had been the client's five collections a second |
| The log on a tmpfs | p99 30 and 25 |

The client's allocations fell from 41 to 17 MB a second, half of it in the fleet tool, with no gain that could be measured.

## The first result: the goal is missed

Alternating runs, in two series of three pairs on each set. All passed the fleet tool's checks.

| Set and commit | p99 at 7fc4405 | p99 now | Ratio of the medians |
|---|---|---|--:|
| B, 7eb1ae0 | 48.4, 43.3, 63.2 | 24.5, 23.3, 21.8 | 0.48 |
| B, 05668b3 | 47.9, 45.1, 43.5 | 26.6, 30.5, 30.0 | 0.66 |
| A, 7eb1ae0 | 158, 58.4, 50.2 | 39.2, 38.7, 62.7 | 0.67 |
| A, 05668b3 | 59.4, 59.4, 108 | 47.6, 48.6, 77.8 | 0.80 |

p50 fell from 15-23 to 11-15. The hold and the rounds are the same in the two commits. In A, one machine was about 80% busy with
either version, and the others 30-75%.

## A breakdown of the mean and of the tail

A temporary build put the host's timestamps into every 32nd reply. Clock offsets came from the least delay in each direction. "Tail" is
the mean of the requests between p98 and p99.8. One run each, on a third set of VMs, where 7fc4405 had a p99 of 39.

| Stage | Mean at df178fe | Tail | Least |
|---|--:|--:|--:|
| The generator's lateness | 0.2 | 0.2 | 0 |
| The hold in the client | 1.5 | 1.6 | 0 |
| The write, the network, the server's reader and its checks | 1.5 | 3.8 | 0.7 |
| The wait for the leader's round | 1.7 | 2.9 | 0 |
| From the append to the commit: two messages, a follower's round, a sync | 6.6 | 11.3 | 1.8 |
| Apply | 0.7 | 2.2 | 0 |
| The completion queue and the server's writer | 0.3 | 1.4 | 0 |
| The network, and the client's reader | 1.2 | 1.8 | 0.7 |
| The client's callbacks | 0.1 | 0.2 | 0 |
| All | 13.8 | 25.4 | 3.2 |

- Every request went straight to its group's leader. A host already wrote its replies about once a round, 310 times a second.
- The leader was collecting during 2% of all requests, and during 21-33% of the tail. A collection took 11-35 ms, every 1.6 s. The
  client's collections covered 2% of the requests, and 0-10% of the tail.
- An execution trace showed the log's writer in its system call for a third of the time, holding one of two processors. The senders
  then waited behind the apply worker, for 1.4-3.3 ms at p99.
- Packages `remote` and `listen` take 9% of a host's CPU time, the scheduler's `Apply` 12%, and snapshots 1%.
- When the physical machine took 0.2-0.4 cores from one VM, that host's p99 was 30-60, and the others' 15-27.

Whole runs differ by more than most options do. So a run switched between the options every second, on all machines at once, and
each option got 10 to 30 seconds. Only the rows of one run can be compared.

| Run | Option | p50 | p99 |
|---|---|--:|--:|
| 1 | Hosts' rounds of 3 ms; 2; 1.5; none | 14.7; 13.2; 13.5; 13.7 | 32; 30; 32; 34 |
| 2 | Rounds of 3 ms; 2 ms | 11.8; 11.0 | 24.3; 24.5 |
| 2 | 2 ms, with `GOMAXPROCS` 4; with a state machine that does nothing | 10.8; 10.5 | 22.1; 22.9 |
| 3 | The log's writer keeps its processor; releases it | 12.1; 12.2 | 28; 31, each with one long stall |
| 4 | The client holds for 3 ms; **1.5 ms** | 11.8; 11.4 | 24.6; 22.8 |
| 4 | The same with rounds of 2 ms | 11.0; 10.7 | 24.5; 23.4 |
| 4 | 1 ms, with rounds of 1.5 ms | 10.8 | 25.7 |
| 5 | The client holds for 3 ms; **1.5 ms**; not at all | 11.9; 11.5; 15.0 | 22.7; 21.8; 36.8 |

The client now holds for at most 1.5 ms. Requests are also reused, and the server proposes through
`CompletionQueue.Propose`, which allocates nothing: a host allocates 5 MB a second instead of 10, and collects during 0.5-1% of the
requests. With those and the released processor, one pair of whole runs had a p99 of 18.4 against 22.1; they were not measured apart here.

**Wrong guesses.** That holding a request once, in the client, and not in the hosts, would gain: without rounds, the wait for the
leader falls by 1.5 ms, and the packets add as much to the other stages. That replies needed a hold: a 2.5 ms one added 0.8 ms and saved
few packets. That the scheduler's `Apply` mattered: removing all of it gains 0.5 ms, so its maps were left alone.

Not tried: timing the client's write to arrive just before the leader's round, which could save at most 1.5 ms; and moving leaders
away from a host that is only twice as slow as the others.

## The second result: met on one set of two, and not on four cores

Alternating runs of 30 s, with a client machine of the hosts' size. All passed the fleet tool's checks. The physical machines were busy:
the four-core VMs lost 7-23% of the CPU time that they asked for.

| Set and commit | p99 at 7fc4405 | p99 now | Ratio of the medians |
|---|---|---|--:|
| Two cores, the set of the breakdown, bcffd46 | 49.7, 44.5, 45.8 | 26.8, 24.5, 29.4 | 0.58 |
| Two cores, 1fe5cd6 | 51.5, 54.8, 46.9 | 32.3, 21.5, 22.8 | 0.44 |
| Two cores, another set, 1fe5cd6 | 62.7, 63.5, 54.0 | 52.0, 36.6, 68.6 | 0.83 |
| Four cores, 1fe5cd6 | 29.3, 33.5, 28.0 | 44.5, 34.1, 29.3 | 1.16 |
| Two cores, 30 ms added to every round trip, 1fe5cd6 | 118, 130 | 88.6, 549 | |

In the run with 549 ms, the generator itself was 424 ms late at p99.

The result on four cores is not explained. The guess was the longer rounds of a congested host. But two later pairs of 14 s on that set
gave 23.6 and 20.5 at 29da33e, which lacks them, and 20.1 and 29.4 at 1fe5cd6. That set got no breakdown.
