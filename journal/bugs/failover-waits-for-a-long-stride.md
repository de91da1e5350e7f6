# A failover comes up to 0.2 s late

- **Found by:** a model that traced [a flaky test](../flaky-tests.md).
- **Symptom:** A call left a silent host after up to 0.5 s instead of 0.3 s.
- **Cause:** The monitor checks less often once ET/4 has passed without a success. It counted that time from the previous success. So if a late reply or an
  attempt on another host kept it running, its stride was long before the next call's failover was due.
- **Fix:** The first attempt of a call restarts that count, if its connection owes no reply.
- **Cost:** Up to six more checks for such a call.
- **Test:** `TestFailoverIsPromptWhileAnEarlierAttemptKeepsTheMonitorRunning`.
