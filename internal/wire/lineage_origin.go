package wire

// originMask selects the 20 random bits of a lineage that a recovery and a restore keep. The 27 below them are drawn
// again, and separate two recoveries of one lineage. See journal/bugs/lineages-related-by-chance.md.
const originMask uint64 = 1<<LineageCounterShift - 1<<(LineageCounterShift-20)

// InheritOrigin returns lineage with the origin of source.
func InheritOrigin(lineage, source uint64) uint64 { return lineage&^originMask | source&originMask }

// HaveSameOrigin reports whether both lineages are of one group. That holds for 1 of 500 million random pairs, and
// AreRelatedByRecovery for 1 of 500. It is false across a recovery or a restore by a release that kept no origin.
func HaveSameOrigin(first, second uint64) bool {
	return first&originMask == second&originMask && AreRelatedByRecovery(first, second)
}
