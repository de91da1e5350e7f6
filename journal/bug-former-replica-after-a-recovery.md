# A former member keeps its replica after a recovery

Found by a model that tested the operator's tools. The host cannot be added again, or stays unready, until an operator deletes that
replica.

## Cause

A replica is deleted after a move only if it has the record's lineage.

## Fix for a host that takes part

Its `recover` has the report of the promoted replica. It discards its own if that log covers its last position, and has the database.
`TestFormerMemberThatTakesPartInARecoveryRejoins` shows it. The cost is one redundant, outdated copy.

## Why it is open for other hosts

Such a replica may have the only copy of entries that the recovery has lost. Nothing records up to which position the new lineage
continues the old one, and the catalog's record of the recovery is replaced by the next membership. Deleting without that evidence was
rejected. Recording it needs a command of the catalog, and was not tried.

**Test.** `TestFormerMemberRejoinsARecoveredGroup`, which is expected to fail.
`TestFormerMemberRejoinsARecoveredGroupOnceItsReplicaIsDeleted` shows the remedy.
A later `recover` is none: a model that tested the fix saw it keep the replica once the recovered group had served.
