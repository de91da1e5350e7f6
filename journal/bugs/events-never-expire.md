# An idle host kept its watch events for good

- **Found by:** a model that read the fleet's results. After 30 minutes of step-downs, five hosts' idle heap had risen from 60 to 266 MiB.
- **Cause:** Only newer events evicted older ones, so a host kept up to `MaxEventBytes` (128 MiB) with or without a watcher.
- **Fix:** Once a minute, the budget drops the events that are over 10 minutes old, up to the first that an open watcher has yet to read. It
  also shrinks its queue. The timer runs only while there are events.
- **Rejected:** Dropping the events of a replica without a watcher. A watch fails over to just such a replica.
- **Cost:** A client that resumes after over 10 minutes gets a reset and the state, if the group has emitted an event meanwhile.
- **Not measured:** How much of that rise was events. The rest is not in this fix.
- **Tests:** `TestEventsExpireAfterTheirRetention`, `TestEventsThatAWatcherHasNotReadDoNotExpire`.
