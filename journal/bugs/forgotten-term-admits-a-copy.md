# The database of a copy was resumed after many terms without a command

Found by a model that checked why [history tags](database-of-a-copy-resumed.md) were said to leave cases open: an image that ran without
`adopt`, and a second move. In both, the label is acceptable, so only the tag decides.

**Symptom.** An image of a cluster commits a command. The original has over eight more terms without one, and compacts its log. Started beside the
image's database, the original serves the image's write, and lacks its own. It then checkpoints that index, and so refuses its own database.

**Cause.** A replica remembers the starts of its last eight terms, and that of its last command. A tag whose term it had forgotten
contradicted nothing, and was accepted.

**Fix.** When a replica captures a snapshot, it asks its database for the stored tag, and records that tag's id in the snapshot's record. From then on its
own database has that tag, or one of the snapshot's term or a later one. So a tag of an earlier term that the replica has forgotten must be the recorded one.
Nothing is inferred from the starts, no tag changes, and the field is never sent, so a mistake could not spread.

**Cost.** One call of `LoadHistoryTag` and 13 bytes for each snapshot of a database. The field is ignorable, and needs the finalization of 0.5.0.
With tags added to its databases for one run, the simulator passed 500 seeds. In all 48 loads with a tag before the snapshot's term, that was the recorded one.

**Two earlier attempts, both undone.** Each made hosts refuse their own databases, and stalled healthy groups. That needs no operator's mistake, unlike
this bug, so it is worse. Models showed both on real processes, after the attempts had passed their tests.

| Attempt | Result |
|---|---|
| 1 (7bf81d99). Refuse a forgotten tag if the database has a command after the checkpoint's last one, or has that index in another term. Take the last known start before that command for its term's | The known starts have gaps after the installation of a snapshot. Three of five voters refused their own databases, and served nothing |
| 2 (c46dda0c, 2638e2d9). Record the start of the last command's term in each snapshot, store it as the tag of a `Restore`, and compare only with it | The apply worker inferred that start from its position. A snapshot that ended a replay left an earlier term's start, which spread with each stream as a false tag. After a restart of all five hosts, 1 to 3 of 8 groups stalled with default settings, and 6 with a `SnapshotLogBytes` of 64 MiB. None did in 0.5.0 |
| Set that start only at the load and when a command is applied | Not built. It would be a third attempt without time for independent tests, and a false tag is durable and spreads |
| Refuse every tag whose term is forgotten | Rejected on paper. A `Restore`, and the first tag of a database from 0.4.0, store a term that can begin after the last command. An idle group would lose all its replicas eight terms later |
| Store a new tag in the label before the replica forgets the old one's term, and then refuse every forgotten tag | Not built. It infers nothing, and would also cover the databases that 0.5.0 has restored |
| Remember every start since the last command | Rejected on paper. An idle group's checkpoint would grow with each election |

The [starts that reveal a rollback's conflict](snapshot-overwrites-a-conflict.md) came with the second attempt, and stay. They are copied from a log that
contains the snapshot, and never become the tag of another term.

**What remains.** An untagged database in a cluster that has not finalized its upgrade to 0.5.0. A rollback to 0.4.0 leaves the host's own database without a
tag too. Finalizing, which the next upgrade requires, ends that. A forgotten tag is also accepted beside a snapshot that records none: one that release 0.5.0
wrote, one from a peer or a backup, or one of a database that has applied no command since 0.4.0. The replica's next snapshot ends the first two.

**Tests.** `TestDatabaseOfACopyIsRefusedAfterManyTermsWithoutACommand`, `TestRestoredDatabaseOfACopyWithTheSameIndexIsRefusedAfterManyTerms`,
`TestDatabaseThatAnEarlierReleaseRestoredInACopyIsRefusedAfterManyTerms`, `TestHostThatWasRestoredFromAPeerRefusesAnotherForgottenTag`.
Against false refusals: `TestRestoredDatabaseIsResumedAfterManyTerms`, `TestDatabaseThatWasRestoredFromAPeerIsResumedAfterManyTerms`,
`TestGapInTheTermStartsDoesNotContradictTheLastCommand`, `TestDatabasesFromAHostWhoseReplayASnapshotEndedAreResumed`.
Expected to fail: `TestDatabaseOfACopyIsRefusedBesideACheckpointOfAnEarlierRelease`, `TestUntaggedDatabaseOfACopyIsRefusedBeforeTheFinalization`.
