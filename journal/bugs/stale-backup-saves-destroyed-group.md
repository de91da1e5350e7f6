# A stale backup saved a destroyed group instead of its successor

Found by a model that tested the operator's tools. The catalog had no majority, and the host that ran `backup --allow-stale` had missed
a group's destruction and creation. The restore lacked all 50 writes of the serving group.

**Cause.** [The fix for a fenced host](stale-backup-saves-recovered-group.md) preferred the local replica to a serving one of any
other lineage.

**Fix.** It does so only if a recovery relates the two lineages. A creation draws one that is unrelated to its predecessor's.

**Cost.** It [dropped a forgotten group](stale-backup-drops-forgotten-group.md), and was replaced.

**Test.** `TestStaleBackupPrefersAServingGroupToItsDestroyedPredecessor`.
