# A timer never fires

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** With ticks of 4 s and one restart a second, no tick was proposed. The scheduler's lease clock had the same mistake, so no worker
  expired. Nor did a timer fire once `Restore` had decoded into a new table, while the status was healthy.

## Restarts: fixed

- **Cause:** A new or restored table, and a replayed tick, began the interval again. No host ran long enough to see a whole one.
- **Fix:** `internal/tick`, for both. A leader whose state machine is younger than one interval records in the log how much of the interval has elapsed, at
  doubling delays from 250 ms. Replicas take the highest value that they apply or replay. It is a lower bound, so no timer fires early. An older leader
  sees each interval whole, and records nothing. The record changes no timer: 0.5.0's `ApplyTick` ignores it, and the scheduler
  sends it only after the finalization.
- **Rejected:** The wall clock, which can jump and shorten a lease. A replica's own measurement in the snapshot, which differs between replicas and so breaks the hash.
- **Cost:** After a start, up to three entries for each group with a tick of 1.25 s that the host leads at once, and 14 with a tick of an hour.
- **Test:** `TestTimerFiresWhileHostsRestartInTurn`, `TestRestartsDoNotFireATimerEarly` and `TestWorkerExpiresWhileHostsRestartInTurn`.

## Restarts from snapshots: fixed in the scheduler, open in `timer`

- **Found by** a model that tested the fix above. With a snapshot on each host before each restart of all, the lease clock was still 0 after eight ticks' time.
- **Cause:** The progress was only in the log, and a snapshot, or a database that is not replayed, covers its records. After a restart of all replicas, none knows it.
- **Fix:** The highest recorded progress is a function of the log, so the scheduler keeps it in its state, and in the header of snapshot version 3.
- **Open:** 0.5.0's `UnmarshalBinary` refuses any further byte, and a table knows nothing of the finalization. A replica of 0.5.0 also ignores the records, so
  the hashes of the two releases would differ.
- **Tests:** `TestWorkerExpiresWhileAllHostsRestartFromSnapshots`. `TestTimerFiresWhileAllHostsRestartFromSnapshots` is expected to fail, and passes without its snapshots.

## A replaced table: fixed

- **Cause:** `NewJob` bound one table, and kept ticking that one after the state machine had replaced it. Nothing linked the new table to the job.
- **Fix:** The job proposes a probe with a random token at the start of its term, and continues with the table whose `ApplyTick` gets it. It does so only if the process has decoded into
  a table without a job since `NewJob`, so a program that reuses its table proposes none. If several replicas of one process have applied the probe, it is repeated until only the leader has.
- **Rejected on paper:** A probe in every program, which costs each idle group an entry for each election. Refusing `UnmarshalBinary` on a table without a job, which breaks
  programs that decode a backup, or create the job in each term. A job that takes a function helps only those who already know the mistake.
- **Cost:** One entry for each term in such a process, which 0.5.0 ignores, and two variables of the package.
- **Tests:** `TestTimerFiresAfterRestoreHasReplacedItsTable`, `TestJobFindsTheReplacedTableOfItsOwnReplica`, `TestJobProposesNoProbeIfRestoreReusesItsTable`.
