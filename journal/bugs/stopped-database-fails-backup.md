# A stopped database group fails the backup

This is a safe refusal, which the manual states. If a group with a `PersistentStateMachine` is stopped on all hosts without a snapshot, `Backup`
fails and names the group.

## Cause

The state is only in the database, which the host can read only through a running state machine. `Group.Stop` waits half an election
timeout for a snapshot, and `Host.Close` takes none.

## Attempts

| Option | Result |
|---|---|
| Let `Stop` wait for the snapshot | Tried, and the test passed. Dropped: `Stop` would last as long as writing the whole database, against its documented half election timeout, and a group that is not started after a restart would still fail |
| Read the stopped state machine | Rejected on paper. The program may have closed its database after `Stop` |
| Start the group through `OnUnknownGroup` | Rejected on paper. It overrides the program's decision to stop it |
| Leave the group out | Rejected on paper. The backup would look complete |

A fix needs a way for the program to lend a database without starting its group.

**Test.** `TestBackupRefusesAStoppedDatabaseUntilItsGroupRuns`.
