# A step-down did not choose a distant voter under load

It remained after [an earlier fix](distant-replica-never-caught-up.md), whose author, a model, noted it. If the only eligible
successor had more latency than the majority, `StepDown` and `Drain` timed out.

**Cause.** A successor had to hold the commit index of the previous tick.

**Fix.** If no voter is caught up, a step-down chooses one that keeps up. Balancing keeps the strict test.

**Cost.** Proposals wait for the distant voter's election.

**Tests.** `TestStepDownChoosesADistantVoterUnderLoad` and `TestDrainChoosesADistantVoterUnderLoad`.
