# A recovery of a destroyed group could pass for one of its successor

Found by a model that read the catalog's code. A recovery adds one to a lineage's 16-bit counter, so counters within 64 of each other
count as one group. A new lineage avoids only the last destroyed one, and is that close to each earlier one in about 1 of 500 cases.

**First fix.** The recovered host stores the exact lineage that it has replaced. If the catalog lists that as destroyed, the host neither
reports the recovery nor serves.

**Cost.** That replica stays until `DeleteGroup`, as its status says.

**Test.** `TestRecoveryOfADestroyedGroupDoesNotPassForOneOfARelatedLineage`.

**What remained.** The offline plan, and a host that the catalog does not answer, had only the counters. `drawLineage` runs in the catalog's
`Apply`, so avoiding every destroyed lineage there would make replicas of two releases diverge, unless a new protocol version guards it.
It also cannot work for ever, since the counters run out after 500 to 1,000 groups with one id. The proposer cannot choose a safe random
value either: the draw also depends on the command's position.

## Second fix: the origin

The same comparison deleted a forgotten group's replica once its successor was destroyed, which failed
`TestDestroyGroupDeletesNoLogOfAForgottenGroupWithTheSameID` in 4 of 1,733 runs. It also omitted that replica from a stale backup, and made
`restore` accept unrelated groups.

`recover` and `restore` run outside `Apply`, so they may choose any bits. They now keep 20 of the 47 random ones. `HaveSameOrigin` holds for
1 of 500 million unrelated pairs. The other 27 bits separate two recoveries of one lineage, except in 1 of 130 million cases.

| Decision | With adjacent counters and different origins |
|---|---|
| Delete a replica after a destruction | It is kept, and [halts](destroyed-group-serves-from-a-kept-replica.md) |
| `backup --allow-stale` | It saves the local replica, or fails if no record is available |
| `restore`, `restore-group` | They refuse |
| The plan of `recover` | The logs decide: a recovered one has the earlier terms, and a successor's begins with a jump. If it is compacted, `recover` [refuses, unless only the newer one has a majority](recovery-plan-without-an-origin.md) |
| Report a replica to the catalog | `Apply` is unchanged. A host's first answer has every record with a destruction, so it halts a replica with a destroyed origin instead of reporting it |
| Resume a database after a recovery | It is refused, if the recovery has kept the origin. See the third fix |

**Cost.** A recovery by an earlier release has kept no origin, so its lineage looks like that of a successor, with the results above.

**Tests.** `TestForgottenGroupWithANearbyLineageIsKept`, `TestStaleBackupSavesAForgottenGroupWhoseSuccessorDoesNotServe`, which now forces the
collision, `TestUpgradedClusterContinuesOnlyItsOwnGroups`, `TestAdjacentCountersAloneSupersedeNoReplica`,
`TestServedRecoveryOfADestroyedGroupHaltsWithoutAReport` and `TestDestroyedReplicaIsNotPreferredToASuccessorWithAnAdjacentCounter`.

| Option | Why it was rejected, on paper |
|---|---|
| Record every lineage of a group in the catalog | It needs a protocol version, and helps neither `recover` nor `restore` |
| Mark new recoveries, and trust the counters of unmarked lineages | A creation is unmarked too, so the deletion would remain |
| Let `recover` keep the older replica when it cannot tell | Survivors lose their fences, so an old majority among them could serve again |

**A safe refusal.** A replica from before an earlier release's recovery outlasts the destruction (`TestForgottenGroupWithANearbyLineageIsKept`).

**The draw.** A catalog that has forgotten the current group rejects its report if its counter follows that of a destroyed one; this effect was
found by reading the code. Under the rules of protocol version 6, a new lineage therefore avoids the last 250 destroyed ones
(`TestNewLineageIsUnrelatedToEveryDestroyedOne`). It remains possible, with the data kept, for an id with more destructions, or one that was last
created before the finalization. `TestNewLineageIsNoRecoveryOfAnyOfHundredsOfDestroyedOnes` is expected to fail. The catalog could compare origins for the lineages
that it has drawn after a finalization, but its records do not say which those are.

## Third fix: the database

A destroyed group's database with an adjacent counter was resumed if it was mounted after `recover`. The replaced lineage shows whether the
recovery has kept the origin. If so, the database's label must have that origin too. The recovery's record ends once the replica has led,
even with a refused database, so the registry keeps the lineage until a start finds the database resumed.

Requiring the exact replaced lineage was rejected on paper: a repeated recovery by fd99a5c overwrites it, and the right database would be refused.
After a recovery by an earlier release, the counters therefore still decide.

**Cost.** One optional field in the registry. A database is refused if it was never resumed between an earlier release's recovery, after which its
replica has led, and a second recovery by this release.

**Tests.** `TestDatabaseWithAnAdjacentCounterIsNotResumedAfterARecovery` and `TestDatabaseIsResumedAfterARecoveryThatKeptNoOrigin`.
