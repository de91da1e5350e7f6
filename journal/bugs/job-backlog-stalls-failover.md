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
- **What remains, by reading:** Each sample admits at least one call, so batches of over 0.4 ET of work each can still outrun the majority.
- **Tests:** `TestJobDoesNotOutrunTheStateMachinesOfItsMajority` and `TestAsynchronousCallsOfAJobThatWaitsForItsMajorityKeepTheirOrder`.
