# A stale backup on a returned host saved the group that had replaced its own

Found by a model that reviewed the fixes. A recovered catalog had missed a group, and created it again. The lost host returned with the only
copy, and its status said to save that with `backup --allow-stale` and then to delete it. The backup held the new group.

**Cause.** [The fix for a destroyed group](stale-backup-saves-destroyed-group.md) took every unrelated lineage for proof of a destruction.

**Fix.** The gatherer prefers its own replica unless a record lists that lineage as destroyed. The record comes from the catalog, or from the
serving host, which adds its last one to the answer of a probe. Without any record the backup fails, and says why.

| Option | Result |
|---|---|
| Prefer the serving group whenever the catalog does not answer | Rejected on paper. It still drops the only copy, in the test's second variant |
| Compare the terms | A test showed that both kinds of creation take their first term from the clock |

**Cost.** An optional field in a probe's answer. The failure needs a catalog without a majority, and a serving host that runs an earlier
release, or has restarted since and has no copy of the catalog.

**Tests.** `TestStaleBackupOnAReturnedHostSavesItsForgottenGroup` and `TestUnrelatedReplicaIsPreferredOnlyIfARecordShowsNoDestruction`.

**A related suspicion was wrong.** A census compares positions without their lineages, so a `recover` on that host seemed able to replace the new
group. The term from the clock prevents it, as `TestRecoveryOfAForgottenGroupDoesNotReplaceTheRunningOne` shows.
