# A sleeping leader took a healthy follower for unable to apply

- **Found by:** a seed of the simulator, in which a managed group never finished a move.
- **Symptom:** The leader refused to remove a voter, because that seemed to keep one that had failed. It would not have chosen that follower as
  its successor either. Only the group's next entry ended that.
- **Cause:** Both kinds of response carry `CanApply`, on different lanes, and the last to arrive counts. `isUpToDate` ignored it, so
  after an outdated `false` the leader sent no further heartbeat, and fell asleep.
- **Fix:** A follower is up to date only if it can apply. One that really cannot has withdrawn its support, and got heartbeats already.
- **Test:** `TestLeaderDoesNotSleepOnAnOutdatedCanApply`.
