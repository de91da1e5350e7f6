# The retention counted truncated entries

- **Found by** a model that read the retention, and confirmed by the test.
- **Symptom.** A deposed leader lost an uncommitted entry of 4 MiB. With a retention of 1 MiB, it then compacted an entry 600 KiB before the end.
- **Cause.** A truncation did not lower the count of appended bytes, and marks could name entries that were overwritten later.
- **Fix.** A truncation subtracts the entries that it drops from memory, and no mark names an uncommitted entry in memory.
- **Cost.** Those entries no longer count toward the next snapshot either.
- **Test.** `TestRetentionDoesNotCountTruncatedEntries`.
- **Entries that are only on disk** have no known sizes in the loop. Estimating them could lower the count below
  that of the last snapshot. So [each mark has a term](../compaction-index.md), which shows that its span was overwritten
  (`TestRetentionDoesNotCountEntriesThatAreTruncatedAfterARestart`).
