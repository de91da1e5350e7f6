# The plan of `recover` mishandled lineages that an earlier release had recovered

Both bugs came with [the origin of lineages](lineages-related-by-chance.md). A model that tested it found the first on separate
processes. The second was found by reading every comparison that it had changed.

| Symptom | Cause | Fix |
|---|---|---|
| A stale replica of a healthy group made `recover` fail for all groups | The plan refused an ambiguous replica before it counted the majority | The replica is left as it is, if only the newer lineage has a majority. With a majority of its own it is still refused, since survivors lose their fences |
| A promotion of a stale replica was kept beside the group that an earlier release had recovered, and its higher term could have replaced that group | Different origins and any term jump counted as a successor | With related counters, the jump must be at index 1. Otherwise `recover` refuses |

**Cost.** 1 of 500 true successors of a twice destroyed id is refused too, once its log is compacted.

**Tests.** `TestAmbiguousReplicaIsRefusedUnlessOnlyTheNewestLineageHasAMajority`, `TestRivalOfARecoveryByAnEarlierReleaseIsRefused`.

**The other comparisons.** `restore` and `restore-group` refuse. `backup --allow-stale` on the host of a halted replica saves that replica,
even if it is of the destroyed group: nothing tells it from the only copy of a forgotten one. A plain backup takes no halted replica.
