# A restore that does not fit blocks the snapshots of other groups

Found on real processes by a model that tested the storage. A host could not restore 420 MiB, and refused another group's snapshot of 1 MiB
with 175 MiB free. That group stopped when a second host failed.

**Cause.** Since aaae446 the host charged a restore that had failed with `ENOSPC` at twice its size, for as long as it was retried.

**Fix.** The charge ends with the first failure. `TestFailedRestoreBlocksNoSnapshotOfAnotherGroup` shows it. In the original case the group
now commits 432 of 432 proposals.

**Cost.** A retry can compete with other restores for space.

**Still open.** No fix was tried for either.

- A `Restore` that hangs keeps its charge (`TestHungRestoreBlocksNoSnapshotOfAnotherGroup`). A timeout would also drop the charge of a slow one.
- Each retry fills the volume again (`TestRetriesOfARestoreDoNotRefillTheVolume`). In one run, 13% of the other groups' proposals failed.
