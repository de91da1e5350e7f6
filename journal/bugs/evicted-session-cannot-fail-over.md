# A call in an evicted session cannot leave a stalled host (a safe refusal)

- **Found by:** the model that gave the scheduler's commands sessions.
- **Symptom:** The first attempt gets no reply, the second meets the eviction, and the call ends as `Unknown`.
- **Cause:** Take two runs. In one, the session is evicted and then the first attempt is lost. In the other, that attempt is applied, its
  reply is lost, and then the session is evicted. The client sees the same replies, and the session tables are equal. Sending the
  command in a new session is right in the first run and applies it twice in the second, which `TestRetryAfterAnEvictionIsUnknown` forbids.
- **Failed attempt:** Starting such a call again in a new session passed the test below, and applied a command twice in that other test.
  Doing so only in the scheduler's client would let one call revive a worker that has expired between its two applications.
- **Not done:** Confirming the session before each call doubles its commits, and the eviction can still follow that. Keeping the highest
  sequence number of evicted sessions changes the replicated state and its snapshots, and needs a bound of its own.
- **Test:** `TestCallInAnEvictedSessionIsUnknownBesideAStalledHost` asserts the outcome, and that the command is not applied.
