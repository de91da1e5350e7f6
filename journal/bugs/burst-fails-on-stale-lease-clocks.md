# A burst of scheduler commands fails on stale lease clocks

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** With a lease of 1 s and `MaxInFlightPerGroup` 128, 67 to 89% of 200,000 submits failed after `RetryTimeout`. With a longer
  lease, all committed in 4 to 7 s.
- **Cause:** `clientCall` adds the lease clock before the command waits in the client's window. It is stale when it commits, and its
  repetition waits behind the same backlog.
- **Fix:** None yet, and none was tried. The clock should be added when the command is sent.
- **Test:** `TestBurstOfSubmitsCommitsWithAShortLease` is expected to fail: 352 of its 400 submits do. It passes with a lease of 20 s.
