# A rollback without a reachable witness loses a committed entry (outside the fault model)

Known from [log-conflicts.md](../log-conflicts.md), and reproduced by a model that tested the known limits.

**Symptom.** Hosts 1 and 3 commit while host 2 is down. Host 1 stops, and the volume of host 3 is rolled back, or its files are overwritten in place
with their times. Hosts 2 and 3 then serve without the entry.

**Why no fix exists.** Two runs: (a) hosts 1 and 3 crash at the time of the image; (b) this one. Hosts 2 and 3 have the same bytes, and receive the
same packets. In (a) a majority must resume within 5 seconds, and in (b) it must wait for host 1. After an in-place restore only the inodes' change
times differ, as they do after a `chown` or `chmod`, which must not cost a vote. An experiment confirmed that: `cp -a backup/. data/`
and a `chown -R` to the same owner both kept every inode number, birth time and modification time, and moved every change time, also
the directory's.

**Failed attempt.** A starting host was made to wait for every member, without a timeout. The test passed, but two of three voters no longer
served after a restart while the third was down, which P4 requires.

**What can be told apart** is fixed: [the two histories do not both serve once their hosts meet](silent-log-conflict.md).

**Tests.** `TestRollbackHaltsOneSideAndDeletesNothingWhenItsWitnessReturns`, `TestRollbackToAnEnrolledReplicaHaltsOneSideAndDeletesNothing`. A witness
that had not stored the entry's commit sees no conflict, and truncates the entry like any other.
