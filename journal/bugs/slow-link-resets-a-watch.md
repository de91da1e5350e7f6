# A watch with large values on a slow link never gets its state

- **Found by:** a model that tested the fixes for slow watchers. 0.5.0 has it too.
- **Symptom:** With four values of 8 MB at 4 Mbit/s, a remote watch was reset every 34 s, although its consumer never waited.
- **Cause:** The connection's reader writes the reply to a lookup itself, and waited behind a large event. It read no credit meanwhile, so the host took the client for stopped.
- **Fix:** That time no longer counts against the client. The write's own deadline ends one that does not read.
- **Two smaller finds of that model:** The two minutes for the next part of a state also counted the wait for the connection's sender, and no longer do. And 40 watches with an
  `OpenStateIterator` of 1.2 s ended each other, because each opening made the replica stale for those that were iterating. A state that has advanced within an ET now continues.
- **Cost:** A watch leaves a stale replica whose iterator has just blocked up to an ET later.
- **Tests:** `TestStateOfLargeValuesArrivesOverASlowLink`, `TestWorkingIteratorFinishesOnAStaleReplica`. The wait for the sender has no test.
