# Write-ahead log: I/O method, deletion and index cost

All figures: one 32-core VM, ext4 with `discard`, while other work kept the load average between 13 and 27.

## Buffered or direct writes

Five threads, each overwriting its own 16 MiB file with one write and one sync at a time. Three alternating runs;
ranges in µs for each write.

| Method | 4 KiB: p50 | p99 | CPU | 160 KiB: p50 | p99 | CPU |
|---|---|---|---|---|---|---|
| Buffered, zero-filled file | 269-312 | 511-551 | 79-92 | 513-558 | 865-1932 | 122-140 |
| The same, page cache dropped after the fill | 252-314 | 468-549 | 77-87 | 522-540 | 851-907 | 127-153 |
| Buffered, sparse file | 430-482 | 706-744 | 127-150 | 817-894 | 1309-1332 | 200-242 |
| `O_DIRECT`, `fdatasync` | 293-294 | 496-518 | 60-79 | 504-511 | 821-840 | 89-118 |
| `O_DIRECT` and `O_DSYNC` | 298-305 | 508-517 | 68-79 | 502-511 | 775-790 | 94-100 |

**Buffered.** Direct I/O has about the same latency and saves about 15 µs of CPU on a 4 KiB write: 0.06 cores at 4,000
syncs a second. In exchange every catch-up read and every relocation would go to the disk, one small record at a time
(measured below); from the page cache they take 0.5 µs an entry for a busy group and 2.2 µs for a sparse one.

Wrong guess: that the large page-cache folios left by a 256 KiB zero-fill would make 4 KiB syncs expensive. Dropping
them changed nothing.

Zero-filling saves 160-170 µs a sync, so spares are filled in the background. Above 64 KiB a batch the fill is skipped,
because it would double the bytes written just when bandwidth is the limit. That threshold is reasoned, not tuned. Only
a file's first use is affected.

### Inside the log

Commit `3e0a3a9` writes with `O_DIRECT` and `O_DSYNC`. Its successor `7c287ef` keeps only `O_DSYNC`, and is the design
that stayed. `c846385` has `pwrite` and `fdatasync`. All three have the same loop. Direct writes with `fdatasync` were a
throwaway switch. The VM's disk was shared with unknown load, and p99 of one build ranged from 2.5 to 90 ms within an hour,
and only the first three rows come from a quiet minute.

| `bench/peers` | `pwrite`, `fdatasync` | `O_DSYNC` | Direct, `fdatasync` | Direct, `O_DSYNC` |
|---|---|---|---|---|
| 60,000/s, two runs: p50, ms | 1.43, 1.50 | 1.27, 1.90 | 1.33, 1.14 | 1.27, 1.27 |
| p99 there | 3.17, 3.04 | 2.90, 5.02 | 3.09, 3.04 | 2.94, 2.54 |
| Cores there | 5.93, 5.82 | 5.61, 6.02 | 5.54, 4.99 | 5.55, 5.40 |
| 60,000/s, method changed every second, median of 8: p50 / p99 | 1.96 / 4.23 | 1.94 / 4.62 | 1.72 / 5.23 | 1.85 / 4.11 |
| The same at 500,000/s, median of 7 | 6.91 / 22.4 | 6.88 / 23.2 | 6.37 / 21.2 | 6.30 / 24.2 |
| 3,000 groups at 450,000/s: p50 | 21, 29, 105 | 15, 68, 53 | | 22, 45, 33 |
| One group, thousands/s | 604, 693, 636 | 596, 590, 551 | | 730, 705, 542 |
| The same, minutes later | 408, 419, 345, 476 | 434, 353, 467, 440 | | 358, 438, 473, 529 |

The search for the highest rate gave nothing usable on that disk. Three alternating runs on a separate VM, whose first
round was disturbed, agree that the methods differ little:

| p99, ms | `pwrite`, `fdatasync` | `O_DSYNC` | Direct, `O_DSYNC` |
|---|---|---|---|
| 60,000/s | 7.9, 3.13, 2.94 | 3.02, 2.81, 2.75 | 2.94, 3.28, 3.04 |
| 800,000/s | 2,359, 29, 22 | 32, 21, 19 | 34, 22, 24 |

| Alternating runs | `O_DSYNC` | Direct, `O_DSYNC` |
|---|---|---|
| `Open` with 2 million entries, after a restart of the process, ms | 279, 223, 262 | 1,032, 991, 869 |
| First read of a sparse group's entries, µs an entry | 2.9, 2.6, 3.5 | 119, 94, 82 |
| Five logs, 15 entries a batch: p50 of `Write`, µs (`fdatasync`: 601, 462, 403, 388) | 721, 493, 374, 437 | 575, 362, 366, 376 |

