# A callback could run after `remote.Client.Close` had returned

Found by a model that closed a client at its requests' deadline, in 3 to 5% of its rounds.

**Cause.** Timers and callers run batches of callbacks too, and `Close` waited only for the client's own goroutines.

**Fix.** It waits for every batch that began before it.

**Cost.** Two atomic operations for each batch.

**Test.** `TestCloseWaitsForTheCallbackOfADeadline`.
