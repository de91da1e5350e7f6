# A timer never fires

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** With ticks of 4 s and one restart a second, no tick was proposed. The scheduler's lease clock had the same mistake, so no worker
  expired. Nor did a timer fire once `Restore` had decoded into a new table, while the status was healthy.

## Restarts: fixed

- **Cause:** A new or restored table, and a replayed tick, began the interval again. No host ran long enough to see a whole one.
- **Fix:** `internal/tick`, for both. A leader whose state machine is younger than one interval records in the log how much of the interval has elapsed, at
  doubling delays from 250 ms. Replicas take the highest value that they apply or replay. It is a lower bound, so no timer fires early. An older leader
  sees each interval whole, and records nothing. The record changes no replicated state: 0.5.0's `ApplyTick` ignores it, and the scheduler
  sends it only after the finalization.
- **Rejected:** The wall clock, which can jump and shorten a lease. The progress in the snapshot, which differs between replicas and so breaks the hash.
- **Cost:** After a start, up to three entries for each group with a tick of 1.25 s that the host leads at once, and 14 with a tick of an hour.
  A snapshot, or a database that is not replayed, forgets the records that it covers. That replica learns the progress from the next record.
- **Test:** `TestTimerFiresWhileHostsRestartInTurn`, `TestRestartsDoNotFireATimerEarly` and `TestWorkerExpiresWhileHostsRestartInTurn`.

## A replaced table: open

- **Cause:** `NewJob` binds one table, and keeps ticking that one after the state machine has replaced it. Nothing links the new table to the job.
- **Rejected on paper:** A probe entry at each term's start, whose `ApplyTick` hands its table to the job through a global map. It costs every idle group an
  entry for each election, and picks another replica's table if a process has several. Refusing `UnmarshalBinary` on a table without a job would break
  programs that decode a backup. A job that takes a function helps only those who already know the mistake. The manual and the Godoc now state the rule.
- **Test:** `TestTimerFiresAfterRestoreHasReplacedItsTable` is expected to fail. It passes with a `Restore` that reuses its table.
