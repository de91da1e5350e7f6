# The cluster undid the removal of a move's learner

Suspected by a model that tested the system. `members remove` of a move's destination succeeded, and the cluster then made that host a voter.

**Cause.** The admin handler pinned a group only if the removed host was a voter.

**Fix.** Removing a learner, or making it a non-voter, pins the group too, with or without the catalog. The handler does not wait for that
learner's move, which the change ends. Waiting would let the move replace a voter, and the removal would then leave one voter fewer.

**Cost.** The group stays pinned until `groups manage`, as after any other change by hand.

**Test.** `TestCanceledPromotionOfAMoveIsNotRepeated`.
