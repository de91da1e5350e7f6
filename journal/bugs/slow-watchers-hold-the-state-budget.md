# Slow watchers keep a fast one from getting its state

- **Found by:** a model that tested watches.
- **Symptom:** With 8 MiB behind `ListState`, 100 slow watchers delayed a fast one for over 28 s.
- **Cause:** Each watcher holds its own copy of the state, which is charged in full until its last key is read. `reserveState` refuses
  further states once those exceed `MaxEventBytes`, and a watcher that keeps reading is never ended.
- **Fix:** None yet, and none was tried. Watchers could share a listing, or the slowest could give way.
- **Test:** `TestSlowWatchersDoNotDelayTheStateOfAFastOne` is expected to fail, with a budget and a state of 1 MiB. It passes without the
  slow watchers.
