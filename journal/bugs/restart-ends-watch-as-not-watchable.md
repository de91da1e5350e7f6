# A restart during a rolling upgrade ended running watches for good

Found by a model that ran watches across an upgrade from 0.4.0. It restarted the only host with watches, and a third of the watches ended with `ErrNotWatchable`.

**Cause.** When `RetryTimeout` ended the reopening, its error was that of the last attempt, on an old host.

**Fix.** That error is final only if every replica has given it.

**Cost.** A watch of a state machine without `ListState` waits while one replica is down. Such a watch can still take several election timeouts to dial the one host that serves it.

**Test.** `TestWatchWaitsForAStoppedReplicaIfTheOthersAreNotWatchable`.
