# The fleet's Pebble host replayed the scheduler's commands without their terms

- **Found by:** a model that ran [the cell through faults](../cell-third-run.md) on separate machines.
- **Symptom:** After a host's restart, "the load had not ended" on every load machine, although every write had committed. Some workers' watches
  did not deliver the end of a finished task until the worker expired. With the library of 0.5.0 the same run ended in time.
- **Cause:** The harness, not the library. `bench/fleet-host` stores the scheduler's commands in slots and replays them at a start, with their index but
  without their term. Since protocol 7 an attempt derives from the term. So a restarted replica had other attempts than its peers, refused their finishes,
  and emitted no event for them.
- **Fix:** A slot holds the term too.
- **Test:** `TestReplicaKeepsItsAttemptsAcrossARestart`, which gets the attempt 3 instead of 895,594 without the fix. On one machine, with nine hosts,
  Pebble, 4,000 watching workers, a kill and a lost zone, the longest delay of an end fell from 24.7 to 0.8 s.
- **Wrong guess:** a lost wake-up in the changes to `remote`'s watches. A trace of one watch showed its cursor passing the finish without an event, and two ends
  at the worker's expiry, one of them for a task that another replica had ended.
- **Open:** No check saw that the schedulers differed. The running hash covers the entries and not their results, and this replica has no `HashState`.
  On one machine the run even passed, because its last step waits for longer than a lease.
