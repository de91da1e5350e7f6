package catalog

// currentRules is the protocol version that introduced this build's rules for applying commands.
const currentRules = 5

// versioning selects the rules of a command. Replicas of two releases apply one log during a rolling upgrade, so a
// changed rule takes effect only once the log itself shows that no older host can take part.
type versioning struct {
	// Rules is the newest version that the proposer knows. Apply lowers it to the cluster's minimum.
	Rules uint64 `json:"rules,omitempty"`
	// FinalizedVersion is the minimum that the proposer or a registering host has stored. It lets a new catalog keep a finalization.
	FinalizedVersion uint64 `json:"finalized,omitempty"`
}

// hasCurrentRules reports whether the rules that protocol version 5 has added or changed apply to the command.
func (v versioning) hasCurrentRules() bool { return v.Rules >= currentRules }

func (a *Agent) getVersioning() versioning {
	v := versioning{Rules: currentRules}
	if a.registry.IsUpgradeFinalized() {
		v.FinalizedVersion = a.registry.GetMinProtocolVersion()
	}
	return v
}

// selectRules lowers c.Rules to what every host speaks. A new cluster has no earlier release to roll back to, so its
// first command finalizes it.
func (s *State) selectRules(c *command) {
	minVersion := c.FinalizedVersion
	if s.Version == 1 && !needsReconstruction(c.CatalogLineage) {
		minVersion = c.Rules
	}
	if minVersion > s.MinProtocolVersion {
		s.MinProtocolVersion = minVersion
		s.Epoch = s.Version
	}
	c.Rules = min(c.Rules, s.MinProtocolVersion)
}

// IsUpgradeFinalized reports whether this host knows that the cluster refuses releases with older rules.
func (r *Registry) IsUpgradeFinalized() bool { return r.GetMinProtocolVersion() >= currentRules }
