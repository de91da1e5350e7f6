# A retry from a callback makes a scheduler client spin

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** `Send` registered a worker before its group existed, and the callback sent the request again. The callback then ran a million
  times a second, and every command to that group failed with `ErrGroupNotFound`, also after its creation.
- **Cause:** `resumeWaiters` gives the failed read's error to the waiters that its own callbacks append, so it never ends or reads again.
- **Fix:** None yet, and none was tried. It should fail only the waiters of that read, and start another for the rest.
- **Test:** `TestRetryFromACallbackReadsTheLeaseClockAgain` is expected to fail, and passes if the retry comes from a timer.
