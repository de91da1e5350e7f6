# A group that an ApplyBatch error had halted could not be backed up

Found by a model that tested the operator's tools. The runbook "Drop the entry" failed, and so did every backup of the cluster.
The same happened after a halt with `ErrAppVersion`.

**Cause.** The backup trusted a halted replica's log only after a panic. Other halts may mean a conflicting log or a wrong state,
but these two say nothing against the log.

**Fix.** A halt in the application of entries carries `apply.EntryError`. The backup treats it and `ErrAppVersion` like a panic.
Conflicts, divergence and the errors of a database's load or sync stay untrusted.

**Cost.** None.

**Tests.** `TestGroupThatAnApplyBatchErrorHasHaltedIsRestoredWithoutTheEntry`, `TestGroupThatRequiresALaterAppVersionIsBackedUp`.
