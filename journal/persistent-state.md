# State in a database

## Problem

A service with its state in bbolt applied 1,000 entries a second, one transaction each, and took from 10 s to over a
minute to restart, because every start restored a snapshot. Every compaction also wrote the whole state again.

## How the host knows that a database fits its log

`LoadAppliedIndex` returns only an index, and an index does not identify a state.

| Option | Result |
|---|---|
| Compare it with the stored commit index | Rejected. That index lags, so a healthy database looks ahead of its log. As a planted defect, it leaves a group without commits at seed 29 |
| Compare it with the last index, and store "restore required" before `recover` and `Restore` | Rejected on paper. An emptied data directory has no flag. Its log catches up past the old database, the host restarts, and the database fits |
| Store the opposite: the highest index that the database may have | Chosen. It is zero in every new hard state, so a wipe, a deletion, a restored backup and a discard by `recover` need no code. A promotion sets it to the old log's end |

The first design cleared that limit whenever a database did not fit. A host that starts without its database volume would
then have refused the real database for ever, and on all hosts at once that loses the group. Now only a `Restore` clears
it, and a database that is ahead of the log only lowers it to the log's end.

### Another group's database

A bbolt service was restarted with the files of two groups swapped. Both indexes lay within the other log. It answered three
linearizable reads with 3 instead of 5 before its hash check halted it. Without a hash it would not have stopped.

| Option | Result |
|---|---|
| Require a command at the database's index | Rejected on paper. Nearly every entry is one |
| Serve only after a hash check | Rejected on paper. It needs a hash, and passes if all hosts make the same mistake |
| A random token for each replica | Rejected on paper. It refuses a copy from another member, which is the repair when a survivor has lost its database |
| A label with the cluster, the group and the lineage | Chosen. The same swap gives no answer, and swapping back repairs it |

The label is a separate interface, because a type that lacked a new method of `PersistentStateMachine` would silently run as
a plain state machine. Another owner's database is not restored: with one wrong path on all hosts, that could overwrite
every copy.

### The database of a drill

A drill on copies of the volumes was written to, and its database was then put beside an original's data directory. The cluster, the group
and the lineage matched, and the index lay within the log. The host was healthy, served the drill's writes and lacked acknowledged ones.

| Option | Result |
|---|---|
| The term of the last entry | Wrong guess. The drill and the original both elect the next term at the same index |
| The `Origin` of each term's first entry | Rejected on paper. It identifies the log's content, and so covers every copy. But a checkpoint must carry it, which changes the snapshot format, and each election costs a sync of the database |
| The boot that last ran the database | Rejected on paper. A copy of a member's database is refused once that member has restarted, and each start syncs every group |
| The depth of the copy's branch | Rejected on paper. Two copies of one image have the same, and `adopt` lowers it, so a moved majority would refuse its own databases |
| A random history id for each directory that may be a copy | Chosen. A cluster that has never moved stores the same labels as before |

- A label with a new id must not outlast the id. So the id is in the host's first batch, and the label waits for that. Entries wait for the label.
- A moved directory accepts its earlier ids up to the index at which each log ended at the move. `DatabaseLimit` could have held that index,
  but a finite limit also admits the lineage from before a recovery.
- Greetings carry the id, so a copy of a member's database is resumed. A peer's id from before the host's own move counts as an earlier one.
- An empty host takes the id of the first host that it meets. With zero, its databases in a drill would have the original's labels.

What remains for a database without [history tags](bugs/database-of-a-copy-resumed.md):

- Images that run at the original's addresses without `adopt` draw no id. Nor does any directory before the finalization, because
  the previous release cannot parse the label.
- Only the indexes of the last move are stored. So a database that continued an earlier id elsewhere fits after a second move, if it is
  neither ahead of that move nor behind the checkpoint. The same holds for one that replaced the uncommitted end of the image's log.
- Only a peer's latest id is stored. So a copy of its database from before its latest move may be restored instead of resumed.
- The simulator draws no ids. Integration tests cover them.

### Recovery

`recover` chose among equal logs by the group's id, and discarded the other survivors' checkpoints. If the chosen one had no
database, the group was lost although a survivor had its state. The command cannot run a service's code, so each start stores
whether the database fits. Treating that like a damaged snapshot was rejected on paper: one group without any database would
block the recovery of all others.

## Backing up a halted replica

Its sessions include the batch that panicked, and its database does not. A snapshot at the next start was rejected on paper,
because the start of a corrected version would pay for it too. The backup instead asks the database for its index and a view,
and computes the sessions up to there from the checkpoint and the log. That also serves a restarted replica without a leader.

## Checkpoints

A checkpoint is a snapshot whose payload has only the sessions, so the log, compaction and recovery treat it as one.

- The database's index is that of its last *command*, and a log often ends with a no-op or a membership. Compared with the
  checkpoint's own index, an idle database would be behind. So a checkpoint records how many entries follow the last command.
- Sessions cannot be rewound to a lower result of `SyncState`. Skipping that checkpoint would never compact a database
  that syncs with a lag under load. One checkpoint is kept in memory until a later sync covers it.
- A snapshot's size paces other groups' compaction. A checkpoint has no size, so the log would go after 4 s, and any restart
  under load would cost a transfer of the whole database. Keeping a fixed amount always was rejected on paper: 64 MiB for
  each of 1,000 groups is 62 GiB, which every start scans. The leader instead announces the index that all members have.

## The commit index at a restart

| Option | Result |
|---|---|
| Raise it to the database's index | Rejected on paper. A data directory that was rolled back alone can hold uncommitted entries below that index |
| Leave it, and skip `Apply` up to the database's index | Deadlocks. The leader cannot take a snapshot before its sessions reach the database, nor commit without the follower that needs the snapshot |
| Skip, and raise it only on a leader, whose log has every committed entry | Chosen |

## What the simulator found

Its databases lose unsynced writes, sync with a lag, crash inside `Restore`, and are wiped or rolled back apart from their
data directories. All 12 planted defects are caught.

- 3 of 1,500 seeds rolled a data directory back to a destroyed group, beside the database of its successor. No index can
  reveal that. A label does, so the simulator leaves it out only for databases without one.
- 8 of 15,000 seeds removed a replica that waited for a snapshot or a commit index, and its calls stayed queued. They now end.

## Batches

`BenchmarkApplyOneEntry` on two cores, six runs, in nanoseconds:

| Entry | `Apply`, with its copy | `ApplyBatch` |
|---|---|---|
| 128 bytes | 84–91 | 46–66 |
| 4 KiB | 1,076–1,772 | 43–70 |

A profile put 15% of the batch path on the copy of an `Entry` literal. Setting its fields in place gave 52–58 ns against
46–66, so the literal stays. The session table no longer calls the state machine, so that `ProposeOnce` commands share batches.

## The Pebble example

- With its 30 groups filled at once, Pebble stalled writes for over an election timeout, and 10 GiB did not arrive in 145 s.
  In key order it takes 82 s, so the restart benchmark fills that way.
- Pebble pools channels, which `testing/synctest` ties to one bubble. Two collections between bubbles empty the pools.
- Pebble searches a torn log record for a flipped bit, in quadratic time. With a value of 64 KiB that was 42% of the power
  loss test, which now uses 8 KiB.
