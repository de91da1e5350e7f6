# A halted replica refused snapshots

Found by a model that tested the storage. A halted or diverged voter that had missed a compaction never caught up, so the next crash
stopped its group.

## Cause

Only a rebuild let such a replica fetch a snapshot, although storing one needs no state machine.

## Fix

It stores the snapshot, and stays halted. Its state machine and its database are not touched. A replica whose log conflicts with the
leader's still refuses, because that log may be the only copy of committed entries.

**Cost.** The snapshot replaces the entries on which the replica has halted, as on the other replicas.

**Test.** `TestHaltedReplicaStoresASnapshotAndKeepsItsDatabase`.
