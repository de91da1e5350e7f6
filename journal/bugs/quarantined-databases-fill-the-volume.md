# Quarantined databases were never deleted

- **Found by** a model that read the code of `pebblestore`.
- **Symptom.** Each damaged file left a whole database in `quarantined-*`. Repeated damage filled the volume for good.
- **Cause.** Such a database may hold the last copy of a group, and nothing showed when it no longer did.
- **Fix.** `Open` reads the label and the applied index of each group in it. The directory is deleted once, for each of them, the host's healthy
  replica has reached that index in that lineage (`Disk.IsStateSuperseded`), or the group is [destroyed](kept-database-keeps-destroyed-groups.md).
  A recovery changes the lineage, so a state that it has given up stays. There is no new file, so the quarantines of earlier releases are covered too.
- **Rejected on paper.** Comparing with the label and the index in the new database needs no host. But a label follows its `Restore`, so the state of
  another lineage briefly has the old one.
- **Still open.** A quarantine stays if a label or an index cannot be read, or its manifest is incomplete, and so do the tables of a lost manifest
  record. The data directory could list the groups, but not if it was lost too. `Open` warns of each. That is common: with random damage to small
  databases on real hosts, 6 of 13 quarantines were deleted, and 7 stayed.
- **Cost.** Each start opens the quarantined databases read-only.
- **Tests.** `TestQuarantineIsDeletedOnceItsGroupsAreRestored`, `TestQuarantinesOfTheLastCopiesStayUntilTheGroupIsDestroyed`.
  `TestUnreadableQuarantineIsDeletedOnceAllGroupsServe` is expected to fail.

**A group that was created again,** found by a model that tested `pebblestore`: a quarantine stayed if one of its groups was destroyed and created again on that host.
`IsStateAbandoned` was false while the host had any replica with the id, because a successor that has not run may have staged a snapshot in the live database.
It is now also true once a healthy replica of another lineage has applied an entry. That run has claimed the live keys, so only the quarantine is deleted.
`TestQuarantineIsDeletedOnceItsDestroyedGroupIsCreatedAgain` shows it.
