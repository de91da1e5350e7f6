# The database of a drill was resumed beside the original's log

The journal admitted it, and a model that reran such limits showed four ways: a drill before the finalization, one at the same
addresses, a second move, and a replaced end of the log. The host served the drill's writes, and lacked acknowledged ones.

## Cause

A history id describes where a directory has run, and not what its log holds. In these cases the labels were equal or acceptable.

## Fix

A `HistoryTagger` stores, with its applied index, the first index, the number and the random id of that entry's term. Every copy of a
cluster elects its own leaders, so that identifies the entries. The host compares it with its log before it resumes the database, also
as a sole voter. A checkpoint keeps the id of its last command's term. If a leader later replaces entries that the database claims, the replica halts before it serves.

| Option | Result |
|---|---|
| The id in the label | Rejected on paper. Both earlier releases halt at a label that they cannot parse, which would break a rollback. Each election would also cost a sync |
| A hash of the entries in `pebblestore`, as `StateHasher` | Rejected on paper. It needs other voters, and reads precede the check |
| Compare during the replay only | Rejected on paper. The applied index would have to go back for the restore |

**Cost.** Up to 30 bytes in each batch, and one read of the log at each start.

**What remains.** Before the upgrade is finalized, a database without a tag is accepted. If the
log has compacted that term's start without learning its id, as under an earlier release, only the term's number is compared, as far as it is known.

**Tests.** `TestDatabaseOfACopyWithTheSameLabelIsRestored`, `TestSoleVoterWithTheDatabaseOfACopyWaitsForItsOwn`. With tags added to
its databases for one run, the simulator refused no correct database in 1,200 seeds.

## The tag is required

Without a tag, the host learns only a label and an index from the database, and both can equal the original's. So `HistoryTagger` is part of
`PersistentStateMachine`, and the hard state records that the database has a tag. Only then is an untagged one refused.

| Option | Result |
|---|---|
| Refuse every untagged database after the finalization | Rejected on paper. An idle group never stores a tag, so all its replicas would stop |
| Set the flag when a tag is loaded | Rejected on paper. The tag may be unsynced, and a power loss would leave a correct database without it. The flag follows a `SyncState` |
| A new method that stores a tag without an entry | Rejected on paper. It would break the databases that already have tags. The label carries that first tag instead |

A program whose two methods are stubs would be refused on every replica at its next start. So the replica halts after the first entry that leaves
no tag, and withdraws the flag. A crash between that entry and the withdrawal still leaves the database refused, and kept.

**Tests.** `TestUntaggedDatabaseOfACopyWithTheSameLabelIsRestored`, `TestIdleDatabaseOfAnEarlierReleaseIsTaggedAtItsFirstStart`,
`TestDatabaseThatStoresNoTagHaltsAndIsResumedByTheCorrectedProgram`.
