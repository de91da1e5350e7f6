# A leader job starved the other proposals of its group

- **Found by:** a model that tested the [limit for a lagging majority](majority-apply-lag.md) on real processes. No release has it.
- **Symptom:** A job proposed every millisecond, and `Apply` took 2 ms on the followers. Of 30 other calls a second, 99.6% of the normal and 85% of the
  high-priority ones were refused for as long as the job ran.
- **Cause:** Fenced calls skip `CheckHeadroom`, but their entries counted towards the half of the majority's rate that it admits.
- **Fix:** They no longer count towards that half. The same run refuses nothing.
- **Rejected by reasoning:** Holding fenced calls under the same limit would bound the backlog. But a waiting job would take each free index before the other
  calls, which are refused instead of held.
- **Cost:** A job above half of its majority's rate, beside a flood, let their backlog grow, until fenced calls got [a limit of their own](job-backlog-stalls-failover.md).
- **What remains:** The headroom for one follower that catches up still counts fenced entries. It ends after 2 ET without progress.
- **Test:** `TestJobThatOutrunsItsMajorityStarvesNoOtherCalls`.
