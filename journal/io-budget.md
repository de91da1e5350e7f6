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

## Results

Three alternating runs on an idle machine. "Before" precedes the budget; "after" also has [streams](streamed-snapshots.md), and other changes of the commit path.

| Case | Before | After |
|---|---|---|
| `BenchmarkRebuild`, 60 groups of 128 MiB: MiB/s of 125 | Not ready in the 20 s that it was given | 120.1, 120.2, 119.6 |
| Its failed proposals | 13, 13, 84 | 0, 0, 0 |
| Its p99, and the calm one, in ms | | 7.6 and 5.4, 5.7 and 5.2, 6.6 and 5.8 |
| Three processes on one real disk each snapshot 300 states of 4 MiB, at 20,000 proposals a second: p99 in ms | 36, 56, 32 | 9.0, 7.8, 10.7 |
| The calm p99 | 5.9, 4.9, 3.9 | 4.9, 4.1, 5.1 |
| The duration of those snapshots, in s | 4.6, 5.4, 4.6 | 9.9, 10.6, 14.8 |
| A host of one core returns after 25 s at 60,000 proposals a second: p99 of the others, in ms | Unbounded, 173, 326 | 73, 66, 68; calm 14 to 15 |
| Its failed proposals | 6,286, 393, 486 | 0, 0, 0 |

So the price is that snapshots take two to three times as long on a fast disk. The last case missed its limit of three times the calm p99.
One log read at a time for a follower that is far behind then gave 41, 46 and 55 ms against 106 and 150 with four, on a busy machine with a calm p99
of 19 to 23. In a fourth run that machine starved the hosts even in the calm phase. The catch-up took no longer.

The single steps, in `BenchmarkRebuild` with 16 MiB a group:

| Step | Its own effect |
|---|---|
| The budget alone, in virtual time | p99 of 10.2 ms against a calm 7.3, at 56 MiB/s. The sources wrote 1.2 bytes for each of the state, and the receiver 2.1 |
| Streams into a file | The sources write 0.17, which is their logs |
| Staging | The receiver writes 1.05, so the rate doubles to 112 MiB/s |
| Pooled arrays, and a buffer for each large batch that awaits its acknowledgement | 1.3 GB allocated instead of 5.5. The p99 stayed within the noise of a busy machine |
| `fdatasync` releases its processor | In the snapshots of three processes, a p99 of 19 ms instead of 35, in one noisy run each |

With 300 states of 10 MiB on six cores (one run each), the p99 during the first and the second snapshot of all hosts was 9.8 and **38 ms,** against a
calm 3.4; 91aca88 had 114 in both. That misses the target of twice the calm p99. In a profile on another, busy machine, a host used 0.6 cores, of which the
save took 19% and the loop 24%. The second snapshot took 27 s instead of 15 and also deletes the first one's files. Whether that is the cause was not tested.

## A floor for the pieces

Under load, an emptied host took twice as long as at 91aca88 to fetch one state of 512 MiB. Its pieces stayed at 64 to 100 KiB, each with a sync
of its own. Any late write of the log shrank them, also one that had waited for a processor or for another process. And a receiver
that writes its log ten times a second needs 3.5 s to undo one halving.

The pieces themselves say what they cost. What one takes beyond the log's median write counts as its transfer, and the floor follows the size whose transfer
fits the allowance. The log's delays shrink nothing below that.

| Floor | p99 with 59 writers on the volume of 125 MiB/s, ms |
|---|---|
| None | 4.4 |
| The size at which half of the pieces fit | 7.0 |
| The same, divided among the pieces in progress | 6.9. After each probe the volume's burst credit makes pieces look fast |
| The size at which about three in four fit, and which falls faster after consecutive slow ones (chosen) | 4.9; at most 5.5 in 400 runs |

So the floor costs half a millisecond on a saturated volume. If a tenth of the log's writes are 10 ms late for another reason, one writer on a volume
of 1,000 MiB/s now gets 980 MiB/s instead of 49, in virtual time.

Five hosts on six cores, with TLS, 300 groups, 250,000 proposals a second and one state of 512 MiB. The first two rows are three alternating runs on a
quiet 32-core VM, and include other changes.

| | 91aca88 | d4f25662 | With the floor |
|---|---|---|---|
| Until the emptied host is ready, s | | 12.2, 8.8, 8.8 | 4.7, 5.1, 4.3 |
| p99 meanwhile, ms | | 61, 32, 59 | 49, 68, 53 |
| Ready, on a busy machine, one run each | 4.1 | 9.7 | 5.7 |

Three hosts with spare cores on the quiet VM showed no difference: both fetch at `SnapshotBytesPerSecond`. With `pebblestore` at 20,000 writes a second, the floor alone
changed nothing beyond the noise. The calm p99 was 4.8 to 12 ms with it and 4.9 to 7.8 without, and that of a rebuild 19, 14 and 11 against 13, 12 and 13. The worst
figures are from the one run whose VM waited for its CPUs.

Pieces still fall to 64 KiB while every sync of a growing file is slow, although a smaller one is then no faster. Measuring that fixed cost was not built.

## Wrong guesses

- **A waiter may start after a second.** With 59 writers and syncs of 10 ms, the queue itself took that long, all started at once, and the p99
  was 225 ms. Now the holder of a slot expires instead.
- **A probe lasts a few syncs.** A log with 50 writes a second never wrote within one, so the baseline kept its first sample, and the
  pieces stayed small: 126 of 1,000 MiB/s. A probe now lasts four of the log's intervals.
- **One sample in 32 writes is enough.** After the sync rose from 2 to 10 ms, the old baseline held the pieces at their floor for 15 s. A
  sample that is far from the others now starts the next probe at once.
- **The garbage collector explains a p99 of 50 to 70 ms in real time.** `GOGC=2000` changed nothing, and more processors gave 19 ms. A goroutine keeps its
  processor during a sync, [as the log's writer did](blocking-write.md), and the three hosts shared four.
- **A quorum that is not caught up needs the bypass.** That also holds for a moment after each election, and beside a slow follower. A transfer
  with a leader change each second then caused nine or ten saves. A lag of under half an election timeout no longer counts.

## Limits

- The emulated volume charges no reads, so the slots of reads are untested against a real limit. Streamed views have [their own](pebble-restore.md#the-rate-of-a-rebuild).
- Relocation and zero-filling keep their own pacing, which follows the log's writes. They take a slot without waiting for it.
- A database's own writes are outside the budget unless it uses `Disk`.
