# One restart can stop a cluster with tens of thousands of busy groups

- **Found by:** a model that tested overload.
- **Symptom:** With 30,000 groups and 10,000 proposals a second, one of five hosts restarted. It did not catch up, and 22 to 42 s later all
  hosts committed nearly nothing, for a minute or more.
- **Cause:** Every awake leader sends a heartbeat and an empty append to an unsettled follower in each round, and candidates repeat their
  requests, however far behind the receiver is. It falls further behind and drops its exchange, which wakes all groups of its peers.
- **Fix:** None yet. An experiment that skips those messages while a peer's echo is older than 0.4 election timeouts recovered in 10 s,
  in one run. It has passed no test suite.
- **Test:** `TestLeaderStopsRepeatingHeartbeatsToABackloggedHost` is expected to fail, and passes with that experiment. It shows the missing
  flow control, not the collapse: 100 groups send 667 heartbeats in two election timeouts, whether or not the receiver has read any.
