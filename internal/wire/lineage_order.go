package wire

// maxRecoveryDistance is the greatest difference of two lineage counters that is not taken for chance.
const maxRecoveryDistance = 64

// IsLaterLineage reports whether lineage has been through more recoveries than earlier.
func IsLaterLineage(lineage, earlier uint64) bool {
	distance := uint16(lineage>>LineageCounterShift - earlier>>LineageCounterShift)
	return distance > 0 && distance <= maxRecoveryDistance
}
