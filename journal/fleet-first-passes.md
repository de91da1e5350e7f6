# The first passing runs of the managed fleet

These runs came before the [fewer packets](packets.md) and the fix of [stale reports](control-traffic.md). They are the baseline for
[today's results](../docs/fleet-results.md), which give the method.

## 1,000 machines

Commit 38eae94. Each core runs three hosts and a client. There are 200,000 workers, and the hottest group has a tenth of
the load.

`machines-1000-rack.json` **passed, with nothing unverified.** Another tool injected the faults into a rack of 40 machines.
Every group had committed 12.3 s after the processes started.

![Timeline of the run on 1,000 machines](fleet-timeline.svg)

| Phase | Committed/s | p50 | p99 | p99.9 | Longest gap | Target for p99 |
|---|--:|--:|--:|--:|--:|---|
| Calm | 60,023 | 8.8 | 74 | 148 | 786 | 35: missed |
| Power loss, 11 s | 60,036 | 8.6 | 76 | 234 | 424 | 60: missed |
| Pause, 6 s | 59,965 | 8.3 | 67 | 117 | 378 | 60: missed |
| Silent cut, which took 37 s to inject and remove | 60,048 | 8.4 | 85 | 152 | 482 | 60: missed |

Of 8.4 million requests, two calls ended `Unknown`, and the longest call took 1,613 ms. No live worker expired, and all
1,990 dead ones did. Every host ended with ten replicas, and the largest had 88 MiB resident.

`machines-1000-restart.json` **failed the check of resource growth on one host of 3,000.** A member of
the catalog had 49 descriptors and 99 goroutines at the end, against limits of 48 and 75. The cause is not established.
Every other check passed. Its machines were started up to 11 s apart, and the slowest took 21 s to form its groups.

| Phase | Committed/s | p50 | p99 | p99.9 | Longest gap | Target |
|---|--:|--:|--:|--:|--:|---|
| Calm | 60,047 | 9.2 | 69 | 163 | 521 | p99 35: missed |
| Five times the load, zipf 0.5 | 299,685 | 43 | 129 | 226 | 505 | |
| Ten times the load, zipf 0.5 | 600,120 | 57 | 162 | 342 | 690 | p99 100: missed |
| Every host is killed, and restarts 1 s later | 59,992 | 12 | 2,703 | 3,228 | 3,546 | All commit within 15 s: met, in 2.6 s |

## 1,000 hosts on 200 machines

Two cores and five hosts a machine, 6,000 groups, and 30,000 proposals a second, at commit b59a623. A rack of 50 hosts is
killed for 8 s. Both runs passed. The target for p99 is 60 ms.

| Scenario | Formed in | p50 | p99, calm | p99 from the fault on | Longest gap |
|---|--:|--:|--:|--:|--:|
| `thousand-hosts.json` | 7.3 s | 11 | 49 | 51 | 218 |
| `thousand-hosts-managed.json` | 7.2 s | 11 | 49 | 49 | 247 |

The worst run at a slightly earlier commit passed too, but had a p99 of 383 ms: many hosts stalled for a second, for a cause
that is not established.

## From 5 to 100 machines

`machines-5-even.json` and `machines-100-even.json`: each two-core machine has one host, and a client that sends 5,000
proposals a second. All ran at the same time, at commit b59a623, and passed. The p99 of 100 machines is 1.25 times
the median of five, and the target is 1.3.

| Machines | Committed/s | p50 | p99 |
|---|--:|--:|--:|
| 5, median of six sets | 25,000 | 14 | 36 |
| 5, lowest and highest | 25,000 | 11, 15 | 26, 39 |
| 100 | 500,000 | 14 | 45 |

## What a host costs

On these machines a packet costs far more than a proposal. One core saturates at about 2,500 packets a second in each
direction. Three idle hosts use 9% of it, the tunnel included. With 20 proposals a second in each voter set they use 62%,
because almost no round is shared. On 1,000 machines the hosts used 200 cores at 60,000 proposals a second, and 298 at 600,000.

[Sizing](../docs/sizing.md#large-fleets) says how to lay out a large fleet.

## Limits

- **P4 needs CPU time.** In the first release, with `GOMAXPROCS=1` and a busy loop beside the hosts of ten overloaded
  machines, 2 of 12 runs had commit gaps of over 5 s. That has not been measured again.
- Reads and TLS are not measured on large fleets. Neither are more than 20,000 workers that each have their own client.
