# Fleet results of the first release

These runs predate the catalog, batches and voter sets. They had a ring layout, and pinned groups. Their scenario files
have changed since; each figure names its commit. `docs/fleet-results.md` has the current figures. Times are in ms.

## 1,000 machines

`machines-1000.json` at commit 4ea26c3: three hosts and a client on each core, 200,000 workers. The 30 hottest groups
change leader three times a second, while ten machines at a time have their hosts killed, paused, cut off, cut one way
and wiped. Then a rack of 40 machines loses power for 10 s. The tool injects these faults; the kill, the cut and the
rack hit the hottest group, which has a tenth of the load. The ramp has zipf 0.5, and the rest 0.99.

| Phase | Committed/s | p50 | p99 | p99.9 | Longest gap | `NotLeader` | `Unknown` | No reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm | 59,935 | 8.4 | 72 | 196 | 403 | 0 | 0 | 0 |
| Faults | 60,011 | 8.7 | 126 | 1,516 | 1,226 | 4,240 | 5,308 | 338 |
| Ramp | 120,147 | 19 | 88 | 150 | 407 | 0 | 0 | 0 |
| Ramp | 199,974 | 36 | 127 | 230 | 486 | 0 | 0 | 0 |
| Ramp | 300,008 | 48 | 154 | 268 | 843 | 0 | 0 | 0 |
| Ramp | 450,309 | 59 | 176 | 319 | 838 | 0 | 0 | 0 |
| Ramp | 599,961 | 67 | 206 | 387 | 1,198 | 0 | 0 | 0 |

Of 22.7 million requests, the longest call took 1,812 ms. Recovery was 1,198 ms, a gap in the last phase of the ramp. No
live worker expired, and all 1,990 dead ones did. The largest host had 53 MiB resident; a host's disk use levels off at
about 88 MB.

Faults from outside are verified on 200 machines only. The one run of `machines-1000-rack.json` broke no promise, but **did
not pass**: its faults outlasted their declared end, which left three calls unverified.

## 200 machines

`machines-200-rack.json` at 90e5b87 puts the same 60,000 proposals a second on a fifth of the
machines, which saturates them. From outside, a rack of 8 machines loses power for 10 s, is paused for 6 s, and is cut off
for 10 s.

| Phase | Committed/s | p50 | p99 | p99.9 | Longest gap | `NotLeader` | `Unknown` | No reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm | 59,992 | 44 | 367 | 1,180 | 1,123 | 5,152 | 0 | 0 |
| Power loss | 60,049 | 48 | 264 | 623 | 1,168 | 0 | 0 | 595 |
| Pause | 59,941 | 50 | 905 | 1,942 | 1,314 | 8,728 | 0 | 3,067 |
| Silent cut | 59,992 | 49 | 393 | 1,155 | 1,424 | 0 | 0 | 2,575 |

The longest call took 1,501 ms, and recovery was 473 ms. On saturated machines, p99 of a phase varies from 200 to 2,500 ms
between runs, with or without a fault.

`machines-200.json` at 5213628 is a fifth of the large run, with a fifth of its load. Recovery was 825 ms.

| Phase | Committed/s | p50 | p99 | p99.9 | Longest gap | `NotLeader` | `Unknown` | No reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Calm | 12,008 | 12 | 94 | 168 | 383 | 0 | 0 | 0 |
| Faults | 12,007 | 14 | 132 | 249 | 1,183 | 1 | 58 | 52 |
| End of the ramp | 120,032 | 90 | 287 | 467 | 699 | 0 | 0 | 0 |

## Ten overloaded machines

`machines-10-starved.json` offers ten one-core machines 24,000 and then 60,000 proposals a second, almost a third of them
in one group. Each host gets about a tenth of a core. Six runs on different machines passed, at 90e5b87:

