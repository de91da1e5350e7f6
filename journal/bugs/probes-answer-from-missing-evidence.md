# The probes said ready or safe without evidence

Found by a model that tested the operator's tools. `/safe-to-stop` answered 200 before the stored groups had started, and from a
check that began before a needed voter exited. `/ready` answered 200 on a host that had been added again, and whose replica was
still removed.

## Cause

The checks covered only running members. Concurrent requests shared one check, however old.

## Fix

A stored group that the program has neither started nor stopped fails `CheckSafeToStop`. A request that has joined a successful
check waits for another. `WaitReady` waits for a removed replica if the catalog has a later membership with its host.

**Cost.** A probe can take two checks. A host that stores a group which lists it, and never starts it, is not safe to stop; it was
never ready either.

**Test.** `TestHostIsNotSafeToStopBeforeItsStoredGroupsRun`, `TestSafeToStopProbeUsesNoCheckThatBeganBeforeItsRequest` and
`TestHostThatWasAddedAgainIsNotReadyWithItsRemovedReplica`.
