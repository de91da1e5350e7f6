# `pebblestore` synced a deleted log

- **Found by** a model that tested the storage.
- **Symptom.** `*.log` was deleted in the databases of three running hosts. They committed 1,000 more writes, and compacted the Raft log.
  After a clean restart, no host had those writes.
- **Cause.** A sync of an unlinked file succeeds, so `SyncState` reported its index as durable.
- **Fix.** After each sync, and in `Close`, the database checks that the logs and manifests that Pebble has created still exist. If a log is
  missing, it flushes the memtables, which also saves the earlier batches of that log. Ending the process would lose those.
  A missing manifest fails the database.
- **Cost.** A few calls of `Stat` for each sync.
- **Limit.** A log that is deleted after the last sync before a crash is found only by a start. A [deleted table](deleted-pebble-table.md) has its own repair.
- **Tests.** `TestSyncedStateSurvivesTheDeletionOfLogFiles`, `TestSyncStateFailsAfterTheDeletionOfTheManifest`.
