# A host with an old `AppVersion` still became a voter, in two ways

Found by a model that tested [the first fix](learner-votes-before-its-backlog.md).

**Causes.** `RequireAppVersion` checked the published view, so its entry could follow the membership of an overlapping `AddMember`. And the first fix is
in the learner, which in a rolling upgrade may run 0.5.0.

**Fix.** The leader checks the members' versions again when it appends the requirement. Until protocol version 7 is finalized, it also promotes a learner only once
a heartbeat response shows that it has applied everything before the membership.

**Cost.** Until the finalization, a promotion may wait for one more heartbeat. Afterwards every learner makes that check itself, in each response to an append.
A fenced session entry is decoded once more, and other proposals pay one comparison.

**Tests.** `TestRequirementIsCheckedAgainstTheMembershipAtItsAppend`, `TestLearnerOfVersion6IsPromotedOnlyAfterItHasAppliedItsBacklog`.
