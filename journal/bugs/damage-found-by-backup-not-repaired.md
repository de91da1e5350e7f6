# Damage that a backup found was never repaired

Found by a model that tested the storage. The snapshot file of an idle sole voter was truncated. Every backup failed,
`Group.Snapshot` returned nil and wrote nothing, and a restart lost the state.

## Cause

Only the loop's own reads reported damage. `Group.Snapshot` also accepted a stored snapshot that was known to be damaged.

## Fix

Backups, `ReadEntries` and `ReadStoredEntries` report damage to the loop, which takes a new snapshot. `Group.Snapshot` waits for
that one.

**Cost.** The backup that finds the damage may still fail. The next one succeeds.

**Test.** `TestSnapshotDamageThatABackupFindsIsRepaired`, and the same steps on a real process.
