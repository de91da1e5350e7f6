# A new client reported an existing group as not found

- **Found by** a model that read the fix for [a stall after restarts](client-stalls-after-a-restart.md), and confirmed by the test.
- **Symptom.** While no host served its replica, a new client's call ended with `ErrGroupNotFound`, although its lookups had named the voters.
- **Cause.** Only a served request overruled the error of the last attempt.
- **Fix.** A successful lookup does too, until another denies the group. The cause is then `ErrTimeout`.
- **Cost.** None.
- **That fix was incomplete.** A client without an answer to any lookup still returned the last host's error, which ended its watch for good.
  A model showed that with one known host that had no replica and was cut off. Now only the catalog's denial, for an election timeout, gives
  `ErrGroupNotFound`. A call whose `RetryTimeout` is shorter ends with `ErrTimeout`, so the scheduler's `TestServerRefusals` gives that case more time.
- **Tests.** `TestMissingReplicaDoesNotMakeAGroupSeemMissingToANewClient`, `TestOneHostWithoutAReplicaOrTheCatalogShowsNoGroupToBeMissing`.
