# `members prune` deleted the successor of a destroyed group

Found by a model that tested the catalog. A group was destroyed and created again. While the old replica stopped, `members prune`
deleted the new log, with acknowledged writes.

## Cause

The admin API checked `Removed` on the old replica, and later deleted by id.

## Fix

`Group.DeleteIfRemoved` has the loop check and delete one run in one step. That also protects a replica that is added again
meanwhile. Package `admin` uses only the public API, which had no way to do that.

That alone was not enough: a loop of destroy, create and prune on real processes still lost the group in its 48th round. An empty
replica counts as removed while its id is already enrolled for the successor, and the deletion drew a new id. It now keeps its id.

**Cost.** One more public method.

**Test.** `TestPruneKeepsTheSuccessorOfADestroyedGroup` and `TestPruneOfAnEmptyReplicaKeepsItsID`.
