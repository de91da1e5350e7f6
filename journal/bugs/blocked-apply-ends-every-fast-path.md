# One blocked `Apply` took every group of its host off the fast path

- **Found by:** a model that reviewed the design.
- **Symptom:** While one group's `Apply` was blocked and the group kept committing, every other group of the host passed its entries through
  its log, and every apply woke the loop. A flood of one group did the same. Its cost on real processes was not measured.
- **Cause:** `ExceedsEvictionThreshold` held for all replicas once the host's logs had an eighth of `MaxPendingBytes` in memory. One group may
  hold three eighths, and entries that its state machine has been given cannot be evicted.
- **Fix:** The host's threshold applies only to a replica that holds more than an equal share of it. The others together hold at most another eighth.
- **Test:** `TestBlockedStateMachineLeavesOtherGroupsOnTheFastPath`.
- **Rejected on paper:** To stop dispatching to a state machine that is a window behind. The log's memory is also what slows a leader's
  forwarded proposals down to its `Apply`.
