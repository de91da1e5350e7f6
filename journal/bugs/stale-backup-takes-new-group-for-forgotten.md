# A stale backup took a new group for a forgotten one

Found by a model that read [the previous fix](stale-backup-omits-forgotten-group.md). A managed group that was created during
`backup --allow-stale` had no `VoterCount` in the backup, so a restore would have pinned it.

**Cause.** The local logs were compared with a list of records that had been read earlier, in which the group was still pending.

**Fix.** The record of each suspected group is read again. The log has existed before that read, so the record covers its creation or restore.

**Cost.** One read of the catalog for each forgotten group.

**Test.** `TestStaleBackupKeepsThePlacementOfAGroupThatIsCreatedMeanwhile`. It depends on a race, so it misses the bug in most runs.
