# A finish without an attempt still ended a later assignment

- **Found by:** a model that tested earlier testers' suspects. [The first fix](finish-without-an-attempt.md) had left it as a limit.
- **Symptom:** A worker lost its lease and got the task again. `FinishTask` for the first run, from a client that had not read the
  task, ended the second.
- **Cause:** Only the client knew that there had been two assignments, and only if it had read them.
- **Fix:** From `EnableProtocol7Rules` on, a task stores the workers that have had it. A finish without an attempt is refused if its
  worker is among them, whichever release sent it. Beyond 512 bytes of IDs, every worker counts as one.
- **Cost:** Those IDs, for a task that was reassigned, until it ends. A client of release 0.4.0 cannot finish a task that its worker
  gets a second time.
- **Test:** `TestFinishWithoutAnAttemptEndsOnlyAWorkersFirstAssignment`.
- **Not built:** Refusing every finish without an attempt breaks programs that follow the Godoc of 0.5.0. One flag for "was
  reassigned" would also refuse the worker that takes over from a dead one, which is the common case.
- **What remains:** Such a finish can end the first assignment of a later task with the same ID, after the first task was collected
  or the group has lost it. The state then has no trace of the first task, and the command equals a valid one.
  `TestFinishWithoutAnAttemptEndsNoLaterTaskWithTheSameID` is expected to fail.
