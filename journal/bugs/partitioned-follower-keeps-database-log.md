# A follower of an idle database group keeps its log after a partition

- **Found by** a model that tested [the fix for a restarted follower](restarted-follower-keeps-database-log.md), in 3 of 3 runs.
- **Symptom.** One of five voters was cut off while another caught up. 20 s after the partition, only that voter still had the log. By the code, the
  next entry or scarce space releases it.
- **Cause.** `maintainDatabase` announces only changes of the replicated index, and the partition lost that notice. `requestRetentionNotice` asks only
  if the follower has no index.
- **Fix.** The request is repeated after all, [every 10 ET](../compaction-index.md). A replica whose compaction waits is not idle in any case.
- **First objection.** Repeating the request would keep idle groups sending messages for as long as a member is down. Asking after
  each reconnection avoids that, but the bug was found too late to test it.
- **Test.** `TestReconnectedFollowerOfAnIdleDatabaseGroupReleasesItsLog`.
