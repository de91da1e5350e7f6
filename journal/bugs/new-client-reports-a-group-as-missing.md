# A new client reported an existing group as not found

- **Found by** a model that read the fix for [a stall after restarts](client-stalls-after-a-restart.md), and confirmed by the test.
- **Symptom.** While no host served its replica, a new client's call ended with `ErrGroupNotFound`, although its lookups had named the voters.
- **Cause.** Only a served request overruled the error of the last attempt.
- **Fix.** A successful lookup does too, until another denies the group. The cause is then `ErrTimeout`.
- **Cost.** None.
- **Limit.** A client that has had no answer to any lookup knows only that the last host has no replica, and returns that error.
- **Test.** `TestMissingReplicaDoesNotMakeAGroupSeemMissingToANewClient`.
