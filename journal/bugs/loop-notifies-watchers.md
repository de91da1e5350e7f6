# The event loop waited for watchers, and ran their callbacks

- **Found by:** a model that reviewed the design. No failure of a real host was seen.
- **Cause:** Each new view of a watchable replica took the hub's mutex on the loop, behind `PublishEntries` and all readers. After a stop or a halt,
  the loop called each `notify` of `OpenEventWatcher`, whose panic ended the process.
- **Fix:** `RefreshStatus` takes the mutex only if the replica does not serve or its lineage has changed, and notifies on another goroutine. A panic
  of `notify`, on any goroutine, ends only its watcher.
- **Rejected:** Refreshing wholly on another goroutine could miss a short halt, after which the events of a diverged replica would stay.
- **Tests:** `TestRefreshStatusWaitsForNoReaderAndNoNotify`, `TestPanicInNotifyEndsOnlyItsWatcher`.
