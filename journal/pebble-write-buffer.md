# Write buffers and the cache of values in `pebblestore`

## Problem

In the cell, `Apply` took 26% of the hosts' CPU time: Pebble's reads 10% and its batches 7%. It also waited for the disk although the state
fitted in memory. With 1.2 GiB of 128-byte records, a profile gave 41% of a host's time to `Get`, since the cache took only values that had been
read, and a uniform load reads most keys once. Each batch cost four searches of the memtable: its value, the applied index and two markers.

## Decision

| Change | How |
|---|---|
| The cache takes written and restored values | Only while it has free space, so a value that nobody reads evicts nothing. A restore adds values of 512 bytes or more under a new epoch, which becomes the group's at the ingestion |
| It uses seven eighths of its memory, instead of a half to all | Segments that are compacted in place replace two generations. CLOCK evicts only once the live records fill a shard. It gets three quarters of `CacheBytes` |
| Its index is a table with linear probing | A lookup among ten million records took 2.9 µs with Go's map on these VMs, of which 1.8 µs were in the map |
| Each group has a write buffer | Batches are appended, and a drain gives Pebble each key once, in order, with one index and marker. The buffer gets an index only at a miss of the cache. Whatever reads Pebble directly drains it first |

## Each change

`BenchmarkReadModifyWrite` with 600,000 iterations on tmpfs: µs of CPU time in three alternating runs, on a machine with a load average of 80 to 160.
All rows have the new structure of the cache.

| | 128-byte records | The cell's objects, with three reads for each write |
|---|---|---|
| Neither | 86, 79, 76 | 56, 66, 67 |
| Written values enter the cache | 23, 28, 33 | 36, 47, 49 |
| Write buffers | 53, 55, 67 | 41, 40, 44 |
| Both | 5.4, 5.6, 5.6 | 22, 23, 27 |

The last row's records ran for only 1.4 s, so most of their flushes and compactions fell outside the run. The cluster below has those.

## Result

Three hosts with `GOMAXPROCS=2` and their load shared six cores. Each had 1.2 GiB of 128-byte records, and the read-modify-writes began directly
after the fill. Three alternating runs; another benchmark ran on other cores beside the new code only.

| | 91aca88 | Now |
|---|---|---|
| Highest rate with a p99 under 200 ms; the target is 60,000 | 15,000, 30,000, 30,000 | 60,000, 120,000, 60,000 |
| p99 at 15,000/s, directly after the fill, ms | 165, 45, 8 | 12, 7, **109** |
| p99 at 60,000/s, ms | Not reached, 7,946, 8,855 | 42, 10, 21 |
| The fill, s | 28, 23, 19 | **58, 36, 43** |

On the cell's machines, `Apply` then took 15.5% of the CPU time, all reads 3.7%, and buffering and draining 4.6% (one run).

## What remains

- **A bulk fill takes about twice as long as at 91aca88.** [The cause](pebble-background-work.md) was found later. It took 40 s before these changes too (one run on a busy machine), so the likely cause is the
  pacing of flushes and compactions. A host uses only 0.65 cores during it: 28% compacts, 22% adds the values to the cache, 18% writes and
  syncs pieces, and 10% flushes. A fill of 3 GiB took 137 s against 50 (one run, on a machine that waited for its host's CPUs).
- **One run in three still had a p99 of 109 ms after the fill.** Its machine waited 136 s for its host's CPUs, so that may be noise. It has no profile.
- After a start the cache is empty, and the first read of each key goes to Pebble. A scan that fills it was not built.
- Why the cell's hosts read from their disks, although the page cache had space, was not found.

## Rejected, and wrong guesses

- **Huge pages for the cache** would remove most of the TLB misses, but a fault may then compact memory inside `Apply`. Rejected on paper.
- **A fixed limit of 2 MiB for a buffer** stalled writes with small memtables: Pebble gives a batch of half a memtable one of its own.
- The first version read `active.records == nil` in the statement that appended to it, so no buffer was drained by age. Go evaluates the call first.
  `TestWriteBuffersHaveABoundedSizeAndAge` found it; the timed flush had hidden it from all other tests.
