# Overlapping copies of small writes: built, measured and rejected

The commits from 0b44f2b3 to 5fed7ec8 have this design, with its model and tests. It was removed, because [it loses an entry](#why-it-was-rejected) under a fault that the log otherwise reports.

## Problem

[A fast quorum of all voters](fast-quorum-of-all-voters.md) waits for the slowest of five hosts. A sealed majority waits for the third, but a sealed write
overlaps no other, so an entry also waits for the rest of the previous write. The default moves between the two, and pays a timeout at each move.

## What was built

| Subject | Choice | Why |
|---|---|---|
| When a host seals by itself | While its writes in flight have less than 32 KiB on average | That size is the log's rate times the duration of a write, so it rises when copies exhaust the volume's bandwidth or operations |
| A lone call among nearby peers | Stays unsealed | Copies took its median from 0.76, 0.79 and 0.82 ms to 0.85, 0.88 and 0.89 |
| When sealed writes overlap | While they are that small | Larger ones behave as before: unsealed, or sealed on request and one at a time |
| The spacing | 1 ms instead of 0.5 | Two operations for each frame, so still 2,000 a second |
| What a copy proves | A bit in the header limits that to the frames that it has not overlapped | A late copy of 0.5.0 has an overlap count too, and does prove its predecessors |
| What a copy holds | The frames in flight too | See below |
| A start | Also rewrites the frames that a restored copy has overlapped, and patches a torn frame before a valid one | They may be in the page cache alone, and the valid one may have been acknowledged |

The commit rule is unchanged. The model `spec/frame_copies.pml` of those commits shows that such a write is sealed as `commit.pml` assumes, in 578,966 states.

| Rule | Switch | Without it |
|---|---|---|
| A copy proves no overlapped frame durable | `NO_OVERLAP_IN_PROOF` | A plain power loss counts as damage |
| The copies of overlapped frames stay as long as the last one | `NO_RETAINED_COPIES` | Damage to an overlapped frame loses its sealed successor |
| A sealed frame overlaps only sealed ones | `NO_SEALED_PREDECESSORS` | The same |
| A start rewrites every frame that nothing proves durable | `NO_REWRITE_OF_OVERLAPPED` | A kill and then a power loss drop a recovered frame |

The model has no damaged copies, repeated copies or failed writes. `wal/overlapping_copy_test.go` has those. In three of eleven seeds the simulator's hosts seal by themselves, and
its audits also erase their last sealed frames.

## Why it was rejected

Damage to a sealed frame and to its copy is reported if a later frame exists. An overlapping frame proves nothing about its predecessor, so the first version took that for a torn tail. The write of
a copy then repeated the frames in flight, for 6.0 device bytes for a payload byte instead of 4.3. That repaired any two damaged writes, except the last frame and its copy.

**But damage to all three instances of a frame was silent, although the next frame and its copy were intact.** A model showed that on real processes: hosts 4 and 5 are cut off, hosts 1 and 2 lose power, and one command's
bits are flipped wherever they store it. That lost a committed command in 3 of 3 runs. At 74e2e426 both hosts report the damage, in 3 of 3. No overlap of sealed writes can detect this: the disk equals one after a plain power loss
that tore the first frame and its copies. `TestDamageToASealedFrameAndAllItsCopiesIsReportedBeforeAnIntactOne` keeps the rule, and fails with those commits.

We had argued that nothing was weaker, because every losing set of writes contains a pair that already loses after a late seal of overlapped frames: one of them, and the last copy. That pair does lose at 74e2e426. But it needs another
state of the log, so the same fault under the same load had a worse outcome.

## Gains

A quiet 32-core VM, `bench/peers`, `termraft-blocking-any`, hosts of two cores, 3 s after 3 s. Cells are p50 / p99 in ms of three alternating runs. The rows on the cloud
volume with two cores ran two clusters at a time.

| Load | Without (c4839221) | With | |
|---|---|---|---|
| Cloud, 60,000/s | 4.5 / 7.7, 4.5 / 8.6, 4.4 / 7.8 | 4.2 / 6.8, 4.2 / 6.0, 4.2 / 6.1 | etcd/raft has a p99 of 10.9, 12.5, 11.5, and the floor 5.0 |
| The same, one host down | 4.6 / 6.8, 4.9 / 8.1, 4.7 / 7.2 | 4.1 / 6.4, 4.2 / 10.6, 4.1 / 6.1 | |
| Real disk, 60,000/s | 2.6 / 4.3, 2.7 / 4.5, 2.7 / 4.6 | 2.7 / 4.4, 2.8 / 4.5, 2.6 / 4.1 | No gain, for 0.3 more cores of 5.1. Its writes are too short to overlap |
| Cloud, 120,000/s | 5.7 / 13, 4.9 / 9.2, 4.7 / 7.9 | 5.5 / 12, 4.7 / 7.4, 4.9 / 8.5 | From here on the writes exceed 32 KiB |
| Cloud, 240,000/s | 8.6 / 28, 8.1 / 17, 7.2 / 18 | 9.0 / 31, 7.9 / 18, 7.3 / 20 | |
| Cloud, 550,000/s, six cores | 4.9 / 11, 5.5 / 13, 5.3 / 12 | 5.5 / 12, 5.5 / 15, 5.3 / 13 | |
| Real disk, 450,000/s | 9.9 / 25, 8.7 / 30, 9.0 / 24 | 9.7 / 24, 11 / 33, 8.3 / 25 | With a limit of 1 MiB: 12 / 33, 13 / 36, 13 / 45 |
| Five 8-core machines, 60,000/s | 6.4 / 11, 8.5 / 31, 7.9 / 53, 5.9 / 9.7 | 6.0 / 9.3, 8.6 / 33, 6.5 / 14, 6.7 / 14 | Within their noise |
| The cell's calm phase, on a shared machine | 10.6 / 23, 10.6 / 23, 10.2 / 22 | 9.4 / 21, 9.5 / 21, 9.7 / 22 | 0.15 more cores of 5.2 |

On the cloud volume at 60,000/s, a host writes 6.3 device bytes for a payload byte instead of 3.1, in 1,900 operations a second instead of 1,200. That is 48 of the volume's 125 MB/s.

Each part by itself, there, on a shared machine and before copies were repeated:

| Variant | p50 / p99 |
|---|---|
| Copies overlap, but are only made on request | 3.1 / 4.6, 3.1 / 4.7, 3.2 / 8.0 |
| Every write is copied, and practically none overlaps | 3.5 / 4.8, 3.6 / 4.6, 3.7 / 6.2 |
| **Both** | 3.0 / 3.9, 3.0 / 4.0, 3.4 / 6.4 |
| Both, 0.75 ms apart | 2.9 / 3.7, 3.0 / 4.2, 3.0 / 4.4, with 2,650 of the volume's 3,000 operations |

## Sealing small writes without the overlap

That part would be safe against the fault above. On a shared machine, on the cloud volume at 60,000/s:

| | On request only | Every small write |
|---|---|---|
| All hosts up | 3.4 / 7.1, 3.3 / 7.7, 3.7 / 7.9 | 4.0 / 5.6, 4.1 / 6.5, 4.3 / 7.0 |
| One is killed after a quarter of the trial | 4.1 / 8.0, 3.9 / 9.1, 4.4 / 8.4 | 4.1 / 6.4, 4.2 / 7.0, 4.3 / 6.7 |

It lowers p99 by a sixth to a fifth, and raises the calm median by a fifth. We left it out, because a healthy cluster would then commit with three sealed copies instead of five stored ones. The known issue of a damaged last frame
and its copy would apply to each entry until a fourth voter has stored it. To build it, take `hasSmallWrites` and `prefersCopy` from `internal/loop/seal.go` of 5fed7ec8.

## Wrong guesses

- That the slowest of five voters decides the tail on noisy machines. With every host paused for 15% of the time, 3 ms on average, hosts already sealed nearly every write
  on request: 4.0 device bytes against 4.1. p99 was 18.0, 18.6 and 18.0 ms, and 17.7, 17.7 and 17.9 when they sealed by themselves. With one host paused for 40% it was 18.3, 15.4, 16.5 against
  16.8, 18.8, 17.3. Both sides had overlapping copies. The tail is the pause of the call's own host or of its leader. In a profile of nine real machines, copies took three quarters as much CPU time as frames.
- That a fixed rate, 40 MB/s, could decide when to seal. On a volume of 8 MiB/s that halved the capacity, and three tests of overload failed.
- That copies on request could always overlap. Overlapping batches stay below the size from which a second sync replaces the copy, so the same three tests failed.

## Other options, rejected on paper

| Option | Reason |
|---|---|
| Frames every 0.5 ms, and copies as a slower stream beside them | Each batch would need two acknowledgements, and packets cost more than the 0.25 ms that it saves |
| A controller that probes the volume with copies | Each probe of a saturated volume is a tail of its own |

## The other costs of the fixes

| Suspect | Measurement |
|---|---|
| A frame above 4 MiB is always sealed | On a shared disk, 4.03 MiB take 6.7, 6.5 and 6.3 ms, and 3.97 MiB 5.7, 5.6 and 5.5. Only a backlog or a large entry makes such a frame |
| The second CRC of a session command | 15 to 33 ns up to 512 bytes, and 420 ns for 15,000, on each replica |
| `TransferLeadership`, whose p99 was 55 to 97 ms in one run | Not reproduced. In 900 calls on five idle hosts it was 4.8, 7.0 and 7.6 ms, and 7.2, 6.8 and 7.6 at d4f25662 |
| One host down was slower than sealing every write | Not traced |
| Large page-cache folios, because Linux charges a host 260 KiB for each write | Only an accounting: on ext4 in Linux 6.18, a write of 8 KiB sends 8 KiB to the device, and takes the same CPU time as without them |

## What stands in the way

The experiments in the last column ran with the rejected design, which sealed nothing by itself at the two high rates, and before
[large writes released their processor](blocking-write.md).

| Target for p99 | Now | Measurement |
|---|---|---|
| Cloud, 60,000/s: half of etcd/raft's | 0.70, 0.69 and 0.68 of it, with two clusters at a time | Overlapping copies reached 0.62, 0.48 and 0.53. The floor, which has no protocol and no forwarding, is at 0.40 to 0.46. So the safe choices wait for the slowest of five writes, or for the rest of another |
| Real disk, 60,000/s: 3.4 ms | 4.3 to 4.6 | The floor's median is 1.2 ms and ours 2.7, with either commit rule. A progress marker a hundred times as rarely changes nothing: 4.7, 4.2, 4.3. We did not split the rest among forwarding and holds |
| Real disk, 450,000/s: 10 ms | 19 to 30 | On the NVMe volume p99 is 37 and 46, and 35 and 36 with `GOGC=off`. With `GOMAXPROCS=4` on the same two cores the median falls from 9.2 to 6.3 ms, and p99 is 21 and 62. So goroutines wait for two processors. Waiting 20 ms for the fast quorum gains nothing: 22, 32, 41 |
| 3,000 groups at 600,000/s: 10 ms | 35, in the one quiet run | On the NVMe volume, `GOGC=off` takes p99 from 74 and 65 to 25 and 45. Of 600 allocated bytes for a commit, about 460 are the future, its data and its queue item, which `CompletionQueue.Propose` avoids |

Both profiles at the high rates are flat: `memmove` has 7 to 9%, from ten callers, system calls 7 to 10%, and records that leave the fast path under 2%. The buffer of the copies grew by
quarters. It now doubles, which took its garbage in one run at 450,000/s from 78 to 46 MB.
