# A decommissioned host's large request got no refusal

- **Found by** a model that read the client protocol, and confirmed by the test.
- **Symptom.** On a connection from before the decommission, a request above 64 KiB got no reply before the connection closed. Its outcome
  was thus `Unknown`, instead of `NotLeader` with `ErrForbidden`. It was not applied.
- **Cause.** The server refused the first frame, which was operation 9, whose replies a client ignores.
- **Fix.** Operation 9, which reveals nothing, is answered, and the request that follows it is refused.
- **Cost.** The server reads that one request.
- **Test.** `TestRefusalOfADecommissionedHostNamesItsLargeRequest`.
