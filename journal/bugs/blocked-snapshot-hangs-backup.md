# One blocked Snapshot hung a backup

Found by a model that looked for siblings of [the failing disk](backup-from-failing-disk.md). The backup waited for its timeout,
although two replicas worked.

**Cause.** The gatherer waited for one source, and no timeout can tell a blocked `Snapshot` from a large one.

**Fix.** After 10 election timeouts without a byte, it also asks another replica that serves, and then a further one after twice that
time. The first that delivers is copied, and no request is given up before then.

**Cost.** A snapshot that takes that long is stored by more than one replica.

**Test.** `TestBackupAvoidsAReplicaWhoseSnapshotBlocks`.
