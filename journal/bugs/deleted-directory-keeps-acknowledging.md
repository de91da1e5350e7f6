# A host kept acknowledging entries after its directory was deleted

Found by a model that tested the storage. Ten seconds after the deletion of a leader's directory, `CheckSafeToStop` passed on a
follower, and an entry was committed on one disk of three.

## Cause

Writes to a deleted file that is still open succeed. Only the maintenance failed, and that was merely logged.

## Fix

Each second the log looks for its progress marker, the one file that it never creates again. While that fails, so do all writes,
and the host has a disk failure.

**Cost.** One `stat` a second. Entries of the last second still count as stored, which equals a deletion one second later.

**Test.** `TestDeletedDataDirectoryIsADiskFailure` and `TestHostResumesWhenItsDataDirectoryReturns`, and the same steps on three
real processes.