Direct writes save about 60 µs a batch, 5-10% of the median latency and up to 0.4 cores, and no p99 that we could
resolve. They make every rolling restart read the log from the disk, and a leader serve a lagging follower 30 times
slower, just when it is busiest. **Buffered writes stay.** `O_DSYNC` makes a batch one system call instead of two, without
allocations; its gain in latency is below the noise. A wrapped `vfs.FS` still sees a write and a sync.

### Slow writes at high rates are the CPU scheduler's

At 700,000/s, 1% of writes took over 6 ms with any method. They did not coincide across hosts, as a stall of the disk
would: a thread that wakes from I/O is the third on two busy cores. Three runs at 600,000/s, with direct writes:

| Variant | p99 of a write, ms | p99 of a proposal, ms | Cores |
|---|---|---|---|
| Unchanged | 4.7, 7.4, 5.9 | 20, 50, 27 | 6.7-6.9 |
| The writer locked to a thread with a 100 µs slice (`sched_setattr`) | 2.0, 3.4, 4.0 | 16, 36, 32 | 6.4-6.6 |
| Releasing the runtime's processor at once (`entersyscallblock`) | 5.5, 6.3, 5.9 | 17, 21, 22 | 7.4-7.7 |

The short slice halves the writes' tail, but when switched every second it made proposals slower: p50 7.2 against 6.3 ms.
Neither was kept. `fallocate` instead of a sparse file changed nothing (one run), and zero-filling at any rate overloaded
the disk at 700,000/s.

## A new log under sudden load

The highest rate was 633,000/s after a warm-up of 1 s, and 800,000/s after 3 s. We suspected the growth of the log. In a
16 s run at 600,000/s, though, only the first second stood out (p99 41 ms, then 12-28 ms): neither the start of recycling
nor relocation shows. In the first 0.5 s at 700,000/s:

| Variant | p99, ms |
|---|---|
| Files grow fourfold only with the bytes written (seven alternating runs) | 274, 635, 561, 281, 201, 338, 86 |
| **Files also hold 256 mean batches** (`bfb37cb`) | 391, 428, 350, 142, 108, 146, 129 |
| That, four further runs | 163, 128, 76, 152 |
| That, on a tmpfs | 52, 42, 55, 74 |
| That, on the disk with `GOGC=2000` | 33, 31, 21, 43 |

So there are three causes. `Write` had to create small files itself, at four syncs each; that is fixed. The larger one is
the heap: it starts at 4 MB, and the collector ran nine times in 0.4 s while every queue grew. That remains. And the
benchmark's retries turned the resulting backlog into a lasting overload; see `peer-benchmark.md`.

A spare used to be zero-filled in one burst, on all hosts at the same time. It is now filled in step with the log
(`ef1afec`). With five logs, p99 of `Write` was 2.5, 1.6, 1.0 and 1.6 ms against 3.3, 2.0, 1.7 and 1.4 ms, which is within
the noise. The certain gain is that a quiet host fills less than one spare instead of two.

## Deleting files

The longest 4 KiB log sync while another thread deletes a file, in three runs:

| Deletion | Longest sync | p99 | Duration |
|---|---|---|---|
| 1 MiB (the control) | 0.7, 1.1, 16.3 ms | 0.3-0.7 ms | 1 ms |
| 16 MiB, unlink | 1.7, 3.0, 3.3 ms | 0.2-0.9 ms | 4-5 ms |
| 1 GiB, unlink | 10.7, 14.7, 16.5 ms | 0.7-0.8 ms | 112-126 ms |
| 1 GiB, truncated and synced in 16 MiB steps | 3.4, 3.8, 4.4 ms | 1.4-1.8 ms | 189-206 ms |

Segments are 16 MiB and are unlinked. Larger snapshot files are freed in steps, which bounds the stall at the price of a
higher p99 for 0.2 s. A file with an open reader is only unlinked, since truncation would break that reader.

## The whole write path

`BenchmarkWrite`, one log, closed loop, Zipf groups, one 128-byte entry a record. CPU includes encoding and `Maintain`.

| Load | p50 | p99 | CPU | Rate | Bytes written / batch bytes | Disk |
|---|---|---|---|---|---|---|
| 300 groups, 15 entries a batch, new log (3 runs) | 186-218 µs | 0.46-1.23 ms | 90-103 µs | 4,200-4,600 syncs/s | 1.73 (padding) | 52 MiB |
| The same after 30,000 batches | 202 µs | 0.43 ms | 108 µs | 4,500 syncs/s | 1.95 | 160 MiB |
| 3,000 groups, 1,000 entries a batch, new log | 885 µs | 2.3 ms | 829 µs | 0.97 M entries/s | 1.05 | 592 MiB |
| 30,000 groups, after 15 million entries | 881 µs | 3.4 ms | 1,089 µs | 0.87 M entries/s | 1.10 | 2.0 GiB |

