# `pebblestore` syncs without a deleted table (open)

- **Found by** the model that fixed [the deleted log](bug-deleted-pebble-log.md), and confirmed by the test.
- **Symptom.** A table is deleted while the database runs. `SyncState` still reports index 4 as durable, and after a restart the group is empty.
  The host may have compacted its log by then, so it needs another replica's snapshot.
- **Cause.** A sync checks only the logs and the manifests.
- **Not tried.** Checking every table makes each sync cost one `Stat` for each table. It would also save no data: unlike a log's, a table's content
  is in no memtable, and ending the process closes its last descriptor. It would only start the repair earlier.
- **Expected to fail.** `TestSyncStateDetectsTheDeletionOfATable`.
