# A stale backup on a lost host saved the recovered group

Found by a model that tested the operator's tools. The status told the operator to save the only copy with `backup --allow-stale` and
then to delete it. The backup lacked 50 of its 55 writes.

## Cause

The gatherer preferred its own replica only if that had halted. The fence of a recovery takes the replica's vote first, and only a
voter halts.

## Fix

With `AllowStale`, a member's own replica is also preferred if another lineage serves, or a later one has led.

**Cost.** To save the recovered group instead, omit `--allow-stale` or use another host.

**Test.** `TestStaleBackupOnAFencedHostSavesItsOwnReplica`.
