# A late copy of a scheduler command took effect

- **Found by:** a model that tested the clients. The manual had admitted two of its forms.
- **Symptom:** The leader was paused during `FinishTask`. The retry was refused, and the first copy later finished the
  task. A late copy could also register an expired worker, or submit a collected task.
- **Cause:** The client sent its commands without a session. They are idempotent only while no other command comes
  between two copies, and every failover leaves a copy.
- **Fix:** All commands but renewals use `ProposeOnce`, which fd99a5c and 7fc4405 already serve and apply, so no state
  or snapshot changes. A session in which a request has ended as `Unknown` is unregistered, through an optional argument
  of the next registration, which old servers ignore. A proposal without `AllowSecondCopy` no longer follows a leader
  change while its host works.
- **Cost:** One more commit for each client and group, two after an `Unknown`, and
  [session slots](submit-burst-starves-renewals.md). A late renewal can still postpone an expiry; renewals are the load, and have no window.
- **Tests:** `scheduler/late_copy_test.go`, `TestSlowProposalIsDuplicatedOnlyWithAllowSecondCopy`.
- **Attempts:** Honouring `AllowSecondCopy` in every failover was rejected: a broken connection leaves a copy too.
  Sessions alone failed the tests in which the caller repeats an `Unknown` call. Unregistering only before the next
  command failed the test in which another command is in flight.

## What remains

HTTP requests and clients of earlier releases carry no request id. Take two runs in which worker `w` registers and expires.
In the first, a `PUT` of `w` that its sender had given up on now leaves a proxy, on a connection that is [still open](http-request-of-closed-connection.md). In the
second, `w` restarts and sends the same `PUT`. The host reads the same bytes in the same state, and must ignore the first
and apply the second. Only a request id, and so a new API, can separate them.
- **Regression:** An invalid command also waited for its session's commit. On a busy machine that outlasted the `RetryTimeout` of
  50 ms in `TestServerRefusals`, which then got `ErrOverloaded` instead of the server's refusal. Such a command now needs no session.
