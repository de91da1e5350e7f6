# One damaged byte of a Pebble table ended every run

Found by a model that tested the storage. The host exited at each read of the block, also after restarts. A failed creation of
Pebble's log ended in a fatal error of the runtime, with status 2.

## Cause

Pebble's default for corruption is fatal, and nothing removed the table. The wrapper of the filesystem watched only the writes and
syncs of a log file.

## Fix

The run that meets damage marks the directory, and exits. `Open` then moves all files into a subdirectory, and copies the groups that
can be read to a new database. The subdirectory's name records the step, so a crash repeats it. The wrapper also watches the creation
of a log file and the sync of its directory.

| Option | Result |
|---|---|
| Return the error, and restore the group in place | Rejected on paper. Every compaction of that table fails, until writes stall |
| Excise the table | Rejected on paper. It needs a newer format of Pebble, and destroys what may be the only copy |
| Start with an empty database | Rejected on paper. A sole voter would lose its undamaged groups |

**Cost.** One exit, and a start that copies the database and needs as much space again. The operator deletes the quarantined files.

**Tests.** `TestDamagedTableEndsOnlyOneRun`, `TestQuarantineKeepsUndamagedGroupsThroughAPowerLossAtEveryStep`,
`TestFailedLogCreationEndsTheProcess`.
