# A diverged replica dropped a log that its group needed

Found by a model that tested the fixes. Two of three hosts committed 100 MiB, one of them diverged. When the other failed, the
third could not catch up.

## Cause

The fix for halted replicas' logs replaced that log by the leader's snapshot, but a diverged replica supplies no snapshot.

## Fix

A diverged replica asks for a snapshot only when disk space is scarce.

**Cost.** Its log grows until then. From then on [the stall remains possible](diverged-replica-withholds-received-snapshot.md).

**Test.** `TestDivergedReplicaKeepsItsLogWhileItHasSpace`.
