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

## Result: the goal is missed

Alternating runs, in two series of three pairs on each set. All passed the fleet tool's checks.

| Set and commit | p99 at 7fc4405 | p99 now | Ratio of the medians |
|---|---|---|--:|
| B, 7eb1ae0 | 48.4, 43.3, 63.2 | 24.5, 23.3, 21.8 | 0.48 |
| B, 05668b3 | 47.9, 45.1, 43.5 | 26.6, 30.5, 30.0 | 0.66 |
| A, 7eb1ae0 | 158, 58.4, 50.2 | 39.2, 38.7, 62.7 | 0.67 |
| A, 05668b3 | 59.4, 59.4, 108 | 47.6, 48.6, 77.8 | 0.80 |

p50 fell from 15-23 to 11-15. The hold and the rounds are the same in the two commits. In A, one machine was about 80% busy with
either version, and the others 30-75%.

Not tried: timing the client's write to arrive just before the leader's round, which would make its hold free.
