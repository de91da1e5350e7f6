# The life of a replica

At 7fc4405, eight places discarded a replica, each with its own conditions. The host kept its own list of stored groups by
guessing, from the events that the agent posted, what the loop would do with them. Three defects followed from that:

- A move that was canceled before its destination had any entry left an empty replica. It looked like one that a program
  has started before `AddMember`, so it was never told of its removal, and its host was never ready again.
- `OnDeleted` was called only if a running replica was stopped by the agent's event.
- A destroyed group kept 3,898 bytes on each host.

## Decision

`decideReplicaAction` is a pure function of a summary and a record. The catalog's own replica gets a record that is built
from the registry. The host's table follows the loop's summaries, and nothing else. `spec/lifecycle.pml` has the rules; it
was written after the first version of the function, and found no further one.

| Question | Options | Chosen |
|---|---|---|
| How to tell a leftover from a replica that waits to be added | Treat every empty replica of a managed group as a leftover: that closes the handle of a program which is about to call `AddNonVoter`. Leave empty replicas out of `StoredGroups`: that does nothing for a host that was only cut off | Evidence of an earlier membership: a term, a tombstone, or the record's `Departed`, which now also lists the destination of a move that never committed. `FormerOthers` does that for members removed by hand |
| An outdated member's vote requests start a stopped replica again | Stop it once for each version of the record, as before: the second run stays for good | A candidate's message does not start a replica that has moved away. A leader's does, so a membership change needs no catalog |
| Whom to tell when the deleted replica was not running | Call the next run's `OnDeleted` and let that run continue: the scheduler then releases a live shard, and the Pebble example's store stays unusable. A new callback in `Config`: existing programs would not get it | The previous run of this process; else a run from `OnUnknownGroup`; else the next run. The loop stops such a run at once, which a program cannot tell from a deletion just after its start |
| How the host learns of a deletion | One event for each: a refused run's event can arrive after its report, and the next stop then deletes a live database | A flag in the summary, which is a level |

The flag is a bit of the hard state that the previous release ignores. A program that calls `DeleteGroup` and then
`StartGroup` in one process keeps its run, because it knows of the deletion.

## Memory

`TestDestroyedGroupLeavesOnlyItsTombstone` creates and destroys 1,000 groups on three hosts, which are all members of the
catalog. Each keeps 1,340 bytes for a group, against 3,898. In a heap profile, the catalog's record and its index have about 570,
the log's index 190, the loop's hard state 130, the batch slot 110 and the agent 60. A script that held a `*raft.Replica` across a deletion had to look it up again.

A second step took 1,407 bytes to 731, one run each: a batch slot is reused once the received batches no longer name it, and the
catalog keeps a destroyed group's record encoded, outside its indexes and the planner's copies. By the profile, the slot gave about 120 of that.
The first version lost those records in a catalog rebuild, which read the map directly; an existing test caught it, and the map's name now says what it lacks.

We rejected dropping the rest. A host's tombstone is what keeps it from rejoining a group that was destroyed by force and still runs
elsewhere, without asking the catalog. The catalog's record deletes the replicas of hosts that return late, and orders the terms of a successor.

## The catalog's guards and hash

A caller checked for a fill, or did not, and its command was applied later. `allowsAction` and `allowsEnrollment` repeat
the checks in `Apply`. The planner's check before a decommission stays with the caller: it only decides between a refusal
and a wait, and a planner in `Apply` would make every change of it a change of the replicated rules.

The hash is the sum of the hashes of the records' JSON, cached by version. Two wrong guesses about when to check it:

- The groups' rule, ten election timeouts after the last check, made an idle cluster sync six times. The catalog now waits for
  its next change.
- A check for every replica that starts caused a second one an election timeout after each initialization. A replica that
  starts empty has loaded nothing, and asks for none.

A dispute without a majority is only logged. The catalog's snapshots are never withheld, so it can still add members.

## Three simulator seeds of 7fc4405

| Seed | Symptom | Cause |
|---|---|---|
| 28536 | A background task stays | The leftover above, with a suspended snapshot transfer. `TestLifecycle_InterruptedMoveLeavesNoSuspendedTransfer` has the schedule |
| 4005936 | A requested move stays blocked | Another group lost its majority in a joint membership. Its move could not be canceled, and counted against its destination, which stayed stalled for good |
| 4514268 | A learner is still catching up | It needed 1.1 s, and a host is stalled after 1 s. The timeout doubled for that host, but the next attempt went to another one |

## Two exemptions

- The simulator accepted a canceled addition during an outage of the catalog. The cancellation is right: the planner makes it
  only in a managed or moving group. But the catalog had one voter, so it was not out. The outage now stops it too, and the
  exemption is gone.
- The audit accepts `ErrGroupLost` in place of a new empty group, after a rebuild with a survivor whose files were damaged. That
  is right, and stays: the survivor cannot know that it had no entries, and a group that begins empty would lose them silently.

## Three tables

The loop, the agent and the host each have a map by group id, and merging them was considered.

| Option | Why not |
|---|---|
| One table that all three goroutines share | The loop would wait for a mutex that the agent holds, and the agent, which the simulator runs, would no longer be a function of its input |
| `StoredGroups` asks the agent | The agent's table lags. The call would have to run a step first, and wait for the loop's first one. The host still needs its map for the program's runs |
| `StoredGroups` asks the write-ahead log | It lags by a sync, so a group would still be listed when `OnDeleted` is called |

So the loop's table is the only one that decides, and the other two follow its summaries.
