# A destruction missed the replicas from before a recovery

Found by a model that investigated suspected defects. Those replicas stayed, and `groups create` with their hosts waited for ever.

## Cause

The catalog records only the last lineage of a destroyed group.

## Fix

A host also deletes a replica whose lineage precedes a destroyed one by recoveries, if its terms are those of an earlier group and it
is unrelated to the current one. Recording every lineage was rejected, because it changes how a command is applied.

**Cost.** None.

**Test.** `TestDestroyDeletesTheReplicasFromBeforeARecovery`.
