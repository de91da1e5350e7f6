# A database that outlasts its data directory keeps its destroyed groups

This bug is open.

- **Found by** a model that tested the runbooks.
- **Symptom.** A host lost its data directory, and seven of eight groups were destroyed while it was down. With its database kept, as the runbook
  allows, it became ready with 171 MiB, against 19 MiB on the others. No answer is wrong: a later group with such an id has another lineage.
- **Cause.** `OnDeleted` runs only for a replica that the data directory has. Nothing compares the groups of a database with the catalog.
- **Why it is open.** A host learns of a database only through the state machine of a group that it starts. A fix needs a public way to list
  the groups and labels of a database, and evidence from the catalog that this lineage was destroyed or moved off the host, since the keys may be
  the last copy. No attempt has been made yet.
- **Workaround.** Delete the database together with the data directory, if the other replicas are healthy.
- **Test.** `TestDatabaseThatOutlastsItsDataDirectoryLosesItsDestroyedGroups` is expected to fail.