The ratio leaves out zero-filling. Opening and closing a new log takes 4.3 ms; recovering a million records, 354 ms.

With 30,000 groups, 44% of the CPU is the index update, which runs between the sync and the return of `Write`. Two
attempts, in ns a record (`BenchmarkApplyFrame`, three alternating runs):

| Variant | 300 groups | 30,000 groups |
|---|---|---|
| Map lookup, then append a 12-byte extent | 77-83 | 177-216 |
| Last index cached in the group, to save a cache miss (kept) | 81-94 | 168-210 |
| That, plus a pass that looks up 32 groups ahead | 109-119 | 226-248 |

The lookahead is slower. The cached index looked like noise here and was at first dropped, wrongly: in `BenchmarkWrite`
with 30,000 groups it cut the CPU of a batch in all three pairs of runs (826 to 594, 1,037 to 869, and 1,079 to 1,058 µs).
The table of the whole write path predates it.

That benchmark was wrong: it kept the index in the cache, which a host does not. With 8 MiB touched between batches:

| Variant | 300 groups | 3,000 | 30,000 |
|---|---|---|---|
| One record at a time | 107-130 | 181-212 | 299-397 |
| **Parse 128 records, look up their groups, then append** (`e60774e`) | 105-115 | 132-160 | 239-257 |
| That, plus a pass that loads the end of each group's extents | 127-142 | 130-205 | 205-349 |

`WriteAndNotify` (`d864b2c`) reports durability before this update, but holds the mutex across both, so no reader sees
the difference. In a trace at 700,000/s the writer ran for 75 µs at the median around each system call, which bounds the
gain; it was not measurable end to end.

At 3,000 groups and 600,000/s the writer takes 9% of a host's CPU: 3.3% in the kernel, 3.7% for the index and 1% for
checksums. Relocation takes 1.7%. Not changed, because they are small: the copy of the batch into the frame (0.4%), the map
lookup (0.8%), and the writer's waits for the mutex (0.1 ms a second). Extents hold no pointers.

The log made 11% of the allocated bytes, mostly because `append` grows a large buffer by a quarter, and the buffer was
dropped above 4 MiB. With doubling, and buffers that relocation reuses (`991e3e2`), it made 5%, at 450,000/s. Pooled read
buffers and shared copies of small records (`e3e3581`) cut a restart with 2 million entries from 1.6 and 1.1 s to 1.2 and
0.9 s for one group, and from 3.3 and 2.3 s to 2.2 and 1.6 s for 3,000.

## Descriptors

Each segment file held a descriptor, so a host went from 34 to 160 under load, and a log of 20 GiB would have needed
1,280. The files are now opened on demand and kept in a least-recently-used cache. `BenchmarkReadEntries`, which reads
one group's entries from a log of 500 batches, in ns an entry (three alternating runs for each cache size):

| Cache | Dense group | Sparse group |
|---|---|---|
| None: all files open | 435-498 | 1,239-1,355 |
| 8 files | 470-488 | 1,846-2,186 |
| 32 files, cut to 4 by the periodic `Maintain` (kept) | 457-507 | 1,346-1,670 |

Wrong guess: that 8 files suffice because at most six goroutines use the log. A scan over more files than the cache
holds misses on every one. `Write` is unchanged within the noise: p50 139-164 µs before and 136-150 µs after for 15
entries a batch, and 789-956 µs and 882-979 µs for 1,000.

## Copying entries out of the read buffer

`ReadEntries` had its own allocator for copies of whole records. It now calls `wire.CloneData` before each refill of its
buffer, which copies only payloads. `BenchmarkReadEntries`, in ns an entry, three alternating runs on a shared machine:

| | Dense group | Sparse group |
|---|---|---|
| Own allocator | 380, 397, 485 | 1,404, 1,343, 1,591 |
| `wire.CloneData` | 355, 361, 323 | 1,436, 1,543, 1,732 |

Reads of both groups allocate about 13% fewer bytes. A sparse group pays one allocation for each read system call (250 instead of 7).

## Files that were deleted and soon created again

The log kept room for its needed segments to double. Snapshots free segments in bursts, so under a steady load it deleted files at each trough,
and created and zero-filled others a moment later. In a test with twelve equal cycles it deleted 1,404 files. It now keeps the files of its
recent peak, and deletes none there. We did not measure the effect on latency.

Two attempts failed an existing test. Counting the peak from the start kept the files of a first burst that never recurs. Replacing the
doubling by the peak deleted and created files around relocations, which recur more slowly than the window. So both rules apply, and
the peak counts only once a file has been deleted.
