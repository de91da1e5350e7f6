# A busy client committed nothing for 9 s after a restart of its hosts

- **Found by:** a model that tested the clients.
- **Symptom:** Replies were lost for 200 ms, and then all three hosts restarted. A new client committed after 1 s, and one with
  300 callers after 9 s. Half of its applied commands ended `Unknown`, and a few matched `ErrGroupNotFound`.
- **Causes:**
  1. Each such call asks every replica for its value. `ErrValueUnavailable` and `ErrClientEvicted` earned no retry credit, so about ten
     attempts started each second. Those calls held all sequence numbers, so no new command could earn credit either.
  2. While a replica is down, one such call keeps the window from advancing for `RetryTimeout`.
  3. A call that ran out of time had the cause of its last attempt, also if that host had not yet started the group.
- **Fix:**
  1. Both errors earn credit for retries and dials, and the next replica is asked for the value without a backoff.
  2. A session in which a call has had to wait for a value is replaced when it is full. The call stays in it, and can still get its value.
  3. The cause is `ErrTimeout` if the group has served the client, and no lookup has denied it since.
- **Cost:** The replaced session keeps its slots until its eviction. If another of its calls ends `Unknown`, new commands still waited
  for up to `RetryTimeout`, until [a later fix](pinned-session-with-an-unknown-call.md).
- **Tests:** `TestCallsEndSoonAfterAnOutageThatHasSpentTheRetryBudget`, `TestCallThatWaitsForTheValueOfAStoppedReplicaDelaysNoOthers`,
  `TestRestartingHostDoesNotMakeAGroupSeemMissing`.
- **Rejected:** Releasing the sequence number of a committed call would let a later command overwrite the value on the replicas that hold it.
