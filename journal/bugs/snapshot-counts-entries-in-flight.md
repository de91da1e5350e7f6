# A snapshot counted the entries in flight as covered

- **Found by** a model that tested the storage.
- **Symptom.** One 8 MB entry in each of many groups left all hosts full for good, with an empty state.
- **Cause.** The entry made a snapshot due before it was applied. The snapshot ended before the entry but recorded all appended bytes
  as covered, so no further snapshot became due.
- **Fix.** A saved or received snapshot leaves out the entries in memory that follow its index.
- **Cost.** Such a group takes a second snapshot. Later entries that are only on disk, as during a replay, still count as covered until
  the log grows again or the host restarts.
- **Test.** `TestEntryInFlightDuringASnapshotIsCompactedLater`.
