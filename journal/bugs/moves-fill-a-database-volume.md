# Concurrent moves of database groups fill their destination

Found on real processes by a model that tested the operator's tools. Nine `pebblestore` groups with 104 MiB of state moved to an empty
volume of 400 MiB. The host exited for lack of space, and again at its restart. The groups kept serving on their other voters.

**Cause.** The planner charges each move the replica's size once, and only the last one twice. A restore needs the snapshot, Pebble's log and
its tables at once, and nothing stopped it on a full volume. Most of the space, 250 MiB, went to seven log files: Pebble begins each run with
memtables that double from 256 KiB, but preallocates 35 MiB for the log of each.

**Tried.** Hosts reported three times the state of a database. The host then survived on 400 and on 300 MiB, one run each, but its free
space still fell to 0 and 1 MiB. The planner also adds up all moves of a plan, so that would block repairs and decommissions that fit.
It was dropped.

**Fix.**

| Change | Test | Cost |
|---|---|---|
| Pebble's files are not preallocated. This alone let the host take all nine groups on 400 and 300 MiB | `TestLogFilesTakeOnlyTheSpaceOfTheirContent` | A new log allocates its blocks as it grows. Not measured |
| `Restore` fails with `ENOSPC` once the free space is less than the unflushed log. Without this, three groups of 72 MiB that had no snapshot still ended a host of 260 MiB, also at its restart | `TestRestoreThatDoesNotFitFailsAndFreesItsSpace` | A restore that would fit only with the reserve waits for space |
| The host charges each unfinished restore of a database before it accepts another snapshot. A sole restore is exempt, since the database may be on another volume | `TestConcurrentRestoresOfDatabasesDoNotFillTheVolume` | Fewer concurrent transfers on a small volume |

A failed restore deletes its keys and compacts their range. A flush of the deletion did not always free the tables.

**Still open.** The host no longer exits, but the least free space was 32 of 400 MiB, 9 of 300 and 18 of 700, for a second or two. The host cannot know what
a database takes for its log and its compactions (`TestTemporaryFilesOfADatabaseDoNotFillTheVolume`). On 260 MiB, the host kept a
snapshot that it [could not restore](unrestorable-snapshot-keeps-a-host-full.md), with 2 MiB free until the run ended.
