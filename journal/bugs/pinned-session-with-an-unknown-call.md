# A call that waits for a value blocks commands after an `Unknown` one

- **Found by** a model that read the fix for [a stall after restarts](client-stalls-after-a-restart.md), and confirmed by the test.
  A model that tested the clients then showed it on real processes: one caller's timeout stopped a shared client for 8 s, and fd99a5c's for under 2 s.
- **Symptom.** A committed call waits for the only replica that may hold its value, which is down. Another call of its session ends `Unknown`.
  With a `RetryTimeout` of 60 s, the next command took 55 s on a group that had a leader.
- **Cause.** No command starts until the session of the `Unknown` call is unregistered, and that waits until the session is idle.
- **Fix.** While new commands wait for its session, such a call ends `Committed` with `ErrValueUnavailable`, once it has no attempt in flight
  and no healthy replica is left to ask. The reproduction's client then committed again within 2 s.
- **Cost.** The caller does not get the value that a replica could have supplied by returning within `RetryTimeout`.
- **Rejected.** Starting commands earlier lets the `Unknown` one be applied after them. A command that closes one sequence number would keep
  the value, but needs a new protocol version.
- **Test.** `TestCallThatWaitsForAValueDelaysNoOthersAfterAnUnknownOutcome`.
