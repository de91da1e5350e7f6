package sim

// checkRestoredDeviation checks the stored snapshot from which m has restored a deviation. That must be unconfirmed, and
// either the replica's own or marked as a copy.
func (m *stateMachine) checkRestoredDeviation() {
	h, g := m.replica.process.host, m.replica.record
	snapshot := m.replica.getRaft().GetSnapshot()
	isCopy := m.deviation != uint8(h.id)
	if snapshot.IsConfirmed || isCopy && !snapshot.IsUnconfirmedCopy {
		h.world.fail("divergence", "group %d: host %d restores the wrong state of host %d with the provenance %+v",
			g.id, h.id, m.deviation, snapshot.Provenance)
	}
	if isCopy {
		h.world.count(copiedDeviation)
	}
}

// copiedDeviation is the key of Report.Counts for the restores of another replica's wrong state.
const copiedDeviation = "copied deviation"
