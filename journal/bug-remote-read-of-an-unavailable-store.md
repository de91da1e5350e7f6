# A remote read does not fail over from an unavailable store (open)

- **Found by** a model that read package `remote`, and confirmed by the test.
- **Symptom.** A read failed with `ErrApplication` and the text of `pebblestore.ErrUnavailable`, although two replicas could serve it.
- **Cause.** The replica was deleted between the barrier and the `Query`. The start of a restore has the same effect.
- **Why it is open.** `Querier` promises that every error of `Query` reaches the client as `ErrApplication`. Retrying one of them narrows
  that promise, and needs a new public error that both modules know. Delaying deletions and restores until the queries have ended would let a
  slow query block them. Neither was built. The read has no effect, so the caller can repeat it.
- **Test.** `TestRemoteReadFailsOverFromAReplicaThatIsDeletedAfterItsBarrier` is expected to fail.
