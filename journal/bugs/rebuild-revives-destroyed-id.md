# A rebuild turned a destroyed id into a group without voters

Found by a model that tested the catalog, without a surviving copy, and by one that tested the operator's tools, before
`FinalizeUpgrade`. Every backup then failed.

**Cause.** A tombstone did not say why its log was gone, so the new catalog took it for a lost group. Before finalization, the founder
carried over only the ids of existing groups.

**Fix.** A tombstone has a flag that its group is destroyed. If a filled catalog knows that id only from tombstones, the host destroys the
record, which has no lineage and so deletes no data. Before finalization the founder also reports each destroyed lineage.
A list of ids in the registry was rejected, because every change of the registry would rewrite it.

**Cost.** One more write for each tombstone, and the last free bit of the hard state's flags, which earlier releases ignore. Without a copy,
a replica that has missed the destruction still brings its group back.

**Tests.** `TestRebuildWithoutACopyKeepsADestroyedIDDestroyed` and `TestRebuiltCatalogKeepsDestroyedIDsBeforeTheUpgradeIsFinalized`.
