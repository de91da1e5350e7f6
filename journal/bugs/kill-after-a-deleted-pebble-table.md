# A deleted table was lost if the process ended before its copy

- **Found by** the model that wrote [the repair of deleted tables](deleted-pebble-table.md), as its limit.
- **Symptom.** Another program deleted a table, and the host was killed within a second, or the copy did not fit. The next start quarantined the
  database, and only peers or a backup had the table's groups.
- **Cause.** The only other reference to the content was a descriptor.
- **Fix.** While the database is open, each table has a second hard link in `links/`. A repair, `Close` and `Open` link it back, which needs
  no space. The copy remains for a filesystem without hard links, and for a program that deletes the links too.
- **Rejected earlier,** because links double a copy of the directory, and leak after a rollback. Both now apply only to a database that was
  not closed, since `Close` removes them.
- **Cost.** One `link` and one `unlink` for each table, without a sync. Release 0.5.0 ignores `links/`, so after a crash and a rollback it keeps
  the space of obsolete tables until it is deleted, or a later release opens the database.
- **What remains.** Whoever deletes both names, or a table of a stopped host, has destroyed that copy of the data, as with a wiped disk.
- **Tests.** `TestKillDirectlyAfterTheDeletionOfAllTablesLosesNothing`, `TestDeletedTableIsRestoredOnAFullVolume`, `TestObsoleteTablesLoseTheirLinks`.
  The older tests now delete the links too, so that they still test the copy and the quarantine.
