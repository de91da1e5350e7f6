# A former member keeps its replica after a recovery

Found by a model that tested the operator's tools. The host cannot be added again, or stays unready, until an operator deletes that
replica.

## Cause

A replica is deleted after a move only if it has the record's lineage.

## Fix for a host that takes part

Its `recover` has the report of the promoted replica. It gives up its own if that log covers its last position, and has the database.
`TestFormerMemberThatTakesPartInARecoveryRejoins` shows it. The cost is one redundant, outdated copy.

## Fix for a host that knows of its removal

Such a replica may have the only copy of entries that the recovery has lost, so deleting it needs evidence. The membership now records
[the last entry that the recovery has kept](recovery-deletes-surviving-entries.md). When the recovered group adds the host again, the
removed replica asks the leader, and is deleted if that position covers its log. `TestFormerMemberRejoinsARecoveredGroup` shows it.

A replica with later entries is kept, and its status names the next command. So is one that has missed its removal: it cannot be told from
that of a lost host, which keeps its data.

`TestFormerMemberThatMissedItsRemovalRejoinsARecoveredGroup` is expected to fail.
