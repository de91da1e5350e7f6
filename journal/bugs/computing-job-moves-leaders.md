# One leader job that computed caused hundreds of elections

- **Found by:** a model that tested the choice of leaders on real processes.
- **Symptom:** On five equal one-core hosts, a job that computed for 3 s caused 655 to 995 elections in 50 s. Two thirds of its runs were cancelled.
- **Cause:** Only entries counted as a host's own work. The job's CPU time delayed the loop, so each host that ran it was slow.
- **Fix:** A host measures its process's CPU time. [A wait for its own goroutines](../settling-leadership.md) is not judged for 10 s while a
  job runs, nor if it has followed the groups of a slow peer.
- **Cost:** Two reads of a clock in each tick. A host with jobs whose process is saturated by something else hands over after 10 s, not 1 s.
- **Remains:** A job that saturates its host for over 10 s, and does not begin to compute within 3 s of its start, is cancelled on every host.
  CPU time is measured only on Linux.
- **Tests:** `TestComputingJobMakesNoHostSlow`, `TestRunCountsAsRunningUntilItReturns`, `TestShareIsThatOfAllCoresSinceThePreviousCall`.
