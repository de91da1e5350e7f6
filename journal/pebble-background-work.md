# The background work of `pebblestore`

## The bulk load

Three hosts with two cores each load 1.2 GiB of 128-byte records onto one disk, two commands of 2,048 records at a time. That took twice as long
as at 91aca88, and caused 500 to 700 elections. The pacing of flushes and compactions was the suspect, but no write stalled. An execution trace showed the cause:

- A host spent 7.3 of 8 s in Pebble's `fdatasync`, which keeps its processor until the runtime's monitor takes it, for up to 10 ms.
- Pebble's encoder and writer alternate through a channel, so each job keeps a processor for [whole time slices](background-cpu.md).

A flush beside a compaction therefore left no processor to poll the sockets, and each command took 17 ms instead of 9.

| Half of that load, one run each | s | Elections |
|---|--:|--:|
| Before | 22.6 | 169 |
| **A sync releases its processor** | 12.0 | 0 |
| **A table's writer waits for the poller** | 11.1 | 0 |
| **Both** | 10.2 | 0 |
| The first, and `runtime.Gosched` or a sleep | 11.8, 13.0 | 0 |
| The first, and pieces of 4 MiB | 13.4 | 0 |
| 91aca88 | 11.1 | 0 |

The prototype of the wait used a `timerfd`. With `internal/yield` and a quarter of the load, the first four rows took 7.6, 5.4, 5.8 and 4.7 s.

| The whole load, on reserved cores of a busy machine | s | Written by the three hosts, GiB |
|---|---|--:|
| Before | 32.7, 40.5, 34.0 | 10.8 |
| Every job yields | 21.6, 22.3, 22.6 | 10.3 |
| **A job yields until it falls behind,** measured while tests used the disk too | 23.1, 27.3, 22.9 | 10.6 |
| 91aca88 | 21.5, 21.6, 19.5 | 13.8 |

A host now uses 1.4 of its two cores. In a profile before the change, flushes and compactions took 54% of its CPU time, and the cache of values 18%.

Yielding without a limit starved the flushes of a saturated host. A job now stops once it takes pieces of 2 MiB: a flush when a quarter of a memtable has
been written since its start, and a compaction at six sublevels. With 300 MiB on tmpfs, the p99 of read-modify-writes was, in ms:

| A job yields | 120,000 a second | 240,000 a second, near the limit |
|---|---|---|
| Never | 68, 65, 52 | 3,805, 375, 213 |
| Always | 40, 43, 104 | 329, 6,262, 289 |
| **Until it falls behind** | 35, 49, 30 | 127, 259, 135 |

In an earlier pair of runs at 240,000, never yielding had 148 and 130, and always yielding 3,414 and 1,745.

## The cell

One database had 1,667 groups of 333 objects of 3,200 bytes on tmpfs. It got 20,000 commands and as many reads a second for 120 s of virtual time, with skewed
groups and keys. A fifth of the commands wrote small records, and each busy group called `SyncState` once a second. The figures are for one command and
its read, and include the load generator. Each row's two sides ran at the same time.

| Change | CPU, µs | Other effects |
|---|---|---|
| `SyncState` searches the tables only after a flush or an excision | 18.3, 18.2 to 17.5, 17.3 | |
| A piece's buffer grows in one step, and is copied in chunks of 256 KiB | 17.5, 17.3 to 17.0, 17.2 | 7,610 allocated bytes to 7,300 |
| Half of the blob files may be garbage during writes, if half of the volume is free | 16.5 to 15.2; as a fixed setting 19.5 to 17.4 | 1,890 written bytes to 1,320. **The files peak at 2.5 times the state instead of 1.7** |

Pebble counts a value as garbage only after a compaction, so the peak exceeds what the ratio suggests. Over 180 s, the rewrites begin again, and a command writes 1,440 bytes.
1,170 of those are its flush.

## A small database on a large, well filled volume

On nine machines, hosts with 1.8 GB of objects wrote 110 to 160 MiB/s at a fifth of the cell's load, and their files did not grow. That is the behaviour with
a garbage ratio of 2%, which applied whenever under a tenth of the volume was free. Those machines have a disk of 32 GiB, probably on a filesystem that reports
a much larger size; their free space was not recorded. The benchmark above reproduced it at 6,000 commands a second, with 20 of 250 GiB free:

| Space is scarce below | Written bytes for a command | CPU, µs |
|---|--:|--:|
| A tenth of the volume | 18,750 | 72 |
| **That, and the database's size plus 1 GiB** | 1,690 | 17.5 |

Space is now also ample above twice that sum. A database that really fills its volume still pays ten times the writes for its last 2%.

## Not taken

| Option | Result |
|---|---|
| A compaction at four sublevels instead of two | The bulk load took 15 s, but only left its tables in level 0. The p50 of the later load rose from 1.3 to 7.0 ms. A load of all groups in turns gained nothing, and the cell 4% of its CPU time |
| A base level of 256 MiB or 1 GiB | No gain in the bulk load or the cell |
| Blocks of 16 KiB | 5 to 10% less CPU time, but each read that misses the caches would take four times the bytes |
| No rewrite of blob files younger than 20 s | 3% fewer written bytes |
| Huge pages for the cache of values | 20.1 µs to 19.4 with three reads for each command. A fault may compact memory inside `Apply` |
| A write buffer overwrites a large value in place | 11.3 µs to 11.2 |
| The drains yield too | The same p99 of 11 to 12 ms |

## What stands in the way

With three reads for each command, `Get` takes 38% of the CPU time, 2.6 µs a call: two cache misses in the lookup, an allocation, and a copy of 3,200 bytes between
cold lines. It also makes over nine tenths of the allocations. Only a call that lends the value or fills the caller's buffer avoids those, which is a new API.
Flushes and compactions take a fifth, and drains a tenth.
