# A committed call lost its value after one connection reset

- **Found by** a model that tested [the end of the wait for a value](pinned-session-with-an-unknown-call.md), in 2 of 18 runs.
- **Symptom.** Two hosts restarted, and the client's connection to the third was reset. Calls ended `Committed` with `ErrValueUnavailable`,
  although that host held their values.
- **Cause.** A call that blocks others ended once no replica was healthy, and one reset makes a host unhealthy until its next reply.
- **Fix.** The call also waits for a replica that has lost at most one connection, until the next one has failed or has had 1 ET.
- **Cost.** The blocked calls wait for that dial and for one more backoff.
- **Rejected.** Waiting until a dial fails would block them for `RetryTimeout` behind a host that accepts connections and does not serve.
- **Test.** `TestCallThatBlocksOthersGetsItsValueAfterAConnectionReset`.
