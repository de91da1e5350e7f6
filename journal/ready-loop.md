# What we take from etcd's Ready loop, and where we differ

Source read: `rawnode.go` of etcd-io/raft at cdfbeed, with notes on `raft.go` and `log_unstable.go` of that commit.

## The problem

The three failures that started this project have one shape: the code that owns the protocol waits for something, or
shares state with something, that runs at its own pace. etcd's `RawNode` avoids that by being a pure state machine, but
it leaves the log, timers, proposal tracking, snapshots and all leader-only work to the embedder, and those are where
the failures happen.

## Options

| Option | For | Against | Verdict |
|---|---|---|---|
| `Ready` and `Advance` | Simple contract | One batch is outstanding, so a slow sync also holds back heartbeats | No |
| `AsyncStorageWrites` | Disk and apply are peers that answer with messages | A completion is named by (index, term), which repeats after truncation; there is no failed write; remote votes alone can elect a candidate whose term is not durable | The idea, not the mechanism |
| Step workers that save synchronously (dragonboat) | No stale completions | A slow sync stops the timers of every group on the worker | No |
| One pure loop per host for all groups | One sync and one frame per peer serve every group; a simulator can drive it | One core bounds a host's protocol work | **Chosen** |

## Taken

- A core with no goroutine, clock or I/O, stepped with messages.
- A leader sends while it writes, and counts its own copy only when that is durable.
- Rejections carry a (term, index) hint, so a divergent log is found in a few round trips.
- Pre-vote, check-quorum, ReadIndex, joint consensus. Here they cannot be switched off.

## Different

- **No `Ready` value.** A replica encodes each message straight into its peer's frame, and the loop copies entries into
  the write batch and the apply queue. Nothing outside the loop references the log's array, so truncation needs no
  copy, and a send in flight cannot collide with a new entry at its index.
- **No held messages.** etcd attaches responses to a write. We keep two numbers, `submitted` and `durable`, and
  truncation lowers both. An acknowledgement is computed from `durable` when it is sent. A stale completion therefore
  has nothing to vouch for, and needs no term check.
- **One write in flight for the host,** named by a number. Whatever becomes due meanwhile is encoded once, when the next
  batch starts, so the batch grows with the sync time by itself.
- **A campaign has a random id.** Vote requests leave before the candidate's term is durable, which saves a sync. We first
  thought that "lead only once the own vote is durable" made that safe. It does not: after a crash the candidate can
  campaign in the same term with a shorter log, and count a delayed vote that its longer log had earned.
- **Membership takes effect on append,** so apply never calls back into the core and a stuck state machine cannot block
  an election.
- **The core never reads the disk.** It knows every entry's term from a run-length list, and asks the loop for payloads
  that have left memory.
- **Entries are applied when committed,** even before the local write ends. A leader with a slow disk keeps answering.
- **Proposals have results.** Each entry carries the id of its attempt, and the waiter belongs to the replica. A
  step-down fails nothing: the committed log or the deadline decides.
- **Leader state is one object** that is dropped whole, and jobs hang off a context that the loop only cancels.

## Changes to the first design

- **We tried to bind the lineage at once.** The plan was to bind a group's random id only once entry 1 is known to be committed,
  and otherwise to replace the log. But two groups of one number both have an entry (1, term 1), so log matching cannot
  tell them apart, and a replica that has acknowledged entries without knowing their fate would have to forget them.
  Formation needs every initial voter with an empty log, so two different first entries need a majority of lost disks.
  That argument was wrong: the simulator restored a backup that held the first entry of an abandoned formation, and the
  replica stayed foreign for ever. A replica that has committed nothing now starts over, with a new id, when it hears from
  a foreign leader that has.
- **A replica with a new id is an implicit learner.** A host has one replica of a group, so the leader keeps one progress
  record per host and counts it only if its id is listed. That saves one membership change per swap.
- **A removed replica keeps its data** until `DeleteGroup`. A removal notice can be stale, and deleting on one could
  destroy a voter.
- **Snapshots are pulled.** The receiver caps its own load, and a long transfer survives leader changes.
- **Damage found at run time does not cost the replica its id.** Its terms and votes are intact, so it replaces the
  unreadable data with a snapshot: its own, if the state machine is past the damage, or else the leader's.
