# A worker with a watch kept two connections

- **Found by:** a model that counted the connections of `scenarios/cell/calm.json`. Release 0.5.0 has the bug too.
- **Symptom:** 10,000 workers kept 12,200 to 15,500 connections. Their watches stayed on a follower, where no reply took the place of a heartbeat.
- **Cause:** The client judged a surplus connection once. If its watch was still reading the state just then, or avoided the leader, the connection
  stayed until its next request, which never came.
- **Fix:** Such a connection is judged again every ET, and a watch avoids a leader for 30 ET instead of for ever.
- **Tests:** `TestWorkerClosesTheConnectionOnWhichItsWatchHasReadTheState`, `TestWatchReturnsToALeaderThatHasFailedOnce`.
