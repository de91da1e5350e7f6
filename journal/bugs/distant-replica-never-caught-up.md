# A distant replica never counted as caught up under load

Found by a model that checked clients' histories. At 200 proposals a second, a replica with more latency than the majority was never
promoted, transfers to it failed, and as a voter it blocked `CheckSafeToStop` and `RemoveMember` of the others.

## Cause

It had to hold the commit index of the previous tick. The majority had always advanced that before its answer arrived.

## Fix

`isKeepingUp` also accepts a follower that has stored new entries within the last heartbeat interval, and holds a commit index from
0.2 to 0.4 ET ago (up to 0.6 ET on a host that ticks less often). Promotions, the health of voters and transfers to a named host use it.
A bound on the lag alone would count a stalled disk for longer than before. `CheckSafeToStop` still waits until each voter that it counts
has stored and applied everything that was committed at the call.

**Cost.** After a promotion or a removal, commits may have to wait for the distant voter.

**Limits.** A replica that stays further behind still does not count. The automatic choice of a successor keeps the strict test, so
that load is not balanced onto lagging hosts. Only a step-down [falls back](step-down-ignores-distant-voter.md) to a distant voter.

**Tests.** `TestDistantLearnerIsPromotedUnderLoad`, `TestDistantVoterTakesOverUnderLoad` and
`TestDistantVoterAllowsStopAndRemovalUnderLoad`. `TestDistantVoterWithStalledDiskAllowsNoStopOrRemoval` passes before and after.