| Run | p50 at 60,000/s | p99 | Longest gap | Longest call | `NotLeader` | `Unknown` | Never committed |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 532 | 8,847 | 798 | 963 | 20,499 | 0 | 0 |
| 2 | 198 | 9,699 | 1,272 | 1,443 | 10,179 | 4 | 0 |
| 3 | 330 | 6,160 | 811 | 906 | 9,604 | 0 | 0 |
| 4 | 249 | ∞ | 1,196 | 1,094 | 23,073 | 0 | 27,274 |
| 5 | 541 | 7,700 | 3,612 | 1,971 | 202,392 | 31,221 | 887 |
| 6 | 238 | ∞ | 893 | 815 | 48,973 | 0 | 38,944 |

The excess waits in the [client](../docs/scheduler.md#go-client), so requests take seconds while each call keeps its bound. On
slower machines that wait exceeds `RetryTimeout`, and the client fails some percent of the requests with `ErrOverloaded`.

## From 5 to 50 machines

Two cores and one host a machine, embedded load, at 90e5b87. `machines-50-tenfold.json` has ten times the groups and the
load of five machines:

| Run | Committed/s | p50 | p99 | p99.9 | Longest gap | `NotLeader` | `Unknown` | No reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 3,000 groups | 600,016 | 21 | 69 | 98 | 140 | 0 | 0 | 0 |

`machines-5.json` and `machines-50.json` raise a uniform load past saturation, where the hosts refuse the excess. Each
cell has the commits a second for each machine, and p50:

| Offered for each machine | 5 machines, run 1 | 5 machines, run 2 | 50 machines |
|--:|--:|--:|--:|
| 12,000 | 12,009; 27 | 12,009; 17 | 12,008; 25 |
| 24,000 | 24,033; 39 | 24,033; 20 | 23,997; 34 |
| 36,000 | 35,976; 50 | 35,976; 25 | 36,012; 47 |
| 48,000 | 47,987; 109 | 48,022; 39 | 46,833; 80 |
| 60,000 | 58,211; 231 | 59,768; 67 | 56,218; 140 |
| 80,000 | 63,537; 469 | 75,026; 140 | 66,625; 322 |

At saturation, each of 50 machines commits **89-105%** of what each of 5 does: 3.3 million a second in all. The longest
gap was 570 ms on 5 machines and 2,749 ms on 50. Some requests never commit from 48,000 a machine up.

## Five machines

Two cores a machine, 300 groups, and clients on a sixth machine, at 647bc2e. The scenarios are `machines-5-calm.json`,
`-reads.json` and `-tls.json`. Each cell has the median of three alternating runs, and the worst.

| Load | Writes: p50 | p99 | p99.9 | Reads: p50 | p99 | Longest gap |
|---|--:|--:|--:|--:|--:|--:|
| 60,000 writes a second | 23; 30 | 66; 116 | 103; 293 | | | 127; 229 |
| ... and 60,000 linearizable reads | 33; 41 | 99; 145 | 146; 178 | 39; 50 | 107; 150 | 170; 233 |
| ... and mutual TLS | 38; 42 | 150; 156 | 206; 403 | 46; 51 | 158; 176 | 243; 383 |

No call failed, except for 8,675 `NotLeader` in one run with TLS.

In the next table, each row is the phase around one fault from outside, with writes only, at 90e5b87. The first is at bbd684e.

| Fault | Committed/s | p50 | p99 | p99.9 | Longest gap | `NotLeader` | `Unknown` | No reply |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 30 ms between three sites | 59,931 | 67 | 114 | 156 | 169 | 0 | 0 | 0 |
| Power loss of one, 5 s | 59,966 | 16 | 406 | 803 | 813 | 0 | 0 | 8,537 |
| Power loss of two, 5 s | 60,019 | 17 | 303 | 840 | 918 | 0 | 0 | 6,198 |
| Power loss of all, 5 s | 55,836 | 28 | ∞ | ∞ | 5,971 | 0 | 0 | 39,219 |
| Two clocks jump by an hour | 59,977 | 15 | 48 | 65 | 89 | 0 | 0 | 0 |
| Silent cut, 10 s | 59,966 | 19 | 63 | 946 | 1,135 | 0 | 0 | 1,703 |
| One-way cut, 9 s | 60,019 | 19 | 115 | 1,098 | 1,226 | 0 | 0 | 3,120 |
| Silent cut, 60 s | 60,022 | 17 | 48 | 598 | 1,140 | 0 | 0 | 2,707 |
| 20 ms delay and 1% loss on one | 60,003 | 18 | 81 | 105 | 124 | 0 | 0 | 0 |
| One disk at 20 IOPS | 60,005 | 19 | 55 | 82 | 111 | 0 | 0 | 0 |
| One destroyed, and replaced empty | 60,015 | 15 | 48 | 573 | 1,232 | 0 | 0 | 2,890 |

The scenarios are `machines-5-calm.json`, `-power.json`, `-network.json` and `-replace.json`; recovery in the last three
was 188, 87 and 74 ms. The gap of the total power loss includes the 5 s without power. The one client then reached its
`MaxInFlight` of 262,144 and refused 84,211 requests, which is why that row has no p99. The empty machine voted in all groups
4.3 s after its start.

## Machine load

Measured from outside, as a share of each machine, over about 30 s. It includes the tunnel and the hypervisor, which
with the clients take most of a saturated machine. The first row spans 00614c6 to 834f8a9. The row for 50 machines is
from 01c9413, and its median includes 29 machines of other runs.

| Fleet | CPU: median, busiest | Memory: median, highest | Cores used by the hosts |
|---|--:|--:|--:|
| 5 machines, 60,000/s | 82-100% on all | up to 10% | 2.5-3.1 of 10 |
| 5 machines, with reads and TLS, in a run of 80 s (647bc2e) | 100%, 100% | 6%, 6% | 3.4 of 10 |
| 50 machines, saturated | 99%, 100% | 10%, 14% | about 50 of 100 |
| 200 machines, 60,000/s, around the cut (90e5b87) | 100%, 100% | 13%, 14% | 43 of 200 |
| 1,000 machines, calm at 60,000/s (4ea26c3) | 53%, 80% | 8%, 11% | 184 of 1,000 |
| 1,000 machines, end of the ramp (4ea26c3) | 96%, 100% | 12%, 15% | 237 of 1,000 |

## Placing groups

A host sends one batch to each peer, so its connections, idle CPU and packets follow the number of hosts with which it
shares groups, not the size of the fleet. The tenfold load on 50 machines, three alternating runs of each width, at
834f8a9:

| | `scatter_width` 8 (the default ring) | `scatter_width` 40 |
|---|--:|--:|
| Descriptors and goroutines of a host | 44, 436 | 175, 697 |
| Idle cores of a host | 0.06 | 0.13 |
| p50 at 600,000/s | 24-27 | 99-110 |
| p99 | 76-93 | 655, or over 10,000 |
| Never committed | 0 | 0.3-6.7% |

With 120 hosts on one 8-core machine (`local-120.json` and `local-120-wide.json`, 12,000/s with faults, 9575310), p50 /
p99 is 106 / 348 ms at width 8 and 176 / 586 ms at width 40. A host there starts in 0.24-0.56 s while the others do, and
uses 0.7 MB of disk and at most 31 MiB of memory.

- **Keep each host's peers few.** Use a ring, or fixed sets of hosts that hold many groups. Do not draw replicas at
  random from the whole fleet. The price is that fewer hosts share the work of a failed one.
- **Order the ring so that neighbours are in different racks.** In these runs a rack is every 25th machine, so no group
  loses more than one replica with it.
- **Size machines for the hottest group.** All of its load reaches each of its five machines.

## Limits

- **P4 needs CPU time.** With `GOMAXPROCS=1` and a busy loop added to each of the ten overloaded machines, 2 of 12 runs had
  gaps of over 5 s, up to 6.9 s (90e5b87). A leader that is this slow still sends heartbeats, and keeps its groups. No call
  exceeded 2 ET. With 3% of a core for each host, groups had gaps of up to 7.8 s (6eae1ec or earlier).
- **More threads get a larger share of a contended core.** The command sets `GOMAXPROCS` to 4 on one core. Do the same in a
  service that embeds the library on a shared single core.
- **Leaders are balanced by count, not by load.** A host that is short of CPU time keeps its groups, so the machines of
  the hottest group set p99.
- Reads and TLS are measured on five machines only.

# The results at 1fe5cd6

## 1,000 machines

Each one-core machine runs three managed hosts and a client. There are 6,000 groups and 200,000 workers, and the busiest group has a
tenth of the 60,000 proposals a second.

**Neither run counts as passed, because the outputs of the 51 busiest machines were not collected.** The tables cover the other 949.
They lack the busiest groups, so the fleet's p99 is probably higher, and they do not show that a latency target is met.
[The last complete run](fleet-first-passes.md), at commit 38eae94, passed with a p99 of 74 ms when calm.

In `machines-1000-rack.json`, another tool injects faults into a rack of 40 machines. The groups had formed 13 s after the start.

| Phase | Share of the load covered | p50 | p99 | Longest gap | Target for the fleet's p99 |
|---|--:|--:|--:|--:|--:|
| Calm | 57% | 6.1 | 23 | 530 | 35 |
| Power loss | 57% | 6.1 | 25 | 471 | 60 |
| Pause | 57% | 6.0 | 25 | 504 | 60 |
| Silent cut | 57% | 5.9 | 23 | 448 | 60 |

All 4.8 million covered requests committed, and the longest call took 684 ms. **One host failed the check of resource growth:** it ended with 52
descriptors and 101 goroutines, against limits of 48 and 75. It is one of the catalog's first members, and the cut had ended about 10 s
before that sample. The cause is not established.

In `machines-1000-restart.json` the groups had formed after 21 s. All 10.9 million covered requests committed, and no check failed.

| Phase | Share of the load covered | p50 | p99 | Longest gap | Target for the fleet |
|---|--:|--:|--:|--:|---|
| Calm | 60% | 6.1 | 27 | 432 | p99 35 |
| 300,000/s, less skewed | 90% | 24 | 72 | 273 | |
| 600,000/s, less skewed | 90% | 30 | 79 | 447 | p99 100 |
| Every host is killed, and restarts 1 s later | 60% | 6.8 | 2,474 | 3,475 | All groups commit within 15 s. The covered ones took 2.5 s |

## From 5 to 100 machines

In `machines-5-even.json` and `machines-100-even.json`, each two-core machine has one host, and a client that sends 5,000 proposals a
second. All ran at the same time, and passed. The p99 of 100 machines is 1.07 times the median of five, and the target is 1.3.

| Machines | Committed/s | p50 | p99 |
|---|--:|--:|--:|
| 5, median of four sets | 25,000 | 14 | 39 |
| 5, lowest and highest | 25,000 | 12, 19 | 27, 46 |
| 100 | 500,000 | 13 | 41 |

## 200,000 workers with a client each

`scenarios/workers/machines-30.json` has 20 two-core hosts and ten machines for the clients, and passed. At 20,000 requests a second, p99 was
24 ms, and 43 ms in the phase with a SIGKILL. A host had at most 101 MiB resident, and refused no client.

The workers connect over 90 s. With 50 s the load generator fell behind, and a start of all at once is not measured.

## 30 minutes of step-downs

`scenarios/soak.json` runs five hosts on one machine, which ran other work too. It passed: through 900,000 leader changes, all 108 million
proposals committed at the first call. p99 was 28 ms, and the longest gap 183 ms.

| Sum of the five idle hosts | Goroutines | Threads | Descriptors | Heap, MiB |
|---|--:|--:|--:|--:|
| Before | 1,979 | 50 | 127 | 61 |
| After | 1,980 | 55 | 132 | 115 |

