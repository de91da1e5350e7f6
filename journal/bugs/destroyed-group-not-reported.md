# A destroyed group was reported as removed, not as missing

- **Found by:** a model that tested the clients.
- **Symptom:** After a restart, `serve` answered a destroyed group with 503, and the Go client retried for its whole
  `RetryTimeout`. Without a restart, the client needed up to 7 s to report `ErrGroupNotFound`.
- **Cause:** `serve` starts the groups of its first placement again, and their replicas answer `ErrRemoved`. The client
  believed its lookups only right after an attempt that had failed with `ErrGroupNotFound`.
- **Fix:** After `ErrRemoved`, the HTTP API asks the catalog. The client believes its lookups after any misrouted attempt,
  and repeats them while a retry waits for its budget.
- **Cost:** One lookup for each such HTTP error. The client's backoff can still add up to 3 ET to the ET that it waits.
- **Tests:** `TestDestroyedGroupIsNotFoundAfterARestart`, `TestRequestsForADestroyedGroupEndWithErrGroupNotFound`.
