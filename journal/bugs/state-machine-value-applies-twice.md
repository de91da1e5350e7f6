# A state machine that is a value applied entries twice

Found by a model that tested the core. A program passed one struct value to `OnUnknownGroup` and `StartGroup`. After a restart the
host had applied 711 commands of 500, and was ready. `Stop` and `StartGroup` did the same without a final snapshot.

## Cause

Only a pointer had an identity. The host took two copies of one value for two state machines, stopped the first, and replayed the
log into the state that they share.

## Fix

A value's identity is its types, its scalars, and weak pointers to the memory that it refers to. `==` would not do: it panics for
a map, a slice or a function, and would keep a deleted group's state in memory. A function counts by its closure, since `reflect`
gives only its code. `weak.Make` ends the process for read-only memory, such as a `reflect.Type`, so `runtime.AddCleanup`, which
only panics, is asked first.

**Cost.** An equal value is now refused wherever the same pointer is, [unless `OnDeleted` has run](handle-value-never-returns.md).
A value that refers to no memory, such as `struct{}`, may run again after any deletion.

**Test.** `TestTakeoverWithAnEqualStateMachineValueAppliesNothingTwice` and `TestUsedStateMachineValueIsRefusedWithoutASnapshot`.

## Rejected

Saving the initial state and restoring it before a replay would need no refusal. But it adds calls of `Snapshot` and `Restore`
that no program expects, and one kept snapshot for each group that ever ran.

Replacing the reflection and the cleanups with `==` was reviewed again, on paper, and gives no equal protection. It needs a strong reference,
so each replica that moves away would leak its whole state. Dropping the reference at the deletion would let a used state machine apply the
log twice when the group returns. A value with a map, a slice or a function would have no identity at all.
