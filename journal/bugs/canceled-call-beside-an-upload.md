# A canceled call makes later proposals wait for a slow upload

Suspected by a model that tested the clients. **Open.** During an upload of 8 MiB at 1 MiB/s, a small proposal to the same group takes 0.24 s.
After one canceled proposal it takes 7.9 s. At 256 KiB/s it fails after 32 s, without an attempt. No answer is wrong, and the wait ends with the upload.

**Cause.** The canceled call is `Unknown`, and must never be applied after a later one. Only unregistering its session ensures that. The client
first waits for the session's other calls, which would otherwise end as `Unknown` too.

**Test.** `TestProposalAfterACanceledCallDoesNotWaitForAnUpload` is expected to fail. `TestProposalDoesNotWaitForAnUpload` is its control.

| Option | Why it was rejected, on paper |
|---|---|
| Unregister at once | The upload is refused and starts again, or ends as `Unknown`. Regular cancellations would starve it |
| Send the canceled command again on another connection | It starts an attempt after the caller has given up |
| Cancel one sequence number | It needs a new replicated command, and so a protocol version |
| A separate session for large requests | It is the most promising, but needs a size threshold and more session slots |
