package termraft

// IsUpgradeFinalized reports whether this host has stored that its cluster refuses earlier releases: the cluster began
// on this release, or [Host.FinalizeUpgrade] was called. It does not block, and may lag behind other hosts. Apply must
// not depend on it: let a leader job commit the entry that enables new rules.
func (h *Host) IsUpgradeFinalized() bool { return h.registry.IsProtocol6Finalized() }
