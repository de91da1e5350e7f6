package catalog

import (
	"fmt"
	"slices"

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

// CheckStoredExclusion returns an error if state records an exclusion that a recovery cannot end: the catalog, as far as
// state knows it, has a majority without recoveryHosts, which are the lost hosts and the survivors.
func CheckStoredExclusion(state *wire.HostState, recoveryHosts []wire.HostID) error {
	content, err := decodeRegistry(state)
	if err != nil || !content.IsDeclaredLost && !content.IsDecommissioned {
		return err
	}
	voters := content.Catalog.Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(host wire.HostID) bool { return slices.Contains(recoveryHosts, host) })
	if len(others) <= len(voters)/2 {
		return nil
	}
	return fmt.Errorf("this directory was declared lost or decommissioned, and the catalog's voters %v, which are not among the "+
		"lost hosts, would still refuse it; start the host, save its groups with `termraft backup --allow-stale --group ID`, "+
		"and run `termraft restore-group` on the cluster", others)
}
