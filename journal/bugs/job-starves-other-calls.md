# A leader job starved the other proposals of its group

- **Found by:** a model that tested the [limit for a lagging majority](majority-apply-lag.md) on real processes. No release has it.
- **Symptom:** A job proposed every millisecond, and `Apply` took 2 ms on the followers. Of 30 other calls a second, 99.6% of the normal and 85% of the
  high-priority ones were refused for as long as the job ran.
- **Cause:** Fenced calls skip `CheckHeadroom`, but their entries counted towards the half of the majority's rate that it admits.
- **Fix:** They no longer count towards that half. The same run refuses nothing.
- **Rejected by reasoning:** Holding fenced calls would bound the backlog. But a waiting job would take each free index before the other calls, which are
  refused instead of held, and it would get timeouts and refusals that it does not get today.
- **Cost:** A job above half of its majority's rate, beside a flood, lets their backlog grow. A job above their full rate always did.
  A second model measured it on real processes: after 24 s of a job at about that rate, beside 300 other calls a second, a kill of the leader stopped the group
  for 11.4 and 13.2 s. Before this fix that took 2 s, and before the limit over 20 s. That is open.
- **What remains:** The headroom for one follower that catches up still counts fenced entries. It ends after 2 ET without progress.
- **Test:** `TestJobThatOutrunsItsMajorityStarvesNoOtherCalls`.
