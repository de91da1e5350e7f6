# Memory in replay and catch-up, and slow state machines

## Problem

A follower evicted only applied entries. During a slow `Restore` or `Snapshot` it filled its share of memory and refused
appends, and the leader compacted past it: an 18 s restore was followed by three snapshot transfers.

The goal for resident memory is twice `MaxPendingBytes` plus 64 MiB. Replay and catch-up exceeded it up to tenfold.

## Method

Three processes on loopback, on a busy 32-core machine, with `SnapshotLogBytes` too large to compact. Host 3 restarts with
its data (replay) or empty (catch-up), and reports `VmHWM` after `WaitReady`. `Apply` sleeps 30 ms for each 64 KiB, and
`Restore` 30 ms. Figures are MiB: one run before, and the worse of two after.

| Groups, data | `MaxPendingBytes` | Goal | Replay before | After | Catch-up before | After |
|---|---|---|---|---|---|---|
| 2,000, 1,000 MiB of 4 KiB entries | 256 | 576 | 253 | 97 | 761 | 253 |
| 200, 60 MiB of 16-byte entries | 256 | 576 | 90 | 86 | 248 | 345 |
| 2,000, 600 MiB of 4 KiB entries | 4 | 72 | 165 | 63 | 724 | 134 |
| 300, 600 MiB of 1 MB entries | 4 | 72 | 403 | 75 | 477 | 140 |
| 2,000, snapshots of 200 KB | 4 | 72 | 343 | 57 | 89 | 62 |

With sleeps of 200 ms, the first row took 845 and 992 MiB before, and the second row's catch-up 436.

## Options

| Change | Result | Kept |
|---|---|---|
| Evict committed entries while the state machine cannot take them | No snapshot transfer after the 18 s call | Yes |
| Shrink each group's read to its share of a budget | Replay of 4 KiB entries fell from 560 to 81 MiB at 200 ms. A read has at least one entry, so 1 MB entries stayed at 691, and restores at 426 | No |
| One queue and budget for reads, restores, and the entries of a follower that catches up | Replay as in the table. Catch-up stayed at 660 MiB in the third row, against the guess that state machines held those entries | Yes |
| Check the link's window when a read for a follower starts | Every group had queued its read while the window was empty, and sent the result unchecked. 660 fell to 187 MiB | Yes |
| Deny a follower's exemption from the memory limit while its disk has a backlog | 182 MiB, which is no gain | No |
| Size the link's window by `MaxPendingBytes`, below 64 MiB | 187 fell to 134 MiB | Yes |

## Costs and what is left

The budget limits how many state machines replay at once. Those that sleep rather than compute take longer: the third
row's replay went from 2.4 to 10.4 s, and the first row's from 3.2 to 5.8 s. A portion that takes over half an election
timeout stops counting, so still slower state machines exceed the budget; a hard limit would let them stop the others.

Catch-up with a small `MaxPendingBytes` misses the goal. About 40% of the live heap is then in reused byte buffers
(`slices.Grow`), and 12% in the inbox, whose limit does not scale with it.
