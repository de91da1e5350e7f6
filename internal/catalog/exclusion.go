package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The cluster may have created the groups of a lost or decommissioned host again. So a host that has once been refused
// for either reason stores that, and halts its replicas in every later run, even if it reaches nobody.

// recordExclusion takes the code of a refused handshake.
func (a *Agent) recordExclusion(code wire.RefusalCode) {
	switch {
	case code == wire.RefusalDeclaredLost && !a.isDeclaredLost:
		a.isDeclaredLost = true
	case code == wire.RefusalDecommissioned && !a.isDecommissioned:
		a.isDecommissioned = true
	default:
		return
	}
	if a.isInitialized() { // an empty directory belongs to no cluster yet
		a.registry.update(func(content *registryContent) {
			content.IsDeclaredLost, content.IsDecommissioned = a.isDeclaredLost, a.isDecommissioned
		})
	}
	a.replicas.reviewedPhase = clientPhase{}
	a.publishExclusion()
}

// publishExclusion makes the loop halt the replicas, if the host is excluded.
func (a *Agent) publishExclusion() {
	if a.IsExcluded() {
		a.environment.PostEvent(loop.ExcludeHost{IsLost: a.isDeclaredLost})
	}
}

// IsExcluded reports whether a peer has refused this host as lost or decommissioned, in this run or in an earlier one.
func (a *Agent) IsExcluded() bool { return a.isDeclaredLost || a.isDecommissioned }

// ReadExcludingVoters returns the last known voters of the catalog if state records an exclusion, and nil otherwise.
func ReadExcludingVoters(state *wire.HostState) ([]wire.HostID, error) {
	content, err := decodeRegistry(state)
	if err != nil || !content.IsDeclaredLost && !content.IsDecommissioned {
		return nil, err
	}
	return content.Catalog.Voters, nil
}
