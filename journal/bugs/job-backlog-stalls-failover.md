# A leader job built an unbounded backlog, which stopped its group after a crash

- **Found by:** a model that tested admission on real processes. 0.5.0 has no limit at all. [Another fix](job-starves-other-calls.md) had widened the case.
- **Symptom:** `Apply` took 5 ms on the followers, a job proposed every 5 ms, and the leader got 300 other calls a second. After 24 s the leader was killed,
  and no call succeeded for 11.4 and 13.2 s. A job alone, at 2.5 times that rate, stopped the group for 14.3 s.
- **Cause:** Fenced calls were exempt from the [limit for a lagging majority](majority-apply-lag.md), and the other calls got half of its rate on top of theirs.
- **Fix:** From 1.5 ET of backlog on, fenced calls wait in their own queue, and get a quarter of the majority's rate. The other calls keep their half, so
  neither kind starves, and the backlog shrinks by a quarter of that rate. Below 1.5 ET a job is not limited, so it gets all that the others leave.
  In both runs the slowest call after the kill now takes 1.4 s.
- **Rejected by reasoning:** A smaller share for the other calls would not bound a job that alone is too fast. Refusing fenced calls would fail jobs that
  return their errors. With half of the rate for each kind, the backlog of the onset would never shrink.
- **Cost:** A job that outruns its majority is slowed to that rate. A blocking call then waits for about one housekeeping interval. Asynchronous calls beyond
  that rate queue until they get `ErrOverloaded`, and the group's other jobs share that queue, as they do behind a slow leader. A leadership has 8 more bytes,
  and each dispatch makes one more comparison.
- **Tests:** `TestJobDoesNotOutrunTheStateMachinesOfItsMajority` and `TestAsynchronousCallsOfAJobThatWaitsForItsMajorityKeepTheirOrder`.

## What remains

A second model tested the fix on real processes, and found two bugs. Both are open, with tests that are expected to fail.

**Timers wait behind the job, which the fix has caused.** Beside 250 asynchronous fenced calls a second and followers that apply 185, leases of 2 s lasted up to 16.7 s,
against 2.3 s before. After the followers' `Apply` had been blocked for 8 s, they lasted 5.5 s, and 539 fenced calls were refused. All fenced calls share one queue, which fills
up to their deadline. Behind a slow leader that gave 7 s before the fix too. The test is `TestJobThatWaitsForItsMajorityDelaysNoOtherJob`.

The fix stays, because the old bug was worse: the same load left the whole group without any commit for over 10 s after a crash, and that time had no bound. A late lease
is safe, and unfenced calls still commit in 1 ms. A queue for each job would break the promised order of fenced calls and of `Barrier`. A shorter queue would refuse the ticks instead.
Neither was built.

**Large batches escape the limit.** Each sample clears `fencedCount`, so one batch of any size passes every 0.4 ET. With batches of 0.8 ET of work, no call succeeded for 18.6 s after a kill,
against over 19.9 s before the fix. Batches of 0.35 ET do it beside a flood. Carrying the excess into later samples would bound that, but would hold the timers' ticks for longer, and was not built.
The test is `TestJobWithLargeBatchesDoesNotOutrunItsMajority`.
