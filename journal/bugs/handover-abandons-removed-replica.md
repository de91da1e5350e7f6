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
The test is `TestRemovedHostWithANewReplicaIDGetsNoEntries`.

**The empty replica still started,** for two reasons. The heartbeats to a removed follower counted as a leader's contact. They now carry a flag, and start no replica without a log.
And the host kept a record that listed it, unless the deleted replica was marked as removed, which waits for the leader's release. A committed membership without the host now
drops that record too. The cost is one comparison for each heartbeat. The test is `TestReplicaThatIsDeletedAfterItsRemovalIsNotStartedAgain`, which needs both changes.

**Open.** A host that deletes its replica before it has heard of the removal cannot be told from a member that has lost its data, and the catalog's record or a heartbeat in flight starts it again.
The original case deletes at a random time. On an overloaded machine, 25 replicas restarted empty in 51 rounds, against 53 in 53 before. In 2 and 3 of those rounds some also got entries,
and the cause of that was not found. `TestReplicaThatIsDeletedBeforeItHearsOfItsRemovalIsNotStartedAgain` is expected to fail.
