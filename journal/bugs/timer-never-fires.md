# A timer never fires

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** With ticks of 4 s and one restart a second, no tick was proposed. Nor did a timer fire once `Restore` had decoded into a new
  table, while the status was healthy.
- **Cause:** A new or restored table, and a replayed tick, set `tickAppliedAt` to the present, so each restart begins the interval again.
  `NewJob` binds one table, and keeps ticking that one after the state machine has replaced it.
- **Fix:** None yet, and none was tried. A replay should not restart the interval, and the job should get the current table from a function.
- **Test:** `TestTimerFiresWhileHostsRestartInTurn` and `TestTimerFiresAfterRestoreHasReplacedItsTable` are expected to fail. They pass with
  a restart every 3 s, and with a `Restore` that reuses its table.
