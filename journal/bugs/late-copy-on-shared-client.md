# A late copy took effect on a shared client

- **Found by:** a model that tested the clients.
- **Symptom:** `FinishTask` ended as `Unknown` on a paused leader while other goroutines submitted through the same client. Its
  repetition was refused, and the first attempt later finished the task.
- **Cause:** A session with an `Unknown` call was unregistered once it was idle, but took new calls until then. Under steady load it
  never became idle.
- **Fix:** No call gets a sequence number while such a session is registered. It drains, is unregistered, and then the waiting calls start.
- **Cost:** After an `Unknown`, the client's new session commands for that group wait for those in flight, and for two commits.
  Reads and renewals wait only if those commands fill `MaxInFlightPerGroup`.
- **Test:** `TestUnknownCommandIsNotAppliedAfterALaterOneOfABusySession`.
- **Rejected:** Unregistering at once would end other calls in flight as `Unknown`. Sending new calls in a new session and holding only
  their replies would let the late copy commit after them.
