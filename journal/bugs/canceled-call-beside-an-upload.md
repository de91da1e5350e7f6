# A canceled call makes later proposals wait for a slow upload

Suspected by a model that tested the clients. During an upload of 8 MiB at 1 MiB/s, a small proposal to the same group took 0.24 s.
After one canceled proposal it took 7.9 s. At 256 KiB/s it failed after 32 s, without an attempt. No answer is wrong, and the wait ends with the upload.

**Cause.** The canceled call is `Unknown`, and must never be applied after a later one. Only unregistering its session ensures that. The client
first waits for the session's other calls, which would otherwise end as `Unknown` too.

**Fix.** Commands of over 64 KiB have a session of their own. An unresolved session of either kind still holds back all later commands. A client that
sends both kinds needs one more registration, and at least 7 more slots.

**Tests.** `TestProposalAfterACanceledCallDoesNotWaitForAnUpload`, and `TestUnknownCommandIsNotAppliedAfterALaterOneOfAnySize` for the order.

**Open.** A canceled upload still makes later proposals wait for the other uploads of its session. A session for each upload would end that, at the cost of
a registration for each. `TestProposalAfterACanceledUploadDoesNotWaitForAnotherUpload` is expected to fail.

| Option | Why it was rejected, on paper |
|---|---|
| Unregister at once | The upload is refused and starts again, or ends as `Unknown`. Regular cancellations would starve it |
| Send the canceled command again on another connection | It starts an attempt after the caller has given up |
| Cancel one sequence number | It needs a new replicated command, and so a protocol version |
