# A host with an old `AppVersion` became a voter, and then halted

Found by a model that tested membership changes. It removed a replica that kept running, required a higher version, and added the replica again.

**Cause.** A replica counts as caught up once it has applied what was committed at its first contact with a leader. That target is set once for each run, so
the returning replica reported itself ready with its whole backlog unapplied.

**Fix.** A learner is replaying until it has applied everything before its latest membership. Resetting the target at a removal would miss a replica that never learned of its removal.

**Cost.** A promotion waits for the learner's `Apply`, as that of a new replica did already.

**Test.** `TestReplicaThatIsAddedAgainVotesOnlyAfterItHasAppliedItsBacklog`.
