# Restoring one group into a running cluster

## Problem

The only restore made a new cluster, with new certificates. One lost group, or one entry on which every replica panics,
cost an outage of all the others.

## Options

| Option | Result |
|---|---|
| Restore offline into one host's directory, as `recover` does | Rejected on paper. It stops a host, and two runs on two hosts both serve until the catalog compares them |
| Install the backup as a snapshot of the running group | Rejected on paper. It needs the majority that may be gone, and equal indexes would have two histories in one lineage |
| Upload the backup to every voter | Rejected on paper. Different files give different states, and a minority could elect an empty log |
| One voter, and the others as learners | Rejected on paper. Writes are acknowledged with one copy, and nothing proves that the old replicas are gone |
| A creation in the catalog, whose first entry no voter stores | Chosen. One compare-and-set draws the lineage and the term, and names the one host that may store a log. The empty voters elect it and catch up |

The restore never destroys a group itself, so a second run cannot undo the writes after the first.

## Why it cannot fork

- The host stores the backup only into the empty replica that the record names, in one write. A replica that has had a log
  has another id.
- Only the last entry names all voters. A follower with a part of the backup is a learner, and cannot be elected.
- A voter enrolls only after it has deleted its old replica. After a forced destruction the record keeps the old voters,
  and the restore is refused while a majority of them neither enrolls nor is excluded from the cluster.

## Wrong guess

The backup's entries cannot be lost to another leader, so the first version marked them as committed at once. The agent
then reported the group before the write was durable, the catalog dropped the replica ids, and a repeated restore was
refused for a group without data. The test that cuts the power at every step failed at 19 of 30 steps. The entries now
commit in the ordinary way, and the catalog ignores the snapshot's membership, whose term is too low.

## Limits

- The old voters are the catalog's hint, which can lag, so the restore [also asks them](bugs/restore-misses-unrecorded-voters.md).
- A forced destruction of a restore that is still in progress is like that of any running group: its hosts can serve until
  they hear of it.
- A backup without a snapshot cannot replace a non-empty database of a `PersistentStateMachine`. Only that of a stopped
  replica has none.
