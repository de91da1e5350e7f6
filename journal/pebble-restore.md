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

## The rate of a rebuild

The cell rebuilt 1,667 replicas of 1 MB at an eighth of its disk's bandwidth: 75 ms for each, two at a time. These changes were made together, and
have no figures of their own.

| Cause | Change |
|---|---|
| Any stream above 1 MiB took six of 16 slots, although round trips and syncs take most of its time | A stream takes one slot for each 4 MiB. Files keep the old rule |
| A view was read in the budget's pieces, down to 64 KiB, and waited behind the syncs of the sender's compactions | It reads 1 MiB at a time, in a budget of its own: one view on a host with under four cores, otherwise two |
| CPU noise lengthens the log's writes, which shrinks the receiver's pieces to their floor | A restore writes at least 512 KiB. That can add 8 ms to a write of its host's log on a volume of 125 MiB/s |
| The tables of a label and of a chain each waited for a slot | A last piece of up to 8 KiB takes none |
| Each restore listed the database's directory twice, which took 12% of the receiver's CPU time | Once, and concurrent callers share a listing. It still takes 7% |
| The buffers of each new file grew from nothing: 8% | They are pooled |

| Case | Before | After |
|---|---|---|
| 1,000 groups of 1 MiB on a busy machine, s (one run each, without the last two changes) | 36 | 17 |
| 300 groups of 10 MiB on a busy machine, s (one run each) | 71 | 29 |
| Three six-core hosts with emulated volumes of 250 MiB/s, 800 groups, 824 MiB of the cell's objects, 4,200 writes and 12,600 reads a second: MiB/s | | 124, 184, 175 |
| Their p99 during that phase of 15 s, and the calm one, in ms | | 76 and 28, 19 and 17, 35 and 38 |

Against 91aca88, with three hosts and 20,000 writes a second on six cores, one run each. Another benchmark ran on other cores beside the new code
only, and that machine then waited 466 s and 101 s for its host's CPUs.

| | 91aca88 | Now | Target |
|---|--:|--:|--:|
| 300 groups of 10 MiB: s; MiB written | 93; 22,459 | 23; 3,168 | 25; 1.5 times the state |
| p99 meanwhile, and before the wipe, ms | 116; 10 | **179;** 25 | Twice that before |
| One group of 1 GiB: s; a sender's peak disk use over that at rest | 28; 2.7 | 7.0; 1.13 | 1.3 times |
| p99 meanwhile, and before the wipe, ms | 31; 16 | **84;** 20 | |

**The latency misses its target, and is worse than that of the slow rebuild.** The receiver uses one core: 29% encodes tables, 24% writes and syncs
them, and 10% is its loop. Each sender uses one of its two cores too, and both are in every quorum. With six cores a host, the p99 stayed within
2.8 times the calm one. So the likely cause is the wait for a core, or the one disk that all three share. The senders have no profile: the run for
it starved beside other work, at a load average of 200, and had not finished 1.2 GiB after 65 s.
