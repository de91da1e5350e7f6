# Two states of one group both passed `ReadBarrier`

Known from [log-conflicts.md](../log-conflicts.md), and reproduced by a model that tested the known limits.

**Symptom.** After a rollback without a witness, both sides had a leader in one term, took snapshots and restarted. All five hosts then ran
without an error, with two states.

**Cause.** The id that tells two leaders of a term apart is in that term's first entry, which a restart does not replay from before a snapshot.
A leader also kept and sent only the ids of its last eight terms.

**Fix.** A snapshot's record in the log stores the ids of the terms from the log's base to the snapshot. A replica keeps the id of every term of its
log, and a leader adds that of the term at which a follower may match.

**Cost.** About 12 bytes for each such term and snapshot. Snapshots of earlier releases have no ids.

**Tests.** `TestConflictOfTwoLeadersOfOneTermIsDetectedAfterSnapshotsAndRestarts`. `TestConflictingCommittedLogHaltsOneSide` no longer exempts the restart.

**Failed attempt.** The ids cannot follow the hard state: another record embeds that before other fields, which earlier releases would misread.
