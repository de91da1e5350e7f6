# A requested move adds a removed learner again

Open. Found by a model that tested [the fix for removed learners](bug-removed-learner-was-added-again.md); fd99a5c has it too.
After `groups pin --voters 1,2,4`, `members remove 4` succeeds while host 4 is a learner. The cluster adds it again, and it replaces a voter.
`add-non-voter` is undone too, and so is the removal of a learner that `decommission` has added.

**Cause.** `listGroupsToPin` skips pinned groups, so the record keeps its `Target`, and the move is planned again.
A decommission moves pinned groups by design.

**Attempts.** None. The handler could pin a group with a `Target` again, or refuse the change. The last change to this code
[cost groups a voter](bug-removal-of-a-learner-left-two-voters.md), and no time was left to test another on real hosts.

**Test.** `TestCanceledPromotionOfARequestedMoveIsNotRepeated`, which is expected to fail.
