# A slow leader of the only or the hottest group never handed over

- **Found by:** a model that tested the choice of leaders on real processes.
- **Symptom:** The leader's host lost a third of its time in pauses. It still led 20 s later, at a p99 of 39 to 55 ms, and reported nothing.
- **Cause:** A host with over twice the median peer's load was exempt from the test of its wait, on the guess that the wait would follow the group.
- **Fix:** The exemption is deleted. The [first handover is the trial](../settling-leadership.md), and only a successor that gets the wait with the
  group keeps it.
- **Cost:** A group that is too hot for any host moves once, with the other groups of its first host.
- **Tests:** `TestSlowLeaderOfTheOnlyGroupHandsOver`, `TestHostKeepsAHotGroupOnlyIfItsWaitCameWithIt`.
