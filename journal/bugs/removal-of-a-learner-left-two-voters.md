# Removing a learner from all groups left two voters

Found by a model that tested [the fix for removed learners](removed-learner-was-added-again.md), which caused it. It was never released.
`members remove 6 --all-groups` left groups pinned with two voters, although host 6 had been only a learner. If host 6 was down, it timed out.

**Cause.** One local learner made the handler pin every managed group, and wait for the moves of those that it does not run.
Meanwhile the learner replaced a voter in each group, and was then removed.

**Fix.** If the catalog lists the host as a voter of none of the selected managed groups, the handler pins them and waits for no move.
Skipping only the moves to that host was rejected on paper: the learner can be promoted during a wait for any other move too.

**Cost.** A move that has not added its learner yet can still add the host afterwards. The removal of a host that is already a voter of one
selected group waits as before, and can take a voter from the others too. Both follow from the code, and were not reproduced.

**Test.** `TestRemovalOfALearnerFromAllGroupsDoesNotWaitForMovesOnOtherHosts`.

**Superseded.** [The pin is now part of the change](../manual-changes.md), which replaces this mechanism and closes its remaining cases.
