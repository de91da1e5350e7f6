# How `pebblestore` deletes a range

## Problem

`Batch.DeleteRange` wrote a range tombstone. Pebble fragments all those of the memtable again at the first read after each new one, and all
groups share that memtable for up to 5 s. One group that trimmed a queue [stalled the others](bugs/range-deletions-stall-other-groups.md).
In a test of 2,000 commands, one command and one read of another group took this many comparisons of keys:

| Pattern | With tombstones | Now |
|---|---|---|
| A queue, trimmed from its start or from its end | 80,000 and 224,000 | Under 1,000 |
| Disjoint ranges, or always the same one | About 2,200 | Under 1,000 |

## Options

Only the last one was built. The numbers of the others are estimates.

| Option | Result |
|---|---|
| Only flush after every 128 tombstones | 16 flushes a second for that queue, each of which adds a sublevel |
| Merge the tombstones in the write buffer | A `Scan` or `View` drains the buffer, so a queue that is read still writes one for each command |
| Find the keys, and delete each | The search passes all records that earlier trims have deleted, about 20,000 of them, so the group itself becomes quadratic |
| Also remember where the range is empty | Fails if new keys fall anywhere into it, as when a collection is cleared and written again |
| **Find the keys, and remember the range with the keys that were written into it since** | The next deletion searches only what is new |

A range gets a tombstone only if its keys exceed 16 KiB, and a group that adds the 128th waits for a flush. A store remembers up to 16 ranges,
and only those whose search has passed 64 dead records. A rollback, a failed batch and a restore correct or drop them. The resulting state
is the same as with tombstones, so hosts of different releases agree.

## Cost

CPU time of the process for each command, in µs, with the final flush. Three alternating runs on a busy machine:

| Command | Before | After |
|---|---|---|
| `Get`, `Set` and the trim of a queue, 600 times | 6,044, 6,600, 6,524 | 14, 8, 16 |
| `Set`, and a range of one key, without any read | 6.9, 5.6, 6.7 | 7.7, 6.3, 8.6 |
| 100 `Set`s, and a range of 100 keys, without any read | 86, 92, 88 | 304, 299, 244 |
| One `Set`, one entry in each call | 3.6, 3.9, 3.2 | 3.9, 3.3, 3.7 |
| One `Set`, 4,096 entries in each call | 3.5, 3.2, 3.0 | 2.9, 2.2, 3.3 |

So a small range costs about 2 µs for each of its keys, and may read from the disk. In return, its deletion no longer empties the group's
cache of values. With more than 16 busy ranges in one group, a deletion costs as much as a `Scan` of its range.

## Frequent large ranges on a busy disk

The wait for a flush was too long. One group added 1,000 keys of 20 bytes with each command, and trimmed as many from the start of its queue.
Another wrote values of 4 KiB, and both shared an emulated disk of 60 MiB/s. The memtables had 224 MiB. One run of 20 s each:

| Trims a second, and the other group's MiB/s | p99 of a trim, ms | Now | CPU time, s | Now |
|---|--:|--:|--:|--:|
| 20, 15 | 2,004 | 8 | 4.8 | 4.7 |
| 100, 15 | 432 | 9 | 7.3 | 10.8 |
| 200, 15 | 232 | 11 | 10.4 | 18.2 |
| 100, 40 | 2,186, falling behind | 11 | 12.6 | 15.5 |
| 200, 40 | 8,668, falling behind | 11 | 13.0 | 23.9 |
| 100 of 5,000 keys, 40 | 10,152, falling behind | 234 | 15.0 | 29.6 |

The other group's p99 was 3.3 to 4.6 ms, and is 4.1 to 5.1. From the 64th tombstone until the next flush, a range is now listed up to 1 MiB of
keys. An occasional large range keeps its cheap tombstone, and frequent ones cost about as much as writing their keys did.

**What remains.** A group that clears a range and refills it with over 16 KiB of keys, more than 128 times between two flushes, still waits. Its search
would pass all earlier deletions, and longer lists of written keys would stay in the memory of idle groups. Flushing earlier and without a wait was rejected
on paper: that disk allows only about 60 tombstones a second either way.
