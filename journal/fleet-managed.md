# Large managed fleets, and faults from outside

## Problem

At 7fc4405, 1,000 hosts never formed, and no run with faults from outside had passed on 1,000 machines. The fleet tool had
a share in both. Each managed host had every address, read the whole placement four times a second, and was allowed four
sockets for every host of the cluster, so the growth check could not fail. And the checker took the declared times of an
external fault, which can take half a minute to reach all machines.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Which groups must a managed host hold at the end? | Each host reads the whole catalog (3,000 reads of 6,000 records); or each reports its own, and the merged report counts five for each group | The second. A missing replica makes the run unverified |
| The times of an external fault | Wider declarations, which excuse calls on hosts that were running; each machine measures its own, which it cannot for a cut; or the injector's log, after the run | The log: `--defer-check`, then `--fault-times`. On 1,000 machines, the cut took 23 s to inject and 14 s to remove |
| Planned sockets | By the address book; or by the hosts that share a group | Two for each host that shares a group |

## What each size found

| Size | Commit | Result |
|---|---|---|
| 75 hosts on 25 one-core machines | Before the new transport | Growth on the catalog's members in every run. p99 60-71 ms at 1,500/s; 47 with voter sets; 39 with rounds and duplex connections too (one run each) |
| 1,000 managed hosts on 200 | 09afb27 | **Failed.** A tenth of the groups stayed pending for 50 s: with sparse `Peers`, hosts disagreed about the tree and formed chains of forwarders. The planner took their hosts for empty, and planned 3,759 moves. The test in virtual time had all hosts in `Peers`, and passed |
| 1,000 static hosts on 200 | 09afb27 | **Failed** the growth check in 98 cases: connections to forwarders stayed for five election timeouts. They now close after one |
| Both, and outside faults with a cold restart | 3af210c | Passed. With outside faults at 20,000/s, p99 was 31 ms |
| 3,000 managed hosts on 1,000 | 38eae94 | Outside faults: passed. Ramp and cold restart: failed the growth check on host 3, which had led the catalog after the restart |
| 1,000 static and managed hosts on 200; 100 machines beside six sets of five | b59a623 | Passed. At 09afb27, on noisier machines, 100 machines had p99 65 ms against a median of 74, and one host failed the growth check |

We guessed that the failure at 38eae94 was due to forwarders that were still connected after `WaitReady`. The sockets were
[the leader's probes](control-traffic.md#probes-after-a-cold-restart).

In the managed run at 3af210c, many hosts stalled for a second at once, and p99 from the fault on was 383 ms against a calm 38. About 100 other machines of the same network were
being destroyed in that minute, which may be the cause.

## What did not lower p99 on one-core machines

75 hosts on 25 machines. The columns are p50 / p99 in ms, at 1,500/s and 15,000/s spread evenly, and with one group at
about 6,000/s. One run each; the load generator was up to 350 ms late in them, so the noise exceeds the differences.

| Longest interval between rounds | 1,500/s | 15,000/s | One hot group |
|---|---|---|---|
| 3 ms (kept) | 7.4 / 64 | 57 / 206 | 17 / 61 |
| 6 ms | 8.1 / 102 | 54 / 202 | 23 / 81 |
| 10 ms | 7.9 / 81 | 48 / 158 | 19 / 69 |
| 20 ms | 7.2 / 94 | 41 / 166 | 26 / 70 |

I expected longer intervals to take these machines out of saturation. They lowered the median at 15,000/s, and raised it
for the hot group. `GOMAXPROCS` of 1, 2 and 4 gave p99 62, 60-67 and 65-66 ms at 1,500/s (two runs each).

At 20 proposals a second in a voter set, a proposal took 27 packets, heartbeats included, where its data needs 14. The
tunnel, its forwarder and the kernel took more of the core than the three hosts did. Fewer packets at low rates, for
example by sending a lone entry to only a majority at once, is the idea that remains.
