# A restore took a group from another cluster

Found by a model that tested the operator's tools. `restore` preferred an unrelated cluster's group, and `restore-group` accepted a
backup of another upgraded cluster.

## Cause

Any term from a clock counted as the continuation of a group in another cluster. All upgraded and restored clusters have the same
incarnation.

## Fix

A restored lineage now counts one more recovery than its source, and only such a lineage continues another. Without a drawn
incarnation, `restore-group` requires that the catalog has destroyed the backup's lineage, or a recovery of it. Two unrelated lineages
can still [look related by chance](restore-relates-groups-by-chance.md).

**Cost.** All hosts must restore with the same release. A backup of a cluster that an earlier release restored cannot be combined with
one of its source. In an upgraded or restored cluster, a group that the catalog has forgotten needs `--allow-other-cluster`.

**Test.** `TestRestoreRefusesAnUnrelatedGroupWithTermsFromTheClock` and `TestRestoreGroupRefusesAnotherClusterThatWasNeverInitialized`.
