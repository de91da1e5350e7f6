# A requested move adds a removed learner again

Found by a model that tested [the fix for removed learners](removed-learner-was-added-again.md); fd99a5c has it too.
After `groups pin --voters 1,2,4`, `members remove 4` succeeds while host 4 is a learner. The cluster adds it again, and it replaces a voter.
`add-non-voter` is undone too, and so is the removal of a learner that `decommission` has added.

**Cause.** `listGroupsToPin` skips pinned groups, so the record keeps its `Target`, and the move is planned again.
A decommission moves pinned groups by design.

**Fix.** [The change carries its pin](../manual-changes.md), which clears `Target`, and lists the host that a decommission must then avoid.

**Tests.** `TestCanceledPromotionOfARequestedMoveIsNotRepeated`, `TestDecommissionDoesNotAddARemovedLearnerAgain`.
