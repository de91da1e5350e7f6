package catalog

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An empty host that is cut off from its cluster can be initialized again, or can join a retired cluster that its Peers
// name. It finds that out when the hosts of its cluster reach it. Retired hosts do that to the current cluster too, so only
// a host that was empty in this run stops, and only beside a larger cluster. See journal/bug-init-on-an-isolated-host.md.

// recordForeignHost notes that host was refused for its incarnation. The caller holds the mutex.
func (r *Registry) recordForeignHost(host wire.HostID, incarnation uint64) {
	if r.foreignHosts != nil && r.foreignHosts[host] != incarnation {
		r.foreignHosts[host] = incarnation
		r.config.OnChange()
	}
}

// checkForeignHosts fails if this run has refused more hosts of one incarnation than its own cluster has ever had.
func (r *Registry) checkForeignHosts() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.foreignHosts) < 2 || r.content.IsNew { // a new directory does not know the hosts of its cluster yet
		return nil
	}
	var largest []wire.HostID
	clusters := map[uint64][]wire.HostID{}
	for host, incarnation := range r.foreignHosts {
		if clusters[incarnation] = append(clusters[incarnation], host); len(clusters[incarnation]) > len(largest) {
			largest = clusters[incarnation]
		}
	}
	own := sortHosts(append(r.content.KnownHosts.listHosts(), r.config.Host))
	if len(largest) <= len(own) {
		return nil
	}
	return fmt.Errorf("this host started empty and is in a cluster of hosts %v, but hosts %v expect it in %w; "+
		"if that is the current one, save this host's data with backup --allow-stale (BackupOptions.AllowStale), correct its "+
		"Peers and empty its data directory; otherwise stop those hosts and restart this one", own, sortHosts(largest), loop.ErrSecondCluster)
}

// haltBesideLargerCluster halts the replicas for the rest of this run, once checkForeignHosts fails.
func (a *Agent) haltBesideLargerCluster() {
	if a.secondClusterErr == nil {
		if a.secondClusterErr = a.registry.checkForeignHosts(); a.secondClusterErr != nil {
			a.environment.PostEvent(loop.ExcludeHost{Err: a.secondClusterErr})
		}
	}
}
