# A learner whose host had never run blocked a repair

Found by a model that tested the catalog. After `members add --no-wait` of a host that never started, a dead voter of the managed
group was never replaced.

**Cause.** The planner gave a host without a record the zero availability, which is "live", and counted the learner as a future voter.

**Fix.** Such a learner is canceled like a silent one, if its group needs moves.

**Cost.** A new member of a managed group must have registered before it is added.

**Test.** `TestLearnerWhoseHostHasNeverRunDoesNotBlockARepair`.
