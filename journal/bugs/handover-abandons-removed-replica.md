# A handover left a removed replica's committed calls without an outcome

Found by a model that checked clients' histories. A lagging replica was removed, the leader handed over, and the replica's calls ended as `Unknown`.

**Cause.** Only the leader that has appended a removed host's proposals keeps replicating to it.

**Fix.** A transfer waits until that host has its entries, while it responds and for at most one election timeout after the removal.
Proposals continue meanwhile. A leader with a faulty disk does not wait.

A leader does not know which proposals a host has forwarded in earlier terms. It therefore also keeps replicating to a removed host that
responds and lacks the term's first entry. A removed replica ends a read whose index it has not reached with `ErrRemoved`.

**Cost.** A step-down directly after the removal of a lagging replica takes up to one election timeout longer.

**Tests.** `TestCommittedCallOnARemovedReplicaGetsItsOutcome`, `TestRemovedFollowerGetsTheFirstEntryOfTheTerm` and
`TestRemovalEndsAReadWhoseIndexWillNotArrive`.

**Still open.** After a leader's crash the calls time out (`TestCallOnARemovedReplicaGetsItsOutcomeAfterALeaderCrash`, expected to fail).
From reading, so can they if the removal commits after the leader has sent `TimeoutNow`.
A successor could replicate to recently removed hosts. That was not built, because its messages would clear the removal of a replica that is about to be deleted.
