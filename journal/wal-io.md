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
(not measured); from the page cache they take 0.5 µs an entry for a busy group and 2.2 µs for a sparse one. Direct I/O
was measured only in this standalone program, not built into the log.

Wrong guess: that the large page-cache folios left by a 256 KiB zero-fill would make 4 KiB syncs expensive. Dropping
them changed nothing.

Zero-filling saves 160-170 µs a sync, so spares are filled in the background. Above 64 KiB a batch the fill is skipped,
because it would double the bytes written just when bandwidth is the limit. That threshold is reasoned, not tuned. Only
a file's first use is affected.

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
The table of the whole write path predates it. The remaining option is to report durability before the index is updated,
which would need a split `Write`.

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
