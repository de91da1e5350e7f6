# One budget for background I/O

## Problem

Three hosts on volumes of 125 MiB/s that serve requests in order, 60 groups with a database of 128 MiB, and one host rejoins empty. It
was not ready after 180 s, and 74 to 86% of the proposals on the healthy hosts failed. A save gave up its slot after half an election
timeout, so 59 ran at once, each with 1 to 4 MiB in the volume's queue. The log's syncs waited behind all of them, leaders handed over,
and each new leader saved again. `SnapshotBytesPerSecond` did not help, because its default is twice that volume's bandwidth.

## Options

| Option | Result |
|---|---|
| A rate in bytes a second, which follows the log's sync latency | An earlier attempt. No proposal failed, but the host was not ready in 180 s, and the rate did not follow a volume that became slow. Any rate above the volume's builds an unbounded queue until the controller notices |
| A setting for the volume's bandwidth | Rejected on paper. Volumes burst, are shared, and are resized |
| `ioprio_set` or the cgroup's `io.latency` | Rejected on paper. A cloud volume queues outside the guest |
| **A bound on the unsynced bytes** (chosen) | Two slots, each for one piece that is written and synced. The volume's own completions clock the writers, so the queue is bounded before any measurement, and only the size of a piece adapts |

A piece grows by 2% after each write of the log that stays within the target, and shrinks by 13 to 50% after one that does not. The target
is the third quartile of the undisturbed writes plus half their median. To measure those under continuous work, the budget lets one
write in 32 pass alone. The floor is a piece of 64 KiB, so background work never stops.

`TestBackgroundWorkFillsAVolumeWithoutDelayingTheLog` runs one budget through these volumes in turn, in virtual time, with a log that
writes continuously. Undisturbed, the p99 is the longest sync.

| Sync, ms | MiB/s | One writer: p99 in ms, MiB/s | 59 writers |
|---|---|---|---|
| 1 to 2 | 125 | 3.2, 120 | 4.5, 117 |
| 1 to 2 | 1,000 | 2.8, 996 | 3.3, 827 |
| 2 to 4 | 30 | 6.3, 27 | 8.1, 28 |
| 10 to 20 | 125 | 26, 90 | 31, 96 |

Saves now keep their slot while they write, in three lanes: small, large, and those that a quorum needs. The last also bypass the budget's queue.

## Wrong guesses

- **A waiter may start after a second.** With 59 writers and syncs of 10 ms, the queue itself took that long, all started at once, and the p99
  was 225 ms. Now the holder of a slot expires instead.
- **A probe lasts a few syncs.** A log with 50 writes a second never wrote within one, so the baseline kept its first sample, and the
  pieces stayed small: 126 of 1,000 MiB/s. A probe now lasts four of the log's intervals.
- **One sample in 32 writes is enough.** After the sync rose from 2 to 10 ms, the old baseline held the pieces at their floor for 15 s. A
  sample that is far from the others now starts the next probe at once.

## Limits

- The emulated volume charges no reads, so the slots of reads are untested against a real limit.
- Relocation and zero-filling keep their own pacing, which follows the log's writes. They take a slot without waiting for it.
- A database's own writes are outside the budget unless it uses `Disk`.
