# Deleted values of idle groups kept their space

- **Found by** a model that tested the databases.
- **Symptom.** Eight groups deleted 192 MiB of values, and nothing was freed. A majority then refused commands with `ErrDiskFull`.
- **Cause.** A value becomes garbage only once a compaction merges it with its tombstone, and Pebble starts none for a few small tables.
  An idle database also never noticed that its space had become scarce. Values that are overwritten by smaller ones had the same problem.
- **Fix.** A collector checks once a second. If Pebble's estimate of the deleted bytes exceeds a quarter of the database and 32 MiB, it compacts
  a table with tombstones. While space is scarce, it compacts every table above the last level, and every virtual one. It skips a table whose
  inputs exceed half of the free space, and pauses for four times as long as it has worked.
- **First attempt.** It compacted the table's whole range. For a table of level 0 that can be the whole database, in one compaction that
  holds up all others. It now names only the table's first key.
- **Wrong guess.** Pebble's estimate seemed usable as it is. It was 19.6 MB for 39.3 MB of deleted values, since the tombstones count as empty values.
- **Cost.** One goroutine, and a `statfs` and Pebble's metrics each second. While space is scarce and writes continue, up to one more flush
  and compaction a second.
- **Test.** `TestDeletedValuesOfAnIdleDatabaseFreeTheirSpace`.
