# A state machine that is a handle could never return to a host

Found by a model that tested the fixes. `OnDeleted` reset the state behind a value with a pointer to the service and a group id.
The host refused that value for ever.

## Cause

The identity of values outlasted a deletion for as long as the memory that they refer to.

## Fix

The host forgets a value once its `OnDeleted` has returned.

**Cost.** A value whose `OnDeleted` does not reset its state is not refused. It breaks the rule that a state machine starts in its
initial state.

**Test.** `TestStateMachineValueRunsAgainAfterOnDeletedHasResetIt`.
