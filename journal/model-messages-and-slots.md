# Model: messages between groups, the backup cut and slots

## Problem

In the planned design, `Apply` puts messages into a replicated outbox, and a leader job delivers them. Backups are consistent
across groups, and keys move between groups in *slots*. The draft had been corrected only by reading.
[outbox.pml](../spec/outbox.pml), [cut.pml](../spec/cut.pml) and [slot.pml](../spec/slot.pml) check it. The design is not built yet.

**Delivery, moves and sessions hold until a group is restored. The draft's hold and its handling of a restore were replaced.**
"Restore" includes `recover` here. Both give the group a new lineage.

## Messages

Each side of a pair stores the other's lineage in its replicated state, at the first contact. A pair that *stops* delivers
nothing more, and reports what may be missing or repeated.

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| The destination applies only the next sequence number | Same | `NO_DUPLICATE_CHECK`, `NO_GAP_CHECK` | A duplicate, or a gap |
| The outbox's limit refuses only clients' commands, never a message | Same | `NO_EXEMPTION_FROM_LIMIT` | Two full outboxes block each other |
| A delivery has the source's lineage. Another one than the stored one stops the pair | Same | `NO_SOURCE_LINEAGE` | A restored source reuses sequence numbers unnoticed |
| An acknowledgement has the destination's lineage, with the same effect, | Same | `NO_DESTINATION_LINEAGE` | A delayed one removes a message that the restored destination lacks |
| and the source's. The source ignores one for another lineage | **Added** | `NO_LINEAGE_IN_ACKNOWLEDGEMENT` | A delayed one removes a new message with the same number |
| A group that is restored alone announces its lineage to *every* group, as an entry there, since it may have forgotten a pair | **Added** | `NO_ANNOUNCEMENT` | An idle pair never reports its loss |
| The recipient stores that lineage even if it knows no such pair | **Added** | `NO_BINDING_AT_ANNOUNCEMENT` | It later applies a delayed first message of the old lineage |
| It replies with its own, which the restored group treats in the same way | **Added** | `NO_LINEAGE_IN_REPLY` | Two restores hide each other |
| A cluster's restore translates the stored lineages to the new ones, | **Added** | `NO_TRANSLATION` | Every pair stops after a consistent restore |
| but only those that match the peer's in the backup | **Added** | `NO_EXACT_TRANSLATION` | A broken pair continues |

An id in the replicated state, which only the restore of a single group replaces, would make the last two rules unnecessary. That is
not modelled. Either way `Apply` must take its own group's id from an entry: `recover` rewrites the lineage of earlier memberships,
so replaying an old entry must not read the current one.

## The backup cut

A *hold* is an entry. While it is in force, `Apply` refuses deliveries and acknowledgements, and their jobs retry. Commands, and the
messages that they send, continue. Its release and its expiry are entries too. Without any one of these rules, a message in the
backup is received but not sent, or has left the outbox but is not received.

| Rule | Draft | Switch | Counterexample |
|---|---|---|---|
| A hold stops receipts, | Same | `NO_HOLD_OF_RECEIPTS` | A sends after its view, and B receives before its own |
| and removals from the outbox | **Added** | `NO_HOLD_OF_REMOVALS` | B is released and receives, and A removes the message before its view |
| All groups have committed their holds before any pins a view | **Added** | `NO_WAIT_FOR_HOLDS` | The same, before A's hold |
| The backup then lists the groups again, and repeats that until no new one lacks a hold | **Added** | `NO_SECOND_LISTING` | A group that the backup lacks has received a message |
| Each view follows a `ReadBarrier` that begins after that | **Added** | `NO_BARRIER_AFTER_HOLDS` | A lagging source has applied A's hold, but not a later send that B received before its own hold |
| The view itself must show the hold in force, or the backup fails. That includes a second view after a source has failed | **Added** | `NO_HOLD_IN_VIEW` | The same, after A's hold has ended |
| A hold is identified by its entry's index, not by the backup | **Added** | `NO_HOLD_INDEX` | A delayed duplicate renews a hold that had ended |

| Option | Result |
|---|---|
| The draft: hold only deliveries, until every group has pinned a view, and fail at any expiry (`RECEIPT_HOLD`) | Safe only if no group is created meanwhile (`FIXED_GROUPS`), and no view is pinned after the first release (`NO_FINAL_VIEWS`). Both of its own rules are needed (`NO_WAIT_FOR_VIEWS`, `NO_FAILURE_AT_EXPIRY`) |
| Hold removals too, and check each view | Chosen. **A group can be released as soon as it has pinned its own view, and a later expiry does not matter.** A second view needs the same hold, so pin on two replicas, or repeat the backup if a source fails |

## Moves and sessions

The source freezes the slot and sends it, the destination activates it, and the source deletes its copy after the acknowledgement.

