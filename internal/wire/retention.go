package wire

// Retention says until when a survivor of a recovery keeps the log of a replica that another survivor's log replaces. Such a
// replica has a new id, so it has no vote.
type Retention uint64

// The values of Retention, in the order of their conditions from strict to weak.
const (
	RetainNone Retention = iota
	// RetainUntilCovered lasts until a later lineage serves that continues the log.
	RetainUntilCovered
	// RetainUntilServed lasts until any later lineage serves: the recovery has given up the log's last entries.
	RetainUntilServed
)

// IsCoveredByRecovery reports whether a lineage with the given Membership.RecoveredAfter has every entry that can have been
// committed in an earlier lineage's log that ends at last. Across a term jump, another recovery may have dropped some.
func IsCoveredByRecovery(last, recoveredAfter Position) bool {
	return !last.IsNewerThan(recoveredAfter) && !HasTermJump(recoveredAfter.Term, last.Term)
}

// IsRecoveredLineage reports whether one or more recoveries have derived lineage from earlier.
func IsRecoveredLineage(lineage, earlier uint64) bool {
	return HaveSameOrigin(lineage, earlier) && IsLaterLineage(lineage, earlier)
}
