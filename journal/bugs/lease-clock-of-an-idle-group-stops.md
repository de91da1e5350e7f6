# A command applied after any delay in a group without workers

- **Found by:** a model that tested the scheduler.
- **Symptom:** A group had a pending task and no worker. A cancellation that was delayed for three leases was applied.
- **Cause:** The lease clock ticked only while a worker or an ended task could expire, so its last value stayed valid for good.
- **Fix:** From `EnableProtocol7Rules` on, every value that a client gets is followed by more than a lease of ticks. The removal of
  a worker or a task extends the clock by a lease. A replica that hands out a value which would outlive the ticks proposes
  `ExtendLeaseClock` in the background, and repeats it until it commits. That adds two leases, so it is needed once a lease at most.
- **Cost:** An empty group that is called at least once a lease, even for a read, commits nine entries a lease, as a group with
  workers does. One that nobody calls still stops. A reply loads one more atomic flag.
- **Tests:** `TestLeaseClockOfAnEmptyGroupBecomesStaleAndThenStops`, `TestLeaseClockOutlastsTheLastRecordByALease`.
  `TestGroupBecomesIdleAfterCollection` asserted that the clock stops at once, and now allows those nine ticks.
- **What remains:** If that replica stops between its response and the commit, the clock stays stopped until the group's next
  request. Like an outage, that time is not counted.

| Not built | Why |
|---|---|
| Always tick | No scheduler group would sleep: 80,000 commits a second for 100,000 idle groups |
| Tick while a task is pending | Passes the reported case, but not a delayed submit or registration in an empty group |
| Refuse every command while the clock is stopped, and restart it then | The first command after a read gets 412, which breaks the manual's own script, and a first burst commits twice |
| Commit the extension before the response | Closes the remainder, but a read of an idle group then fails on a full disk, and a query cannot wait for a commit |
