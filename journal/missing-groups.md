# A group that a backup or a catalog lacked served an empty state

After a restore of a backup with `ExcludedGroups`, `InitialVoters` created the excluded group again, and it answered reads from an
empty state. So did a group that a catalog without a copy had forgotten. Only `--join` prevented that.

| Option | Result |
|---|---|
| Never create by `InitialVoters` after any restore or rebuild | Safe, but every restored program would need `CreateGroup` for each new group |
| List the omitted ids in the backup | Chosen. It includes the destroyed ids, and carries over to the restored cluster's own backups |
| Without such a list or a copy, create only on request | Chosen for the remaining cases. The catalog stores that, and passes it on to its successors |

An omitted id stays pending until the fill ends, because another host may have got a file that has the group. A catalog without a
list records an id as destroyed at its first enrollment, so the hosts need no new kind of answer, and stop enrolling.

Before finalization a backup has no list, so that the previous release can restore it. A rebuild before finalization cannot store
the rule either: replicas of the previous release would apply the same enrollments differently.

## A copy is no proof either

A rebuild or recovery follows the loss of a majority, so the surviving copy may predate a group whose replicas are all lost. A test
showed such a group serving an empty state.

| Option | Result |
|---|---|
| Refuse a rebuild without `--finalize` | Covers neither an outdated copy nor `recover`, and ends the rollback |
| Create if one initial voter has kept its directory | Wrong once the group has moved, or the initial voters have changed |
| The agent enrolls only in requested groups once the catalog has been replaced | Chosen. The lineage's counter already stores that, so it needs no finalization, and covers the recoveries of earlier releases |

The cost is that such a cluster needs `CreateGroup` for each later group. Initial voters that all run the previous release still create one.

**Tests.** `test/integration/missing_groups_test.go` and `replaced_catalog_test.go`.