| Rule | Draft | Switch | Without it |
|---|---|---|---|
| A frozen slot serves no command and no read | Same | `NO_FREEZE` | Two groups serve it |
| An acknowledgement deletes only the copy with its epoch | **Added** | `NO_EPOCH_IN_ACKNOWLEDGEMENT` | The slot returns and is frozen again, and the first move's acknowledgement deletes it |
| After `Unknown`, the client asks the same group, with the same sequence number. After a refusal it uses a new one | Same | `NO_SAME_GROUP_AFTER_UNKNOWN` | A call is applied twice |
| The session stores a refusal | Same | `NO_STORED_REFUSAL` | The same, after the slot returns |
| `Apply` reads the session before it checks the slot. Nothing outside `Apply` may refuse a retry for its slot | **Added** | `NO_SESSION_CHECK_FIRST` | The same |
| An evicted session's call stays `Unknown` | Same | `NO_UNKNOWN_AFTER_EVICTION` | The same |
| The restore of a single group evicts all its sessions | **Added** | `NO_EVICTION_AT_RESTORE` | A applies a call and moves the slot to B. The restored A has the session without the call, and refuses the retry for its slot. B applies it again |

## Slots after a restore

The draft let a restored group ask the others for their epochs, and the highest won.

| Option | Result |
|---|---|
| The draft | Not sufficient. A slot in transit has no owner who could report it, and a move that is still in flight activates a second owner. The switches `NO_REPORT_OF_FROZEN_COPY` and `NO_ROUND_IN_MOVE` show both |
| Each restored group decides alone, but sources keep a record of finished moves, and a report fences the old lineage | Modelled and rejected. With two restores in turn, the first erased the only record, and nobody owned the slot. With two at once, one group decided before the other's delayed move was fenced, and two served it |
| One numbered *round* for the whole key space | Chosen. It needs no record of finished moves, and restores may overlap |

One coordinator runs a round. Its number must exceed all earlier ones, so it cannot come from a group that may be restored.
Groups keep serving the slots that they own throughout.

| Rule | Switch | Without it |
|---|---|---|
| 1. A restore freezes all the group's slots and pauses its moves. It needs a round that it enters afterwards | `NO_FREEZE_AT_RESTORE` | Two owners |
| 2. Every group commits an entry with the round's number, whose result is its report. From there it is paused: it freezes no slot, | `NO_PAUSE_OF_FREEZES` | Two owners |
| and activates none. It also deletes no frozen copy, which the round may choose; that has no switch | `NO_PAUSE_OF_ACTIVATIONS` | Two owners |
| 3. A move has the number of its source's last round. A destination in a later round discards it | `NO_ROUND_IN_MOVE` | Two owners |
| 4. A report has the epoch of each owned or frozen copy | `NO_REPORT_OF_FROZEN_COPY` | A slot in transit is lost |
| 5. With the reports of all groups, the coordinator chooses the highest epoch. Without any copy, an operator must accept the loss | `NO_WAIT_FOR_ALL_REPORTS` | Two owners |
| 6. Each group commits the decision: the winner activates its copy, the others delete theirs, and the pause ends. A group ignores a decision of another round, | `NO_ROUND_IN_DECISION` | No owner |
| or for another lineage than the one that reported | `NO_LINEAGE_IN_DECISION` | No owner |
| 7. An epoch is (round, moves). A move raises the second part, | `NO_NEW_EPOCH` | An older copy wins |
| and an activation by a round sets the first | `NO_ROUND_IN_EPOCH` | A backup of an abandoned history ties with the owner |

A rule that a serving group beats any frozen copy proved unnecessary: with rule 7, it always has the highest epoch.

## State counts

All pass, with SPIN 6.5.2. `outbox` has two groups and three messages. `cut` has three groups. `slot` has three groups, two moves
and one restore, unless the macros say otherwise. `spec/checks` has smaller runs.

| Model | Macros | States |
|---|---|--:|
| outbox | `MAX_RESTORES=3 REPLIES` | 3,899,333 |
| cut | `MAX_MESSAGES=2` | 51,237,096 |
| slot | `CLIENT` | 3,335,498 |
| slot | `MAX_BACKUPS=2 MAX_RESTORES=2 MAX_MOVES=3` | 4,091,873 |
| slot | `MAX_BACKUPS=2 MAX_RESTORES=3` | 12,254,278 |

## Not modelled

- The three models are separate. A cluster's backup can hold half a round, or a move to a group that was created after the cut, so
  run a round after a cluster's restore too.
- Replicas of the old lineage that still commit after a restore. Only their delayed messages remain.
- Destroyed groups, the report of a stopped pair and its restart, a delayed announcement, and groups that join the key space during a round.
- A slot of several messages, room in the outbox for a move, several slots, and a read that runs while its slot is frozen.
