# One window for all groups of a host

## Problem

The [intake limit](commit-queue.md) begins only after late commits. Until then each group's empty window admitted one proposal of any size. At five
times the bandwidth of the disks that was seconds of work in the logs, where no priority applies and nothing can be refused. Calls of every
priority ended as `Unknown` for up to 6 s.

## Options

| Option | Result |
|---|---|
| Refuse earlier, by the age of the host's own write | Not built. It cannot tell a stall or a burst from a flood, and misses the links |
| Limit the sum of the groups' windows | Not built. Groups without a majority, or with a slow `Apply`, would fill it |
| A window with a slow start, in which a commit frees the room of all earlier dispatches | **Chosen.** It refuses nothing by itself, so a wrong estimate costs a round trip |

The waiting groups share one `FairQueue`. A lasting queue starts the existing intake limit, whose value then is the window's too. So there is
one limit in a steady overload, and the window only adds an estimate for the time before.

## What went wrong on the way

In virtual time, with three hosts, 200 groups and disks of 8 MiB/s.

| Variant | Result | Change |
|---|---|---|
| Any commit frees all earlier room | Small entries overtake those of 512 KiB. In some runs a host dispatched seconds of work | Large entries have a queue of their own |
| Grow only in proportion to the target latency | A burst on syncs of 200 ms needed too many rounds, and was partly refused | The gain leaves out the fixed latency, as a group's does |
| Take that from the estimate of the syncs | One small write that had waited for the disk raised it above a large entry's latency, and the window grew 64-fold, in 6 of 100 runs | It is at most the latency of a recent commit with under 32 KiB ahead |
| At most once that latency | A burst that the first write had split needed two syncs for each round, and was partly refused in 22 of 250 runs | At most twice that latency, and no fixed latency for a large entry, but [a bounded gain](bugs/large-burst-on-slow-syncs.md) |
| A least window of 384 KiB at any latency | With round trips of 300 ms, a load of 16 MiB/s that began at once lost half of its first second. With syncs of 150 ms, a third stayed refused | The least window grows with the round trip and the sync time |
| Start the intake limit only above the target latency | A full link raises the round trip, and so the target. The limit came late, and 2 of 16 runs had timeouts | It starts halfway between the base and the target |

## Result

Five one-core hosts with emulated disks, one run each. No call ended as `Unknown` or timed out, and no high-priority call was refused.

| Load | Large commits a second: first 2 s, later | High-priority p99, ms: first 2 s, later |
|---|--:|--:|
| 3,000 groups, 64 KiB at 5.2 times 60 MiB/s | 784, 843 | 882, 220 |
| 300 groups, 1 MiB at 5 times 125 MiB/s | 93, 98 | 524, 220 |

With 128 bytes, 300 groups and hosts that are short of CPU time, in alternating runs on a busy machine, in thousands of commits a second:

| Load | Before | After |
|---|---|---|
| 1,000,000 `ProposeAsync` a second | 349, 379, 311 | 537, 489, 429 |
| 450,000 blocking calls a second | 166, 235, 219 | 161, 167, 221 |

## Cost

- An attempt has 16 more bytes. Each dispatch and each commit makes a few more additions and comparisons.
- A host that has committed nothing for an ET dispatches only its least window in its first round trip, however many groups have calls.
- A large proposal can wait up to ET/2 behind large ones that will never commit, unless an election ends those first.
- The bulk lane's slow start looked like a queue, so [large entries on long links](bugs/large-entries-on-long-links.md) stay outside the window.
- The groups' own `hostLimitBytes` and the ceiling stay. The host's window might replace both; that was not tried.
