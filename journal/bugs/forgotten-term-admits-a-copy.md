# The database of a copy was resumed after many terms without a command (narrowed)

Found by a model that checked why [history tags](database-of-a-copy-resumed.md) were said to leave cases open: an image that ran without
`adopt`, and a second move. In both, the label is acceptable, so only the tag decides.

**Symptom.** An image of a cluster commits a command. The original has over eight more terms without one, and compacts its log. Started beside the
image's database, the original serves the image's write, and lacks its own. It then checkpoints that index, and so refuses its own database.

**Cause.** A replica remembers the starts of its last eight terms, and that of its last command. A tag whose term it had forgotten
contradicted nothing, and was accepted.

**Fix.** The checkpoint stores the index of its last command. A database with a forgotten term is refused if it has a command after that index
and within the checkpoint, or if it has that index in another term. The comparison runs once, at the load.

A `Restore` stored the tag of its snapshot's last term, which can begin after the last command, so that only the index was compared.
A snapshot of a database now records the start of its last command's term, in three ignorable fields. The receiver remembers that start,
and the `Restore` stores it as the tag. That costs about 25 bytes in such a snapshot's record and offer, and no new protocol version.

| Option | Result |
|---|---|
| Refuse every tag whose term is forgotten | Rejected on paper. A `Restore`, and the first tag of a database from 0.4.0, store a term that can begin after the last command. An idle group would lose all its replicas eight terms later |
| Remember every start since the last command | Rejected on paper. An idle group's checkpoint would grow with each election |
| Derive the tag of a `Restore` from the starts that the replica knows | Rejected on paper. That list has gaps, so the last start before the command may be of an earlier term, and the replica would refuse its own database |

**A regression of the first fix.** It took the last known start before the last command for that of the command's term. After the
installation of a snapshot, the known starts have gaps. So hosts refused their own databases, and three of five voters served nothing. A model
showed that on real processes. The comparison now uses only the start that the checkpoint itself records, and refuses nothing without one.
Test: `TestGapInTheTermStartsDoesNotContradictTheLastCommand`.

**What remains.**

- A copy's database whose tag names a term after its last command, whose last command has the same index as the original's, and whose label is
  acceptable. Such a tag comes from a `Restore` by release 0.5.0, from a snapshot of that release or of a backup, or from the first tag of a
  database from 0.4.0. The replica's own database can have the same kind of tag, and must open. A fix that was not built: store a new tag in the label
  before the replica forgets the old one's term, and then refuse every forgotten tag.
- An untagged database in a cluster that has not finalized its upgrade to 0.5.0. A rollback to 0.4.0 leaves the host's own database without a tag too.
  Finalizing, which the next upgrade requires, ends that.

**Tests.** `TestDatabaseOfACopyIsRefusedAfterManyTermsWithoutACommand`, `TestRestoredDatabaseIsResumedAfterManyTerms`,
`TestRestoredDatabaseOfACopyWithTheSameIndexIsRefusedAfterManyTerms`, `TestDatabaseThatWasRestoredFromAPeerHasTheTagOfItsLastCommand`.
Expected to fail: `TestDatabaseThatAnEarlierReleaseRestoredInACopyIsRefusedAfterManyTerms`.
