# A repaired table kept the space of its original (partly open)

- **Found by** a model that tested [the repair](deleted-pebble-table.md), on real processes.
- **Symptom.** The repair of 248 MiB of deleted tables took as much free space until the exit. With 220 MiB free, the host refused proposals.
- **Cause.** Two descriptors can refer to the deleted file: that of `tableFiles`, and that of Pebble's file cache.
- **Fix.** `copyTable` replaces the first with one of the copy, once the copy and its name are durable. If it cannot open the copy, it keeps the old one.
  The original case now commits, and 122 of 249 MiB stay held.
- **Cost.** One `Open` for each repair.
- **Open.** Pebble keeps its own until it evicts or compacts the table. Replacing that one would need synchronization in every read, and was not attempted.
- **Tests.** `TestRepairClosesItsDescriptorOfTheDeletedTable`, which also deletes the copy. `TestRepairFreesADeletedTableThatPebbleHasRead` is expected to fail.
