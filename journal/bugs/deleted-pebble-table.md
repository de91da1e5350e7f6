# `pebblestore` synced without a deleted table

- **Found by** the model that fixed [the deleted log](deleted-pebble-log.md).
- **Symptom.** `*.sst` was deleted in the databases of three running hosts, which kept committing. After a clean restart, none served the group.
- **Cause.** A sync checked only the logs and the manifests, and the end of the process closed the last descriptor of each table.
- **Rejected on paper.** Only failing the sync saves no data, since the exit closes those descriptors. Hard links would double the size of
  a copy of the directory, and leak after a rollback to an earlier release.
- **Fix.** The database holds a descriptor of each table until Pebble removes it, and copies a missing table back from it. It checks at each sync,
  in `Close`, when Pebble opens or finishes a table, and once a second. Pebble's removal first takes the table out of the set, under the table's
  lock, so a compaction cannot look like a deletion. In the original case, all hosts now keep all 2,000 keys.
- **First attempt.** It had no timer. Real hosts with few writes made no checkpoint, so their tables stayed missing.
- **Cost.** One more descriptor for each table, up to an eighth of the limit; one goroutine; a listing of the directory each second and after
  each change of it; one `Stat` for each sync.
- **Limit,** since removed by [second links](kill-after-a-deleted-pebble-table.md). A kill within a second of the deletion is like a deletion on a stopped host. If a table has no descriptor, or its copy does not fit,
  the sync fails. In these cases the next start quarantines the database, and the other replicas restore it.
  The start then keeps the other tables (`TestKillDirectlyAfterTheDeletionOfATableKeepsTheOtherTables`), and peers refill the
  database (`TestPeersRefillADatabaseThatHasLostATable`). A shorter interval would only narrow that window.
- **Tests.** `TestSyncStateDetectsTheDeletionOfATable`, and `table_files_test.go`, which also syncs beside compactions.
