# A repaired table kept the space of its original

- **Found by** a model that tested [the repair](deleted-pebble-table.md), on real processes.
- **Symptom.** The repair of 248 MiB of deleted tables took as much free space until the exit. With 220 MiB free, the host refused proposals.
- **Cause.** Two descriptors can refer to the deleted file: that of `tableFiles`, and that of Pebble's file cache.
- **Fix.** `copyTable` replaces the first with one of the copy, once the copy and its name are durable. If it cannot open the copy, it keeps the old one.
  The original case now commits, and 122 of 249 MiB stay held.
- **Cost.** One `Open` for each repair.
- **Second fix.** Pebble reads through the descriptor of `tableFiles`, under a read lock, so there is only one to replace. It also reads a deleted table
  whose copy does not fit. A table beyond the limit of descriptors still gets one of Pebble's own.
- **Tests.** `TestRepairFreesADeletedTableThatPebbleHasRead`, which also deletes the copy, and `TestDeletedTableIsReadWhileItsCopyDoesNotFit`.
