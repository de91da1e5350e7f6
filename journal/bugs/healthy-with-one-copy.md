# `status --wait healthy` returned while writes had one copy

Found by a model that listed what the recovery commands can lose.

**Symptom.** After `recover`, the emptied hosts return as learners. As soon as they answered, every host was healthy, although each group
still had one voter, and a write was lost with that disk.

**Cause.** A learner is only an information, because every move has one.

**Fix.** A group with one voter and a learner that will be a second voter has the warning `recovering`. A learner that replaces the voter
is the move of a group with one copy, and is not reported.

**Cost.** A group that grows from one voter is unhealthy until its first promotion.

**Test.** `TestSoleVoterIsUnhealthyUntilItsLearnerVotes`.
