# `members prune` deleted the successor of a destroyed group

Found by a model that tested the catalog. A group was destroyed and created again. While the old replica stopped, `members prune`
deleted the new log, with acknowledged writes.

## Cause

The admin API checked `Removed` on the old replica, and later deleted by id.

## Fix

`Group.DeleteIfRemoved` has the loop check and delete one run in one step. That also protects a replica that is added again
meanwhile. Package `admin` uses only the public API, which had no way to do that.

That alone was not enough: a loop of destroy, create and prune on real processes still stalled the group. The first guess was
that an empty replica counts as removed while its id is enrolled for the successor. That can happen, so it now keeps its id, but the
loop still failed. The prune had deleted a destroyed log before the host had reported it, so the catalog waited for a group without
any data. A prune now leaves destroyed replicas to the host's agent.

**Cost.** One more public method.

**Test.** `TestPruneKeepsTheSuccessorOfADestroyedGroup`, `TestPruneOfAnEmptyReplicaKeepsItsID` and
`TestPruneDuringADestructionLetsItFinish`.
