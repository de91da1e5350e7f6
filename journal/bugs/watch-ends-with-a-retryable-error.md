# A remote watch whose context ends returns a retryable error

- **Found by:** a model that repeated the tests. `TestWatchWaitsForAStoppedReplicaIfTheOthersAreNotWatchable` failed in 3 of 4,000 runs.
- **Cause:** The watch read `ctx.Err` three times. If the context ended in between, it returned the error of its last opening.
- **Fix:** It reads it once.
- **Cost:** None.
- **Test:** That test, which then passed 18,000 runs.
