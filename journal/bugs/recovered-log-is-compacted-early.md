# After a restart, the change stream was compacted within its limit

- **Found by** a model that tested [an earlier fix](restart-forgets-retained-bytes.md).
- **Symptom.** After large entries, many small ones and a rolling restart, a reader that was 16 MiB behind got `ErrCompacted` on every
  host, although `ChangeStreamBytes` was 32 MiB.
- **Cause.** The recovered log before the snapshot became one span, and the entries of a span are taken as equal in size. The recovered
  log after the snapshot was not divided either.
- **Fix.** Recovery divides each of the two into at most 16 spans of similar size. Each has its own last index, so a span that a
  received snapshot has replaced is dropped without any later entry.
- **Cost.** At most 512 bytes for each group, until its first compaction.
- **Tests.** `TestRetentionWeighsRecoveredEntriesByTheirSize`. `TestRetentionIgnoresARecoveredLogThatASnapshotHasReplaced` passed before
  the fix too.
