# A restore that does not fit blocks the snapshots of other groups

Found on real processes by a model that tested the storage. A host could not restore 420 MiB, and refused another group's snapshot of 1 MiB
with 175 MiB free. That group stopped when a second host failed.

**Cause.** Since aaae446 the host charged a restore that had failed with `ENOSPC` at twice its size, for as long as it was retried.

**Fix.** The charge ends with the first failure. `TestFailedRestoreBlocksNoSnapshotOfAnotherGroup` shows it. In the original case the group
now commits 432 of 432 proposals.

**Cost.** A retry can compete with other restores for space.

A `Restore` that hangs had [the same effect](hung-restore-blocks-other-snapshots.md).

**Still open.** Each retry fills the volume again (`TestRetriesOfARestoreDoNotRefillTheVolume`). In one run, 13% of the other groups' proposals failed.
Since `pebblestore` [deletes its flushed logs](restore-beside-unflushed-log.md), its host has space between the retries: in two runs it was full in
2 of 40 samples, against 36 before.

Two fixes were rejected on paper. Waiting for more free space can wait without end, if the database is on another volume or the shortage was
brief. A backoff only makes it rarer, and delays the repair after space is freed.
