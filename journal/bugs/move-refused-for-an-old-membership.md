# A lagging replica refused a valid `MoveMember` for good

Found by a model that tested membership changes. The error also advised removing a voter.

**Cause.** The check that both hosts vote used the local membership, however old that was.

**Fix.** Like the leader's refusals, it counts only if the membership is the same after a read barrier.

**Cost.** Without a majority the call ends after the barrier's timeout, with a retryable error that quotes the refusal.

**Test.** `TestMoveMemberOnALaggingReplicaIsNotRefusedForItsOldMembership`.
