package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
)

// Description is what a host knows about its cluster.
type Description struct {
	Incarnation uint64
	Catalog     catalogstate.Members
	Hosts       []catalogstate.HostRecord // ascending
	// LocalGroups holds the memberships of the replicas on this host, in ascending order.
	LocalGroups []*catalogstate.GroupRecord
}

// Describe returns what the host has stored, and what the catalog has last said.
func (a *Agent) Describe() Description {
	d := Description{Incarnation: a.host.Incarnation, Catalog: a.stored.Catalog}
	peers := a.registry.GetPeers()
	for _, host := range slices.Sorted(maps.Keys(peers)) {
		if record, exists := a.client.hosts[host]; exists {
			d.Hosts = append(d.Hosts, record)
		} else if peer := peers[host]; peer.State != "" {
			d.Hosts = append(d.Hosts, catalogstate.HostRecord{
				ID: host, State: peer.State, HostSettings: catalogstate.HostSettings{Address: peer.Registered},
			})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.replicas.byID)) {
		if summary := &a.replicas.byID[id].summary; summary.Latest != nil && !summary.IsRemoved {
			d.LocalGroups = append(d.LocalGroups, &catalogstate.GroupRecord{ID: id, Members: catalogstate.DescribeMembership(summary.Latest, false)})
		}
	}
	return d
}

// GetIncarnation returns the incarnation of the host's cluster, or zero if the host is not initialized.
func (a *Agent) GetIncarnation() uint64 { return a.host.Incarnation }

// GetHealth reports whether the host is initialized, and why it could create no group now.
func (a *Agent) GetHealth() (isInitialized bool, err error) {
	return a.isInitialized(), cmp.Or(a.describeUnavailability(), a.describeFill())
}

// HasManagedReplicas reports whether this host is a member of a group that it knows to be managed.
func (a *Agent) HasManagedReplicas() bool {
	isManaged := func(r *replica) bool { return r.isListed(a.self) && r.record.VoterCount > 0 }
	return slices.ContainsFunc(a.replicas.list, isManaged)
}
