# A snapshot let an unconfirmed recovery lead

Found by a model that tested the operator's tools. A host that was killed while a snapshot was due led after `recover`, although the
others objected or had later entries. A review showed the same with one `Group.Snapshot`.

## Cause

"Unconfirmed" is the change of term before the recovery's membership, and compaction removed the entry before it. A second promotion of
the same replica also hid the first from the census, which then compared the other hosts with a term from the clock.

## Fix

`Replica.Compact` keeps the entries from the recovery on until the replica has campaigned. The recovered position passes over earlier
recoveries that never led. A flag in the hard state was rejected: directories that an earlier release has recovered would lack it.

**Cost.** One or two entries stay in the log.

**Test.** `TestSnapshotDoesNotConfirmARecovery`. Its first version passed without the fix, because it took the snapshot before the
replica had applied anything.
