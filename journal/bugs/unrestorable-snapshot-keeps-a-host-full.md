# A snapshot that cannot be restored keeps its host full (open)

- **Found by** the model that fixed [moves that fill a volume](moves-fill-a-database-volume.md), on real processes.
- **Symptom.** A volume of 260 MiB had 2 MiB free until the run ended. In the test, the host still refuses commands after a minute. With a
  `Restore` that succeeds, it does not.
- **Cause.** The host accepts a sole snapshot if its file fits, since the database may be on another volume. After `ENOSPC`, it keeps that file to
  repeat the restore.
- **Rejected on paper.** The replica has acknowledged the snapshot, and its failed restore has emptied the database, so deleting the file would
  lose acknowledged state. Charging a sole restore would refuse snapshots that a database on another volume can take.
- **Expected to fail.** `TestSnapshotThatCannotBeRestoredDoesNotKeepTheHostFull`.
