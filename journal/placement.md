# Placement

## Problem

On a service of 300 groups, growing from five hosts to nine took a planner of one's own and 44 commands. Retiring a host
took 15, and a dead host waited for a human.

## Decision

A pure planner turns the catalog's records into moves. The catalog's leader commits each move, fenced by its term, and only
then asks the group's leader for it. The membership change names the index of the membership for which it was planned, so a
move begins at most once, however late or often its request arrives.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a move is kept | In the group's record, until a later membership ends it | In the leader's memory. A deposed leader's request could add a host that its successor has decommissioned |
| Withdrawing a move | Never. One that has not begun after five election timeouts only stops counting towards the bounds | A request may be in flight, so a withdrawal proves nothing |
| Who finds dead hosts | The catalog's leader probes them in turn, and commits only changes | Reports from group leaders need a timer on every host, and miss hosts without replicas. Knowledge in the leader's memory would not reach `--dry-run` on another host |
| The pause in a mass failure | No host becomes dead, and the operator's answer marks the silent ones as dead | A stored flag, which needs rules for when it ends. Those hosts would also be repaired the instant that the others return |
| A learner that never catches up | The host is stalled if none of its moves ends within a timeout, which doubles | A timeout for each move fails queued snapshots. A flag for each cause misses the unknown ones |
| A host that answers while its disk has failed | Its answer says so, and counts as none | A state of its own would need the same timeout, and the same pause when shared storage fails |
| A manual change of a managed group | The admin handler pins the group first | Letting the planner undo it would refill a host that the operator switches off next. Inferring it from reports would silently end a group's repair after a recovery |
| `serve --join` without a zone | A spare, to which nothing is balanced | With replicas already on the new host, `members replace 3 4` leaves some groups with one voter fewer |
| Deleting a replica that has moved | After a committed membership without the host, if the log has no newer one, or only an uncommitted one that a notice of the removal supersedes | `Removed` alone may be stale: the host may have become a voter again |

These were decided by reasoning. Only the `--join` row was seen to fail: the replacement covered 15 of 20 groups.

## The planner

[Voter sets](voter-sets.md) have since replaced the second pass that is described here.

A host's fair share depends on the zones and on the groups that cannot move. Instead of solving for it, the planner runs
twice: a plain greedy plan finds each host's share, and a second one reaches it while it prefers hosts that are peers already.
The second takes the whole excess of one host at a time. After doubling 1,500 hosts, a host has 22 peers; 50 replicas on
random hosts would give it nearly 200. Up to 16 hosts, the first plan is used, because it spreads concurrent moves better.

The plan for 30,000 groups created at once has 6,227 moves that only correct the end of the greedy pass. Nothing was tried against that.

## Speed

| Variant, five hosts to nine | Time | p99 during the moves, over p99 before |
|---|---|---|
| 16 moves for each host, promotion as soon as a learner has caught up | 3.5 s | About 3.2 in those four seconds (one run) |
| The same, with two election timeouts to [prove stable](stable-members.md) | 24.6 to 26.4 s | 1.8, 1.7, 2.3, 0.7, 1.7 and 3.2 |
| The same, with the data in memory instead of on disk | 24.7 to 25.3 s | 24, 2.9 and 0.14 |

Other work gave the machine a load average of 60 to 230, and seconds with a p99 of up to 369 ms also occurred before any move.
We guessed that the shared disk caused those, but they were worse without it. Their cause was not found. Nine calm hosts on
12 cores already have about twice the p99 of five.

With the wait for stability, 16 moves at a time are seven a second, whatever a group's size. The bound therefore grows with
the number of replicas: a fourth host beside three with 30,000 groups gets 77 replicas a second.

## Unknown outcomes during planned moves

One growth run had 10 `Unknown` calls without any fault. Two ways to get them were then reproduced in the simulator, both for
proposals that the removed host had forwarded. Which of them occurred in that run is not known.

| Cause | Fix | Rejected |
|---|---|---|
| The removed replica ended every forwarded call that was older than a heartbeat interval, although its rejection was on its way | Such a call waits until its usual deadline | A longer interval fails on a busier host |
| The leader dropped the follower when the removal committed, even if its window had held back the entries of its own calls | The leader replicates until it has those, for at most two election timeouts | Delaying the removal itself would let a slow host hold up the next change |

A change of leader in that time still leaves those calls `Unknown`.

## What the simulator found

About 37,000 seeds with managed groups found no fork and no lost entry.

| Symptom | Cause and fix |
|---|---|
| A removed leader kept its data | Its uncommitted membership had a higher index than the one that a later leader committed. The deletion now compares terms first |
| The same | It still led when the agent asked for the deletion, and an unchanged record is not sent again. Each change of the replica now causes a lookup |
| The same, or a host whose addition was overwritten | Its uncommitted membership was newer than the group's last one, so it ignored every notice. A notice now has the position of the commit index, not that of the membership |
| A catalog with one voter canceled an addition in the simulated catalog outage | The check was wrong: dropped messages do not stop such a catalog, and it finds the learner silent. The check accepts a recorded move that reverts the committed change |
| An empty replica started and stopped for ever | The vote requests of an outdated member started it. It is now stopped once for each version of the record |
| A decommissioned host became dead | A decision of the job committed after the decommission. It is now ignored |

Three failures were the checker's: it counted a replica that had moved away as a copy of its group, expected the catalog to
move onto a leaving host, and expected a decommissioned host to drop a suspended snapshot transfer at once.

## Left out

- A rebuilt or restored catalog forgets which groups were managed. The voter count would have to be in the group's own log.
- Replicas count alike. The catalog does not know their traffic, and uses their [size](capacity.md) only as a limit.
