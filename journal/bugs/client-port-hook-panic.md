# A panic in a hook of the client port ended the host

- **Found by:** a model that tested access control. A review found the same in `Authorize` and `FindReplica`.
- **Symptom:** A client's certificate made `VerifyConnection` panic, and the process exited.
- **Cause:** The handshake, the refusal of an excess connection, and `FindReplica` ran the application's code without
  `recover`.
- **Fix:** Each logs the panic, and fails only that connection or request.
- **Cost:** None.
- **Tests:** `TestPanicInAHookFailsOnlyItsCaller`, `TestPanicDuringARefusalClosesOnlyItsConnection`.
