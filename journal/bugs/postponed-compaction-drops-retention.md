# A postponed compaction made a database group drop its retained log

- **Found by:** a model that tested the core.
- **Symptom:** A member was down while its group wrote 72 MB. After its return, a reader that was 12 MB behind got `ErrCompacted` on the
  other replicas.
- **Cause:** When `retainLogForMembers` stopped waiting, it advanced the compaction's index to the latest snapshot, but not its count of
  bytes or its command index. The next, small span of the retention was charged those 64 MiB, and so displaced the ones before it.
- **Fix:** `extendCompactionToSnapshot` sets all three, for both callers.
- **Cost:** The uncounted log had let such a member catch up beyond the limit. It now needs a snapshot, as in a group without readers.
- **Test:** `TestRetentionOfADatabaseSurvivesAPostponedCompaction`.
