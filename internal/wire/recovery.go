package wire

// RecoveryIncrement is added to a term or a generation to exceed every value that an unreachable host may have reached.
const RecoveryIncrement = 1_000_000

// HasTermJump reports whether term exceeds earlier by as much as only a recovery or a restore adds.
func HasTermJump(term, earlier uint64) bool { return term >= earlier+RecoveryIncrement/2 }

// FindRecoveredPosition returns the last entry of a log from before the recovery whose membership is at index. It passes
// over the memberships of earlier recoveries that never led. getTerm may return zero for a compacted entry.
func FindRecoveredPosition(index uint64, getTerm func(index uint64) uint64) Position {
	index--
	for index > 1 && getTerm(index-1) != 0 && HasTermJump(getTerm(index), getTerm(index-1)) {
		index--
	}
	return Position{Index: index, Term: getTerm(index)}
}

// AreRelatedByRecovery reports whether recoveries of one group may have produced both lineages. It compares only their
// counters, as every release must in the commands of the catalog. A decision that gives up data needs HaveSameOrigin.
func AreRelatedByRecovery(first, second uint64) bool {
	return first>>LineageCounterShift == second>>LineageCounterShift ||
		IsLaterLineage(first, second) || IsLaterLineage(second, first)
}
