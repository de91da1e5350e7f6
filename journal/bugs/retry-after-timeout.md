# A retry started after RetryTimeout

- **Found by:** a model that tested the clients.
- **Symptom:** A client that was paused during a backoff started an attempt 10 s after its `RetryTimeout`, and the
  command committed.
- **Cause:** `sendDueRetries` checked the timeout only when the retry budget was empty.
- **Fix:** It checks the timeout first, as every other path that starts an attempt does.
- **Cost:** The attempt that used to start exactly at the timeout is gone.
- **Tests:** `TestNoRetryStartsAfterAPauseBeyondRetryTimeout`.
