package catalog

import (
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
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
		a.registry.Update(func(content *identity.Content) {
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

// disconnectClone ends the connections that the host had made before it was found to be a clone.
func (a *Agent) disconnectClone() {
	if !a.hasDisconnectedClone && a.registry.IsClone() {
		a.hasDisconnectedClone = true
		for _, host := range slices.Sorted(maps.Keys(a.registry.GetPeers())) {
			a.environment.Disconnect(host)
		}
	}
}

// separateCopy makes a clone of a copy that has had a leader, because its logs no longer continue the original's.
func (a *Agent) separateCopy() {
	if a.host.HasHadLeader && a.registry.MarkCopyAsClone() {
		a.hasDisconnectedClone = true // it has met no original
	}
}

// haltBesideSecondCluster halts the replicas once checkForeignHosts fails.
func (a *Agent) haltBesideSecondCluster() {
	if a.secondClusterErr == nil {
		if a.secondClusterErr = a.registry.CheckForeignHosts(); a.secondClusterErr != nil {
			a.environment.PostEvent(loop.ExcludeHost{Err: a.secondClusterErr})
		}
	}
}
