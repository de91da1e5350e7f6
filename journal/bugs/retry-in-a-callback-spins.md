# A retry from a callback makes a scheduler client spin

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** `Send` registered a worker before its group existed, and the callback sent the request again. The callback then ran a million
  times a second, and every command to that group failed with `ErrGroupNotFound`, also after its creation.
- **Cause:** `resumeWaiters` gives the failed read's error to the waiters that its own callbacks append, so it never ends or reads again.
- **Fix:** A read's error ends only the commands that were waiting when it began. The others get another read, so a command that follows the
  group's creation cannot get an earlier refusal either.
- **Cost:** A second read for those that arrive during a read that fails.
- **Test:** `TestRetryFromACallbackReadsTheLeaseClockAgain`.
