# The database of a copy was resumed after many terms without a command (narrowed)

Found by a model that checked why [history tags](database-of-a-copy-resumed.md) were said to leave cases open: an image that ran without
`adopt`, and a second move. In both, the label is acceptable, so only the tag decides.

**Symptom.** An image of a cluster commits a command. The original has over eight more terms without one, and compacts its log. Started beside the
image's database, the original serves the image's write, and lacks its own. It then checkpoints that index, and so refuses its own database.

**Cause.** A replica remembers the starts of its last eight terms, and that of its last command. A tag whose term it had forgotten
contradicted nothing, and was accepted.

**Fix.** The checkpoint stores the index of its last command. A database with a forgotten term is refused if it has a command after that index
and within the checkpoint, or if it has that index in another term. The comparison runs once, at the load.

| Option | Result |
|---|---|
| Refuse every tag whose term is forgotten | Rejected on paper. A `Restore`, and the first tag of a database from 0.4.0, store a term that can begin after the last command. An idle group would lose all its replicas eight terms later |
| Remember every start since the last command | Rejected on paper. An idle group's checkpoint would grow with each election |

**What remains.**

- A copy's database that was restored or first tagged in a term after its last command, whose last command has the same index as the
  original's, and whose label is acceptable. It has the index and the kind of tag that the replica's own database can have. A fix needs the start of the
  last command's term in each offer of a snapshot, which is a change of the protocol.
- An untagged database in a cluster that has not finalized its upgrade to 0.5.0. A rollback to 0.4.0 leaves the host's own database without a tag too.
  Finalizing, which the next upgrade requires, ends that.

**Tests.** `TestDatabaseOfACopyIsRefusedAfterManyTermsWithoutACommand`, `TestRestoredDatabaseIsResumedAfterManyTerms`.
Expected to fail: `TestRestoredDatabaseOfACopyWithTheSameIndexIsRefusedAfterManyTerms`.
