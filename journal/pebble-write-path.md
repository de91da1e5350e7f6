# The write path of `pebblestore`

## Problem

A host of the cell applies 44,000 read-modify-writes a second to objects of 3,200 bytes, with three reads for each, on 8 cores and a disk of
250 MiB/s. With Pebble's defaults, each write took about 20 KB of that disk, which is 3.4 times its bandwidth, and 180 µs of CPU time.

## Method

`go test -C pebblestore -run - -bench ReadModifyWrite -benchtime 400000x` has 1.2 GiB of state, and `-pebble-options` changes one setting. The files were
on tmpfs. The machine had a load average of 10 to 120, so CPU times are comparable only within one row. Bytes depend on the rate, because a flush
comes at least every 5 s.

## Each change, for the cell's objects

| Change | CPU, µs for a write and three reads | Bytes written for a write | Runs |
|---|---|---|--:|
| Bloom filters, a larger cache, memtables of 256 MiB | 252 to 196 | 19,193 to 13,912 | 1 |
| Then no log of Pebble's own | 196 to 184 | 13,912 to 10,543 | 1 |
| Then blob files | 155 to 145 | 8,806 to 1,854 | 1 |
| Then the cache of values, with tables of 32 MiB and more open files | 145 to 62, at different times | 1,854 to 1,818 | 1 |
| **All, against the earlier code** | **181, 184, 188 to 66, 72, 66** | **19,663 to 21,542, and now 2,680 to 2,786** | 3 |
| All, but with Pebble's log | 71, 73, 63 | 5,452 to 5,497 | 3 |

## Options that were not taken

| Option | Result |
|---|---|
| One Pebble batch for the groups of a round | Not built. 95% of a commit is the insertion of its keys into the memtable's skiplist, and each group would still have its three extra keys |
| A write-back buffer for each group | [Built later](pebble-write-buffer.md). It would remove those keys and most of that skiplist: an estimated 10 of the 35 µs of a 128-byte record. It is the next step for small records |
| Memtables of 64 MiB, for 128-byte records | 29.5 µs instead of 34.5, but the fill wrote 4.3 times the state instead of 2.8. One run |
| Compaction at four sublevels, and a base level of 256 MiB | 36.1 µs instead of 34.5. One run |
| Format 16, without columnar blocks | 41.2 µs instead of 34.5. One run |
| Keeping the log in the page cache, unsynced | Rejected on paper. Pebble takes a torn log before its last one for corruption |

## Without Pebble's log

The host's log has every entry, and the host already accepted a `SyncState` that lags. Three things went wrong first:

- **A flush for each group's first command.** The host put the history tag into the label whenever the database lagged. Filling 300 groups took
  108 flushes instead of about 8. It now does that only if a power loss can leave an untagged state.
- **The timed flush stalled all writes for up to 4.6 s.** It asked for a new memtable while both were in use, and Pebble waits for that with its commit lock held.
  On a quiet machine the highest rate of `pebble-large-rate` fell to zero in two of three runs. A requested flush now waits for the one in progress.
- **The I/O budget slowed a flush to 28 MB/s,** since each piece was encoded, then synced. The sync now overlaps the encoding, and a flush or a compaction
  that falls behind takes pieces of up to 4 MiB.

The costs that remain: a restart after a crash repeats about 5 s of entries, and a new replica waits for a flush. The log stays as a switch.

## Blob files in Pebble v2.1.7

They are marked experimental, and these defects showed in its source or in tests. `blob_files.go` and `blob_writer.go` work around them.

| Event | Pebble |
|---|---|
| A blob file is missing at `Open` | Opens, and panics at the first read |
| Its footer is damaged | Panics, also in a compaction |
| A block is damaged | Returns the error, but reports no corruption |
| Its last write or its sync fails, as on a full volume | Dereferences nil |

A wrong guess: the first benchmark showed no gain from blob files, because `Options.Parse` had reset the policy.

## Small records on small hosts: a miss

Three hosts with `GOMAXPROCS=2` and their load shared six cores of an idle machine with 128 GiB. Each had 1.2 GiB of 128-byte records, and the
read-modify-writes began directly after a bulk fill. The target was 60,000 a second with a p99 of 200 ms. Only the last two rows share a sandbox, whose sync latency fell from run to run.

| Code | p99 at 15,000/s, ms | Highest rate | At 60,000/s |
|---|---|---|---|
| Before | 36, 23, 15 | 30,000, 15,000, 30,000 | p50 3,199 and 351 ms; p99 9,657 and 7,946 |
| Memtables of 256 MiB | 455, 172, 427 | 0, 30,000, 0 | p50 39 ms; p99 486 (one run) |
| **Memtables of 32 MiB for each core but one, and a stop at 16 sublevels** | 55, 104, 15 | 15,000, 30,000, 30,000 | p50 100 and 36 ms; p99 7,131 and 591 |
| The same with urgent pieces of 1 MiB, not taken | 179, 71, 21 | 30,000 in all | p50 5,042, 238 and 38 ms; p99 10,997, 8,120 and 238 |

The likely cause of the second row, not confirmed by a profile: the larger memtables let the fill leave more to compact, and a flush beside that compaction takes both cores for seconds.
