# Slow watchers keep a fast one from getting its state

- **Found by:** a model that tested watches.
- **Symptom:** With 8 MiB behind `ListState`, 100 slow watchers delayed a fast one for over 28 s.
- **Cause:** Each watcher holds its own copy of the state, which is charged in full until its last key is read. `reserveState` refuses
  further states once those exceed `MaxEventBytes`, and a watcher that keeps reading is never ended.
- **Fix:** The listings of a replica share their equal entries, which are charged once (`stateTable`). A further watcher costs 8 bytes a key, and
  the keys that have changed since. An entry is released when its last reader has passed it.
- **Result:** On `examples/push`, beside 100 HTTP watchers that read 8 MiB at 160 KiB/s, a fast one was synced in 0.04 s in 3 of 3 tries. With 0.5.0 none was in 8 s.
- **Rejected:** Reusing a whole listing gives a state from before the watch began, which is not linearizable. Ending the slowest watcher keeps
  that one from ever being synced.
- **Cost:** An allocation, a map operation and a comparison for each listed key. Only the allocation delays `Apply`.
- **Limit:** Unread states that differ, as those of different groups, still make new watches wait once they fill `MaxEventBytes`.
- **Tests:** `TestSlowWatchersDoNotDelayTheStateOfAFastOne`, `TestListingsShareOnlyTheirEqualEntries`.
