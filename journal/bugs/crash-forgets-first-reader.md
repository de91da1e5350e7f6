# A crash forgot the first reader of an idle group

- **Found by:** a model that fixed the retention across restarts.
- **Symptom:** A host crashed seconds after a group's first reader, and then compacted the log within the retention.
- **Cause:** Housekeeping set `HasReaders`, but flushed only replicas with other work. The flag waited for the next write.
- **Fix:** Setting the flag marks the replica for a flush.
- **Cost:** One write for a first reader.
- **Test:** `TestFirstReaderOfAnIdleGroupSurvivesACrash`, which failed in 20 of 20 runs without the fix.
- **Failed attempts:** Four versions of the test waited ten election timeouts before the read, and passed without the fix.

## Before the next housekeeping

Only housekeeping noticed a reader, so a crash before that still forgot it. A reader's first lookup now stores and announces it.
`TestFirstReaderSurvivesACrashBeforeHousekeeping` fails without that.

**A crash before that write is synced.** Making the reader wait for it would block the change stream on a stalled or failed disk, where it
works now. Instead, [a replica that is about to compact asks its group](../compaction-index.md) (`TestFirstReaderSurvivesACrashBeforeTheNextSync`).

**A group's only replica** has nobody to ask. There a reader's first entries wait for the sync, unless the host has found its disk faulty.
That costs a first reader one sync (`TestFirstReaderOfASoleReplicaSurvivesACrashBeforeTheNextSync`,
`TestFirstReaderOfASoleReplicaDoesNotWaitForADiskThatStaysStalled`). Assuming a reader after every crash would keep the log of groups that never had one.
