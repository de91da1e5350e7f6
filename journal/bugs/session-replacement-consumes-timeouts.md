# Each replacement of a session made the next call `Unknown`

- **Found by:** a model that tested the clients.
- **Symptom:** A client had round trips of 150 ms and timeouts of 250 ms. After one pause of the hosts for 0.3 s, all of its later
  calls ended `Unknown`, although they committed. No release had this.
- **Cause:** The call after an `Unknown` one began to unregister the session at once, so the
  [late reply](expiring-calls-stall-a-client.md) no longer helped. That call was then sent with less than a round trip of its
  timeout left, and ended `Unknown` in turn.
- **Fix:** The unregistration waits for as long as the `Unknown` call had waited for its sequence number. Its attempt so gets the caller's
  whole timeout. If that exceeds the latency, the reply resolves the call, and each later call waits less than the one before.
  The wait ends when the attempt fails, or is old enough for its host to count as stalled.
- **Cost:** If no reply comes, the replacement starts up to ET/4 later, or more if recent replies were slow. A call that was sent at once
  causes no wait. In the reproduction, two calls of each caller fail.
- **Tests:** `TestClientRecoversWithATimeoutBelowTwoRoundTrips`, `TestWaitForALateReplyDoesNotDelayAFailover`.
- **Rejected:** Waiting for every outstanding attempt would take 3 ET on a paused host.
