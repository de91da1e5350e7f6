# One restart stopped a cluster with tens of thousands of busy groups

- **Found by:** a model that tested overload.
- **Symptom:** With 30,000 groups and 10,000 proposals a second, one of five hosts restarted. It did not catch up, and 22 to 42 s later all
  hosts committed nearly nothing, for a minute or more.

## Causes and fixes

All fixes apply only to hosts with over 2,500 groups.

| Cause | Fix |
|---|---|
| Heartbeats, empty appends and vote requests were repeated however far behind the receiver was. It got 250,000 messages a second | No repetition until the peer's echo shows that it has processed those of an earlier tick. That needs no threshold on the backlog, and always makes progress |
| Every call began the rejoin of its group, outside the window | A leader with a quorum leaves the returned follower alone until it has a slot. A host of 0.5.0 is exempt, since it cannot [report its calls](call-waits-for-its-window.md) |
| A match search or a promotion made the leader send heartbeats to all followers | Followers that are up to date get none |
| The restarted host kept all replicas awake that waited for their replay. Their ticks, housekeeping and flushes took three quarters of its core, which starved the replay | They sleep. A replica with a call or a leader goes first |
| The catalog's hints woke all leaderless replicas at once. An emptied host also sent 400,000 member queries | A hint only flushes such a replica, and its timer asks. No member query wakes a replica |

## Results

Five one-core hosts take 3,000 proposals a second each, on random groups. Each figure is one run, on a machine whose other work changed its speed by
up to a factor of two. The pause predates the last changes to the member queries and hints.

| Fault | Before | After |
|---|---|---|
| Restart, 40,000 groups | The host's calls failed for 10 s. On a slower day, all hosts collapsed | No failed call |
| Restart, 100,000 groups | The host served nothing for the remaining 30 s | It serves after 9 s, and has caught up after 21. The other hosts' calls all succeed |
| Pause of 6 s, 100,000 groups | Not run | The other hosts' calls all succeed, within 1.6 s. The host serves 3 s after it resumes |
| Wipe, 100,000 groups | No commit on any host from 6 s on, and almost no leader | The other hosts keep their leaders. In their worst 2 or 3 s they commit 26%, 71% and 81% of their load, in three runs. The last ran to the end of the rebuild, after 30 s |

A deferred rejoin leaves a busy group without that replica for as long as an idle one. The steady state has one more comparison for each heartbeat.

## What remains

A rebuild still overloads one-core hosts with 100,000 groups. Beside the promotions, they then apply a report for each group to the catalog, and mark a heap of
1.1 GB. An earlier run, in which the failure of the host alone saturated the others and the member queries were not yet reduced, had no commits for 12 s.
A smaller window for rejoins while the loop is late gave 30 to 70% of the load for 25 s, in one run, and was not kept.

A host that is paused or cut off still wakes all its leaders in one step, since they must resign in time. With 100,000 groups its loop was 1.3 s late after a pause.

## What failed

- **Pacing alone.** With 100,000 groups the other hosts were fine, but the restarted one served almost nothing after 39 s. We had blamed only
  the messages; its profile showed its own housekeeping.
- **A fixed number of heartbeats for each tick** was rejected on paper: a non-voter needs them for ever, and would starve the groups behind it.
- **Letting a pre-vote begin a rejoin** was deleted. It is a second, unbounded way past the window.

## Tests

`internal/sim/pacing_test.go` bounds the heartbeats and vote requests that a host has not read, and the rejoins that calls begin.
`internal/loop/replay_test.go` covers the restarted host.
