# Model: watches

## Problem

The planned watch gives a client the state of a prefix, and then each later event once and in order, from any replica. Where
that is impossible, it sends an explicit reset and the state again. [watch.pml](../spec/watch.pml) checks the draft across failovers,
restarts from a database, snapshots, evictions of events and a restore. The design is not built yet.

A *cursor* is (lineage, index, term, ordinal). The main property is that the client's state always equals the group's state at
the client's cursor. **The draft's rules hold, but are not sufficient.**

## Rules

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| A cursor of another lineage gets a reset | Same | `NO_LINEAGE_IN_CURSOR` | Two histories are mixed if a restore reuses a term |
| So does one whose term is not that of the replica's entry at its index. The replica keeps the terms of its events, and of the entry before them, beyond compaction | Same | `NO_TERM_IN_CURSOR` | Two histories are mixed if they have one lineage |
| A watch resumes after the ordinal, also inside an entry | Same | `NO_ORDINAL_IN_CURSOR` | The rest of that entry is skipped |
| A replica that is behind a cursor waits, | Same | `NO_WAIT_FOR_CURSOR` | A needless reset |
| unless it has applied a later term than the cursor's. That is a reset | **Corrected** | `NO_LATER_TERM_CHECK` | An idle, restored group with the same lineage never reaches the index, and the watch hangs |
| An event is published after its entry's changes | Same | `NO_WAIT_FOR_CHANGES` | A read after the event lacks its change |
| A replica's events are complete only after the index at which it has opened its database, | Same | `NO_LIMIT_AFTER_RESTART` | A gap |
| or installed a snapshot | Same | `NO_LIMIT_AFTER_SNAPSHOT` | A gap |
| That limit is the *end* of its entry, so a cursor needs a value for "after the last event of this entry" | **Added** | `NO_ORDINAL_IN_LIMIT` | A client with the first event of entry 1 resumes on a snapshot at index 1, and misses the second |
| The limit is checked before each event, not only when the request starts | **Added** | `NO_LIMIT_CHECK_IN_STREAM` | A snapshot or an eviction passes an open watch |
| A replica that stops or changes its lineage ends its requests | **Added** | `NO_CLOSE_AT_RESTORE` | An open watch continues in the other history |
| The first state and each reset follow a `ReadBarrier` | Same | `NO_BARRIER` | An outdated state, or one of a superseded history |
| No watch begins before the entry that enables events | **Added** | `NO_WAIT_FOR_ENABLING` | The changes up to that entry have no events |
| The state's cursor is read from the same view as the state, not from the event buffer | Same | `NO_CURSOR_FROM_VIEW` | The cursor does not fit the state |
| A progress report has the watcher's own position, not the applied index, and is ordered with its events | **Added** | `NO_ORDERED_PROGRESS` | The cursor passes events that were not sent |
| A client discards the messages of its earlier requests | **Added** | `NO_DISCARD_OF_OLD_REQUEST` | Two streams change one state |
| A client adopts a state's cursor only with its last chunk | **Added** | `NO_CURSOR_AFTER_LAST_CHUNK` | After a failover, it continues from half a state |
| It drops its old cursor when it delivers the reset | **Added** | `NO_CURSOR_DROP_AT_RESET` | Another replica accepts the old cursor, but the caller has cleared its state |

## Rules that are not needed

- **Either the lineage or the term would do, if the other's assumption always held.** Keep both. A cluster's restore
  [derives the lineage](../internal/storage/restore.go) from its arguments, so a repeated restore can have the same one
  (`SAME_LINEAGE`). A restore's term depends on a clock or an operator (`REUSED_TERM`).
- **Resuming needs no barrier.** A replica of a superseded history may even keep serving: it sends a valid prefix of that history.
- **Correctness does not need to know that no replica has the events,** which nobody can know while one is down. Any replica that
  lacks them may reset. Asking the others first only saves a transfer.

## State counts

All pass, with SPIN 6.5.2. There are two replicas, two events in each entry, one restore, and any number of failovers, restarts and
snapshots. Only the first row is in `spec/checks`.

| Model | Macros | States |
|---|---|--:|
| watch | `REUSED_TERM`, 3 entries | 1,745,856 |
| watch | `REUSED_TERM MAX_INDEX=4` | 10,858,313 |
| watch | `SAME_LINEAGE MAX_INDEX=4` | 11,462,641 |

## Not modelled

- Time: when a replica that is cut off stops reporting progress, and when the client moves.
- Flow control and priorities. A watcher that is cut at its byte limit is a request that ends. One message is in flight.
- A second restore, a watch that follows a slot to another group, and an `Apply` that is not deterministic.
- A database that holds another history than its log.
