# A deleted group kept its space in `pebblestore`

- **Found by** a model that tested the core, on real processes.
- **Symptom.** All large groups of a full host were destroyed or moved away. Its database stayed at 419 MiB, and the host stayed full until a restart.
- **Cause.** A deletion is a tombstone in the memtable. Pebble flushes that after 32 MiB of further writes, which a full or emptied host does not get.
- **Rejected on paper.** `FlushDelayDeleteRange` also flushes for every `DeleteRange` of a command, even if the flush cannot fit, and a flush alone
  [does not always free the tables](moves-fill-a-database-volume.md). A compaction within `OnDeleted` would take one flush for each group.
- **Fix.** A second after a deletion, a goroutine flushes the log, and compacts each deleted range of 1 MiB or more. On a volume with no free
  space, a database went from 275 MiB to its reserve of 69 within 3 s.
- **Cost.** At most one flush a second while groups are being deleted, and those compactions.
- **Limit.** The flush waits until the free space and the reserve can hold the log. A compaction that fails, or that `Close` precedes, is left to
  Pebble, as is data that an open view still sees. `TestDeletionFreesItsSpaceIfTheLogExceedsTheFreeSpace` is expected to fail.
- **Test.** `TestDeletionFreesItsSpaceWithoutFurtherWrites`.
