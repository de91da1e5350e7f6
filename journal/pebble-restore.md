# Restores and deletions in `pebblestore`

## Problem

`Restore` wrote batches of 8 KiB through Pebble's log, its memtables and every level. Rebuilding 300 groups of 10 MiB took 112 s and wrote 23 GiB.

## Restore

A snapshot becomes tables in `staged/`, and `IngestAndExcise` switches to them. One more table has the new chain, the label and the staged id.

| Question | Answer |
|---|---|
| A state of up to 256 KiB | One batch. Two files and four syncs for each of 30,000 groups would cost more |
| Views | Iterators, because an excision removes keys from a `pebble.Snapshot` |
| Unflushed keys of the group | Flushed first. Pebble would do that too, but hold up the commits of all groups |
| The old and the new state do not fit together | `Restore` deletes the old one and fails, so that its repetition fits |
| A program embeds `Store` and overrides `Restore` | It would have inherited `CommitStaged`, and missed each streamed snapshot. So the host calls its `Restore` with a reference. Detecting the override by reflection was rejected on paper |
| The label | Also ingested. As a batch it took a flush, and each flush a compaction of level 0: 300 groups of 1 MiB wrote 850 MiB in 8.7 s, and now 345 MiB in 3.8 s (one run each, of which the first had a longer load before it). The first guess was that the label follows the restore; it precedes it |
| Pebble's writes of 4 KiB | They took 8.5 of the receiver's 77 s of CPU time. Tables are now written in the pieces of the I/O budget |

Ingested tables hold large values inline, until a compaction moves them to blob files.

## Deletion

Deleting by `Excise` was built first, and freed nothing in a test: one remaining key of a table keeps the whole file. `Compact` does not rewrite a
table of the last level unless one above overlaps it, and an idle host has none. So a deletion still writes a range tombstone and compacts it. Pebble drops the tables
that it covers without any write. `Excise` is used when the flush of the tombstone does not fit.

After a restore, such shared tables keep the old state's bytes until further writes compact them: at most two tables in each level.

## Result

Three hosts and their load of 20,000 writes a second shared six cores of an idle machine. One host with 300 groups of 10 MiB was wiped. Two runs, with memtables of 256 MiB, which such hosts no longer get:

| | Before (one run, another machine) | Now | Target |
|---|--:|--:|--:|
| Rebuild, s | 112 | 44.5, 45.7 | 25 |
| Written by that host, in multiples of the state | 8 | 1.22, 1.15 | 1.5 |
| Peak disk use of a sender, in multiples of that at rest | 1.5 | 1.16, 1.18 | 1.3 |
| p99 meanwhile; before the wipe, ms | 111; 13 | 141, 183; 138, 145 | Twice that before the wipe |

The senders were still compacting their fill, at over 85 MiB/s each, which probably explains both the time and the high latency before the wipe.
