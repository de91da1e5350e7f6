# Splitting the event loop

At 7812fe8 every policy of a host was a method of `Loop`, and could write the state of every other. A test of one fenced
proposal built two loops and ran them for 3,000 steps. `storage` and `apply` imported the loop for its types, and the loop
wrote ten exported fields of `raft.Replica`.

There is still one event loop. State that has a rule of its own moved into a package that is tested without the loop.

## Counts

| | 7812fe8 | c531434 |
|---|---|---|
| Fields of `Loop` | 29 | 27 |
| The same, with its unexported structs expanded | 86 | 54 |
| Methods of `Loop` | 151 | 128 |
| Files and lines of `loop` | 31 and 3,771 | 28 and 2,922 |
| Lines of `proposal`, `peer`, `transfer`, `replay` and `task` | 0 | 1,989 |
| Lines of `admission`, `deadline`, `health` and `leadership`; before, of the ledger and the watchdog | 273 | 1,046 |
| Lines of `raft` | 3,002 | 3,719 |
| Exported fields of `raft.Replica` | 10 | 0 |
| Controllers, and those of them with their state in `loop` | 16 and 14 | 15 and 6 |
| Tuning constants in `loop` | 31 | 14 |
| Tuning constants in all of the above, without `raft`, which has 5 at both | 32 | 43 |

The total has grown. The same period added the catalog, suspicion, the handling of full disks and the replay budget, and
each package boundary costs accessors and comments.

Method: test files are left out, and lines are those of `wc -l`. The rest is counted on the `go/ast` of each package.
"Expanded" replaces each field whose type is an unexported struct of `loop` by that struct's fields, one level deep. A
tuning constant is a name in a `const` declaration without `iota`; a literal such as the 2 in `ElectionTimeout/2` is not
counted. A controller is state with a rule that limits, delays or moves work. That is a judgement, so here is the list:

| At 7812fe8 | At c531434 |
|---|---|
| The ledger's limit, congestion, the attempt window | `admission` |
| The watchdog, the loop's deadline | `deadline` |
| Saturation | `health.Monitor` |
| Slowness, draining | `leadership.Standing` |
| Balance | `leadership.Balancer` |
| Slots and chunk sizes of incoming snapshots | `transfer.Receiver` |
| Rollback verification | `peer.Table` |
| None | Suspicion, in `health`; `replay.Scheduler` |
| Fitness; idle ticks and housekeeping; the election rate; snapshot saves; disk reads | The same five, in `loop` |
| None | Disk space, in `loop` and `raft` |

At 1453ebf, with batches, placement and persistent state machines, `loop` has 4,062 lines and 19 tuning constants. With the
packages above, except `raft`, it has 7,843 and 59. `admission.Intake` is one more controller. The wiring and shutdown of a
host have moved from the root package to `host`.

## Evidence that behaviour is unchanged

Each of the five commits has the same `sim.Report` digest and counts as its base on seeds 1 to 200. A digest covers every
frame sent. The 31 planted defects that were run again, which include all that changed files, are still caught.

With equal traces, allocations can be compared. The 200 seeds make about 20.0 million:

| Step | Change | Cause |
|---|---|---|
| `task` | +0.22% | A `loop.Completed` for each completion of a task. An applied entry has none |
| Accessors of `raft.Replica` | None | |
| `proposal`, `peer`, `transfer` | +0.15% | Constructors, once for each start of a host, by the difference of two heap profiles |

Time was not measured.

## Options

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How does a handle find its replica from another package? | An index into the running list, checked against the handle | A field of type `any`; a map look-up for each call |
| How does a completion reach the loop? | A sealed `task.Completion`, wrapped in one event | A second input queue, which would lose the order between completions and commands |
| How does `proposal` reach the protocol? | A concrete `*raft.Replica`; its tests connect two real replicas | An interface, which costs indirect calls for each entry |
| How does `peer` act on replicas? | It returns what the loop must do, as `DetectRollback` does | Callbacks, which would hide the order of the effects of one frame |

`proposal` keeps two callbacks, to publish a view and to request a snapshot. A caller must find the new leader in the status
when its transfer returns, so the publication cannot wait for the end of the flush. Proposals and reads use neither.

## What stayed

Snapshot saves, compaction and the choice of a replay portion are still methods of `Loop`. Each of them reads the applier's
state, the pending write and the log together, so only the replay budget and the incoming transfers had a narrow boundary.
Moving the rest needs the applier and the write queue as types first.
