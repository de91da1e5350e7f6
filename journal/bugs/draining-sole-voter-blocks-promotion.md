# A draining sole voter never promoted a learner

Found by a model that tested the core. `Drain` waited for a successor, and the learner that was added for that never got a vote.

## Cause

A change of voters needs a healthy quorum of the new voters, and a draining host is not healthy.

## Fix

A leader with a working disk and state machine counts itself if the current voters have no healthy quorum. `CheckSafeToStop` then
fails on its host anyway, and does not use this rule.

**Cost.** None known.

**Test.** `TestDrainingSoleVoterPromotesALearner`.

A draining follower needed [another fix](draining-follower-blocks-removal.md).
