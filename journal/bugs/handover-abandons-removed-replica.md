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

**After a leader's crash** the calls still timed out, since the successor knows nothing of the removed host. A removed replica that has attempts
without an outcome now sends its members a flagged member query in each round. The leader then replicates to it until it has the term's first entry,
and repeats the notice of its removal. `Status.Removed` is false meanwhile. A leader of 0.5.0 only answers the query.

Letting every successor replicate to recently removed hosts was rejected: its messages would clear the removal of each replica that is about to be
deleted. Only one with an attempt asks, and so for at most four election timeouts. The test is `TestCallOnARemovedReplicaGetsItsOutcomeAfterALeaderCrash`.

**A deleted replica got its data back,** as a model found that tested this fix (4 of 22 rounds). The successor's heartbeats made `OnUnknownGroup` start an empty
replica, and the leader kept the removed follower under the new replica id. It now releases a removed follower whose id changes, since the new replica has no attempts.
The empty replica can still start, as in 0.5.0. The test is `TestRemovedHostWithANewReplicaIDGetsNoEntries`.
