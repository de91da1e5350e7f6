# After a restore, an idle host rewrote one blob file for ever

- **Found by** a model that tested the databases.
- **Symptom.** After one group was restored, its host wrote 240 to 400 MiB/s without any proposal, also after a restart.
- **Cause.** An excision leaves virtual tables. Pebble scales their references to blob files down, so it counts the excised values as garbage.
  But its rewrite keeps every value of the backing table, so the garbage never shrinks, and it starts again.
- **Fix.** A rewrite that frees nothing suspends the rewrites. The garbage collector then compacts each virtual table that refers to a blob
  file, and resumes them. Pebble has no call that rewrites a table of the last level, so the collector first writes a `RangeKeyDelete` over
  it, which changes no read since the database has no range keys. The trigger is the observed result, so this also repairs a database of 0.5.0.
- **Rejected on paper.** `RewriteMinimumAge` only slows the loop. Compacting the neighbours after every excision would also run during the
  rebuild of an empty host, where a small table of labels spans many large ingested ones.
- **Cost.** One rewrite in vain, of up to about 32 MiB, and then a flush and a compaction for each such table, at most one a second.
- **Tests.** `TestRestoreFreesTheOldValuesAndThenWritesNothing`, `TestDatabaseWithVirtualTablesOfAnEarlierReleaseOpensWholeAndBecomesIdle`.
