# One failing disk hung a backup

Found by a model that tested the operator's tools. A backup through a healthy host waited until its timeout of an hour.

**Cause.** A follower whose writes fail still passes a read barrier, so it was chosen as the source. Its snapshot call has no
deadline, and ends only when the snapshot's record is durable.

**Fix.** A replica with a disk fault answers a probe like one that does not serve: its log counts, and a serving replica is
preferred. If the fault begins later, the snapshot call fails once it has lasted four election timeouts, and the backup turns to
another replica.

**Cost.** A backup fails, instead of waiting, if the disks of all its sources fail or stall through all five attempts.

**Test.** `TestBackupAvoidsAReplicaWhoseWritesFail`.
