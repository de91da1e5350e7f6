# A database that outlasted its data directory kept its destroyed groups

- **Found by** a model that tested the runbooks.
- **Symptom.** A host lost its data directory, and seven of eight groups were destroyed while it was down. With its database kept, as the runbook
  allows, it became ready with 171 MiB, against 19 MiB on the others. No answer was wrong: a later group with such an id has another lineage.
- **Cause.** `OnDeleted` runs only for a replica that the data directory has. Nothing compared the groups of a database with the catalog.
- **Fix.** `pebblestore` passes the label of each group that no run has read since `Open` to `Disk.IsStateAbandoned`. The host
  answers whether that lineage is destroyed, and has no replica with that id, or a healthy one of another lineage.
  A run that starts meanwhile waits for the deletion, and then finds an empty database.
- **Kept.** Keys without a label, those of another cluster or lineage, and those of a group that has moved away.
- **A loss that the first version caused.** It also deleted the keys of a group that the catalog placed elsewhere. A model that tested it attached the databases of six hosts to the wrong
  ones for 15 s, and 2 to 4 of 12 groups lost all their copies, in 4 of 4 runs. A label names no host. That half was undone, and needs the host's id in the database.
- **Limit.** The database learns of its host from the first group that starts, so a host without any replica frees nothing until it gets one.
- **Wrong guess.** The first test still failed, because `termrafttest` did not pass `SetDisk` on. It does now.
- **Rejected on paper.** A run for each destroyed id of the catalog would call `OnDeleted` for groups that the host never had.
- **Cost.** One request to the catalog for each such group, with a backoff of up to a minute while it has no verdict. Two new methods of `Disk`.
- **Tests.** `TestDatabaseThatOutlastsItsDataDirectoryLosesItsDestroyedGroups`, `TestOnlyTheLabelOfADestroyedLineageIsAbandoned`.
  `...MovedGroups` is expected to fail, and so also shows if that deletion returns.
