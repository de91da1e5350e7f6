# A used state machine was accepted on an empty log

Found by a model that reviewed the code. `Stop`, `StartGroup`, `DeleteGroup` and `StartGroup` with one state machine replayed the
new log into the old state.

## Cause

The host remembered a state machine only if its last run had applied an entry. A run that ended before its `Restore`, or whose
`Restore` failed halfway, erased that memory.

## Fix

A run inherits the fact from the previous one, and any run that had committed entries counts as a use. If the loop has deleted the
snapshot that a used state machine needs, the run ends at once.

**Cost.** None.

**Test.** `TestUsedStateMachineIsRefusedAfterAShortRunAndADeletion` and
`TestUsedStateMachineIsRefusedAfterARunThatAppliedNothing`.
