# A stale backup omitted a forgotten group whose successor did not serve

Found by a model that tested [the previous fix](stale-backup-drops-forgotten-group.md). A recovered catalog had missed a group, and created it again.
The lost host returned with the only copy. If the successor had been destroyed, `backup --allow-stale` there reported "all groups" without that id.
If the successor had no majority, the backup held the successor.

**Cause.** The list of groups went by the record's state alone. The gatherer preferred its own replica to an unrelated one only if that served.

**Fix.** With `AllowStale`, the list includes each local replica whose id has no existing group, unless the record shows its lineage as destroyed.
If it is unreadable, the backup fails. An unrelated replica with a newer log is treated like a serving one, and its host sends its record too.

**Cost.** A backup on the earlier group's host now also fails if the successor does not serve, and no record is available. The error names the host to use instead.

**Test.** `TestStaleBackupSavesAForgottenGroupWhoseSuccessorDoesNotServe`.

The group was still omitted, or deleted, if the two lineages were [related by chance](lineages-related-by-chance.md).
