# A database that outlasted its data directory kept its destroyed groups

- **Found by** a model that tested the runbooks.
- **Symptom.** A host lost its data directory, and seven of eight groups were destroyed while it was down. With its database kept, as the runbook
  allows, it became ready with 171 MiB, against 19 MiB on the others. No answer was wrong: a later group with such an id has another lineage.
- **Cause.** `OnDeleted` runs only for a replica that the data directory has. Nothing compared the groups of a database with the catalog.
- **Fix.** `pebblestore` passes the label and the applied index of each group that no run has read since `Open` to `Disk.IsStateAbandoned`. The host
  answers from the facts on which it deletes a log: the lineage is destroyed, or a committed membership from that index on has moved the group away.
  A run that starts meanwhile waits for the deletion, and then finds an empty database.
- **Kept.** Keys without a label, those of another cluster or lineage, and those of a group that has moved to a sole voter. A label names no host, so
  those could be that voter's database on the wrong machine.
- **Limit.** The database learns of its host from the first group that starts, so a host without any replica frees nothing until it gets one.
- **Wrong guess.** The first test still failed, because `termrafttest` did not pass `SetDisk` on. It does now.
- **Rejected on paper.** A run for each destroyed id of the catalog would call `OnDeleted` for groups that the host never had.
- **Cost.** One request to the catalog for each such group, with a backoff of up to a minute while it has no verdict. Two new methods of `Disk`.
- **Tests.** `TestDatabaseThatOutlastsItsDataDirectoryLosesItsDestroyedGroups` and `...MovedGroups`, `TestOnlyTheLabelOfADestroyedLineageIsAbandoned`.
