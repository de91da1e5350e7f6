# Placement changed the voters of a pending restore

Found by a model that tested the operator's tools. After a voter's short outage every repetition of `restore-group` failed. With the
voters that the error named it succeeded, while the old majority still served.

## Cause

The planner chose other hosts for any pending managed group with an unfit voter, and a resumed restore skipped the check of the old
voters.

## Fix

The planner leaves a restore's voters alone. A resumed restore repeats the check, because the catalog's leader may run an earlier
release.

**Cost.** The restore waits for its voters.

**Test.** `TestPlacementKeepsTheVotersOfAPendingRestore` and `TestRestoreOfAManagedGroupNeverOmitsTheOldMajority`.
