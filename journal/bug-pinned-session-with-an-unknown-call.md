# A call that waits for a value blocks commands after an `Unknown` one (open)

- **Found by** a model that read the fix for [a stall after restarts](bug-client-stalls-after-a-restart.md), and confirmed by the test.
- **Symptom.** A committed call waits for the only replica that may hold its value, which is down. Another call of its session ends `Unknown`.
  With a `RetryTimeout` of 60 s, the next command took 55 s on a group that had a leader.
- **Cause.** No command starts until the session of the `Unknown` call is unregistered, and that waits until the session is idle.
- **Rejected on paper.** Starting commands earlier lets the `Unknown` one be applied after them. Unregistering earlier discards the value
  that the returning replica would supply. A command that closes one sequence number would do, but needs a new protocol version.
- **Expected to fail.** `TestCallThatWaitsForAValueDelaysNoOthersAfterAnUnknownOutcome`.
