# An earlier, unrelated reset makes a committed call lose its value (open)

- **Found by** a model that tested [the fix for a reset handshake](value-lost-after-a-reset-handshake.md), in 9 of 21 rounds.
- **Symptom.** With all connections also reset 5 s earlier, calls ended with `ErrValueUnavailable` within 0.3 s of a reset, although a healthy host had
  their values. Their outcome was right.
- **Cause.** `isReconnecting` allows one failure. Only a successful reply clears `failureCount`, and a follower that is not in use sends none.
- **Considered, not implemented.** Clearing the count after some time also changes the dial backoff and the health of hosts that are down, which
  protect a cluster from its many clients. A separate count of recent failures needs a new threshold, and makes the blocked calls wait for
  the full backoff of a stopped host. No time was left to test either under load.
- **Test.** `TestCallThatBlocksOthersGetsItsValueAfterTwoUnrelatedResets`, expected to fail.
