package termraft

// IsUpgradeFinalized reports whether this host has stored that its cluster refuses the releases before 0.5.0: the
// cluster began on a later one, or [Host.FinalizeUpgrade] was called. It does not block, and may lag behind other hosts.
// Apply must not depend on it: let a leader job commit the entry that enables new rules.
func (h *Host) IsUpgradeFinalized() bool { return h.registry.IsProtocol6Finalized() }

// GetMinProtocolVersion returns the lowest version of the peer protocol that the cluster accepts, as far as this host
// knows, or 0 before it has joined. From 7 on, the cluster refuses the releases before 0.6.0. As with
// [Host.IsUpgradeFinalized], the result may lag, and Apply must not depend on it.
func (h *Host) GetMinProtocolVersion() uint64 { return h.registry.GetMinProtocolVersion() }
