# `recover` deleted entries that a survivor held

Found by a model that reviewed the planner. It had two causes.

## A survivor with later entries was passed over

A replica with a damaged snapshot or a diverged state could not be the source, so an older log won and the later one was deleted. A log that
damage had shortened was promoted as if it were whole. A lost database was refused, but that refusal stopped every group of the directory.

All four are now one rule, in `checkLoss`: a group is refused if any survivor stores a later position than the source, in its log or in its
quarantined files. The other groups are recovered. `--accept-loss` names the groups that may lose those entries.

Joining an older survivor's snapshot to the later log would lose nothing. It needs a transfer between stopped hosts, and was not built.

## The other logs were deleted before the source had served

If the source then failed, lacked its database or was refused by its peers, no copy was left.

| Option | Result |
|---|---|
| Give the other logs the new lineage offline, so that they continue as learners | Saves the transfer, and never leaves one copy. Rejected: the lineage must then follow from the reports, so two recoveries from the same reports share it. A recovery that is refused after its start could not be undone |
| Delete at the first heartbeat of the new lineage | A heartbeat shows neither that the leader has its state, nor which entries its recovery has kept |
| **Keep the log under a new replica id, and ask the recovered group** | Chosen |

The hard state stores the retention, and the membership stores `RecoveredAfter`, the last entry that the recovery has kept. A replica that has
applied an entry of its leader answers with that position. The survivor deletes its log if the position covers it, or if the operator has accepted
the loss. Until then the replica applies nothing, so the same state machine can take the new log. The agent deletes the catalog's retained log,
because a recovered catalog leads before it is confirmed.

**Cost.** The retention is a tagged field, so it needs a finalized upgrade.

## What the simulator found

The first 10,000 runs of `TestRecoverySeeds` showed five defects. A seed replays only until the code changes, so each has an integration test too.

| Seeds | Defect |
|---|---|
| 788, 1685 | After an accepted loss, the check for a stuck state machine waited for the deleted log's commit index, so the replica was never promoted |
| 2808, 4897 | The catalog's retained copy counted as newer after its loss was accepted, so the source deleted the recovered catalog |
| 809 | A repeated recovery kept a source that had lost its snapshot since, although another survivor retained a usable log |
| 485, 524 | Only the leader answered, so a former member that knew only followers kept its log for ever |
| 2414 | A repeated recovery took a source that had campaigned for one that had served, and deleted the retained log. Only a running host now decides that |

Two more appeared once in several thousand seeds:

- **A former member kept its log for ever after two recoveries.** The second one passed over a replica of an earlier lineage, and replaced the
  `RecoveredAfter` that covered it. Across a term jump the new position proves nothing. Storing a list of all positions would change the format.
  Instead the planner uses the source's old position while it still exists, and lets that log last until the group serves.
- **A power loss during `recover` dropped writes that a killed process had not synced,** which the report had counted. `recover` refuses, and asks for
  new reports. That is correct, so the simulated operator now inspects again, but only if the host had no power loss before its report.

## A survivor deleted its log before it had the recovered one

On real processes, wiping the source 150 ms after its first answer left two of six groups without a copy.

| Option | Result |
|---|---|
| Delete only once the group has a second voter | Enough for a former member. Survivors that are the only learners would wait for each other |
| Export the log to a file first | Rejected on paper: a second copy of the state, and a restore by hand |
| Relabel the log with the new lineage | Rejected on paper: every stored membership would have to be rewritten by a running host |
| **Delete the log only in memory, and accept nothing but a snapshot** | Chosen. One write holds the deletion, the new hard state and the snapshot |

Until that write the replica's new id exists only in memory. That is safe, because a crash loses the id together with everything that it
has promised. The catalog's retained log is still deleted first, since a catalog can be rebuilt from the groups.

**Tests.** `recover_refusal_test.go` and `recover_retention_test.go` in `test/integration`.
