# A remote read used a state that was replaced after its barrier

- **Found by** models that read and tested package `remote`.
- **Symptom.** Reads that waited between their barrier and their `Query` returned an empty state without an error: 658 after a move, and
  630 after a failed restore. With `pebblestore` they failed with `ErrApplication`, although two replicas could serve them.
- **Cause.** `OnDeleted` or `Restore` ran between the barrier and the `Query`.
- **Fix.** The server takes `Group.GetStateEpoch` before the barrier, and calls `CheckStateEpoch` before and after the `Query`. If the
  replica has stopped or begun a restore, it discards the result, and the client retries. A read whose barrier waits through a restore
  is retried too.
- **Not built.** A lock that delays deletions and restores would let a slow query block them. A retryable error of `Query` would cover
  only state machines that notice the replacement.
- **Tests.** `TestReadFailsOverIfTheStateIsReplacedAfterItsBarrier`, `TestRemoteReadFailsOverFromAReplicaThatIsDeletedAfterItsBarrier`.
