# One restart stopped a cluster with tens of thousands of busy groups

- **Found by:** a model that tested overload.
- **Symptom:** With 30,000 groups and 10,000 proposals a second, one of five hosts restarted. It did not catch up, and 22 to 42 s later all
  hosts committed nearly nothing, for a minute or more.

## Causes and fixes

All fixes apply only to hosts with over 2,500 groups.

| Cause | Fix |
|---|---|
| Heartbeats, empty appends and vote requests were repeated however far behind the receiver was. It got 250,000 messages a second | No repetition until the peer's echo shows that it has processed those of an earlier tick. That needs no threshold on the backlog, and always makes progress |
| Every call began the rejoin of its group, outside the window | A leader with a quorum leaves the returned follower alone until it has a slot |
| A match search or a promotion made the leader send heartbeats to all followers | Followers that are up to date get none |
| The restarted host kept all replicas awake that waited for their replay. Their ticks, housekeeping and flushes took three quarters of its core, which starved the replay | They sleep. A replica with a call or a leader goes first |
| The catalog's hints woke all leaderless replicas at once. An emptied host also sent 400,000 member queries | A hint only flushes such a replica, and its timer asks. No member query wakes a replica |

## What failed

- **Pacing alone.** With 100,000 groups the other hosts were fine, but the restarted one served almost nothing after 39 s. We had blamed only
  the messages; its profile showed its own housekeeping.
- **A fixed number of heartbeats for each tick** was rejected on paper: a non-voter needs them for ever, and would starve the groups behind it.
- **Letting a pre-vote begin a rejoin** was deleted. It is a second, unbounded way past the window.

## Tests

`internal/sim/pacing_test.go` bounds the heartbeats and vote requests that a host has not read, and the rejoins that calls begin.
`internal/loop/replay_test.go` covers the restarted host.
