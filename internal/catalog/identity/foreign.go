package identity

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An empty host that is cut off from its cluster can be initialized again, or can join a retired cluster that its Peers
// name. It finds that out when the hosts of its cluster reach it. Retired hosts do that to the current cluster too, so only
// a host that was empty in this run stops, and only beside a cluster that is larger or has most of its Peers.
// See journal/bugs/init-on-an-isolated-host.md.

// recordForeignHost notes that host was refused for its incarnation. The caller holds the mutex.
func (r *Registry) recordForeignHost(host wire.HostID, incarnation uint64) {
	if r.foreignHosts != nil && r.foreignHosts[host] != incarnation {
		r.foreignHosts[host], r.hasNewForeignHost = incarnation, true
		r.config.OnChange()
	}
}

// findExpectingHosts returns the hosts of another cluster to which this host should belong, or nil. The caller holds the mutex.
func (r *Registry) findExpectingHosts() []wire.HostID {
	clusters := map[uint64][]wire.HostID{}
	for host, incarnation := range r.foreignHosts {
		clusters[incarnation] = append(clusters[incarnation], host)
	}
	ownHosts := catalogstate.SortHosts(append(r.content.KnownHosts.ListHosts(), r.config.Host))
	configuredHosts := r.ListConfiguredContacts()
	for _, incarnation := range slices.Sorted(maps.Keys(clusters)) {
		hosts, configuredCount := clusters[incarnation], 0
		for _, host := range hosts {
			// A host that this run has admitted before has changed its volume since.
			if _, wasAdmitted := r.processes[host]; !wasAdmitted && slices.Contains(configuredHosts, host) {
				configuredCount++
			}
		}
		// A new directory does not know the hosts of its cluster yet.
		if len(hosts) > len(ownHosts) && !r.content.IsNew || 2*configuredCount > len(configuredHosts) {
			return catalogstate.SortHosts(hosts)
		}
	}
	return nil
}

// CheckForeignHosts fails once findExpectingHosts has returned any, in this run or in an earlier one.
func (r *Registry) CheckForeignHosts() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := &r.content
	if c.ExpectingHosts == nil && r.hasNewForeignHost {
		if c.ExpectingHosts = r.findExpectingHosts(); c.ExpectingHosts != nil {
			r.revision++
		}
		r.hasNewForeignHost = c.IsNew
	}
	if c.ExpectingHosts == nil {
		return nil
	}
	return fmt.Errorf("this host started empty and has joined or begun a cluster, but hosts %v expect it in %w; "+
		"if that is the current one, save this host's data with backup --allow-stale (BackupOptions.AllowStale), stop the retired "+
		"hosts and empty its data directory; otherwise stop those hosts and this one, and run `termraft adopt --confirm` "+
		"(AdoptDataDir) on its directory", c.ExpectingHosts, loop.ErrSecondCluster)
}
