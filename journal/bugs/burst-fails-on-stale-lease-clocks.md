# A burst of scheduler commands fails on stale lease clocks

- **Found by:** a model that tested the scheduler and timers.
- **Symptom:** With a lease of 1 s and `MaxInFlightPerGroup` 128, 67 to 89% of 200,000 submits failed after `RetryTimeout`. With a longer
  lease, all committed in 4 to 7 s.
- **Cause:** `clientCall` adds the lease clock before the command waits in the client's window. It is stale when it commits, and its
  repetition waits behind the same backlog.
- **Fix:** A command gets the latest clock when it leaves the window's queue, through `remote.Request.UpdateData`. No attempt has been sent by then.
  A second queue in the scheduler's client was rejected: it would repeat the window, and let reads overtake commands.
- **Cost:** An allocation for each command other than a renewal, and a copy of a queued one if the clock has advanced.
- **Open:** A model that tested this found that the commands within the window still age. On a link of 100 Mbit/s, with a lease of 1 s and the default window, 77% of 6,000
  submits of 10 KB failed. The window would need a bound in bytes. `TestBurstWithinTheWindowCommitsWithAShortLease` is expected to fail.
- **Test:** `TestBurstOfSubmitsCommitsWithAShortLease` fails without the fix: 352 of its 400 submits do.
