package identity

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// getLocalAddress returns the address that this host was given for host. The caller holds the mutex.
func (r *Registry) getLocalAddress(host wire.HostID) string {
	peer := r.getUsablePeer(host)
	if peer.IsRemoved {
		return ""
	}
	return cmp.Or(peer.Override, r.config.Peers[host])
}

// GetAddresses returns the addresses at which to dial host. The local one comes first, because hosts may reach one peer
// by different routes.
func (r *Registry) GetAddresses(host wire.HostID) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.listAddresses(host)
}

// listAddresses is GetAddresses for a caller that holds the mutex.
func (r *Registry) listAddresses(host wire.HostID) (addresses []string) {
	if r.adoptionErr != nil {
		return nil
	}
	peer := r.getUsablePeer(host)
	for _, address := range []string{r.getLocalAddress(host), peer.Announced, peer.Registered, peer.ConflictingAddress} {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// GetSharedAddress returns the address of host that is most likely to work on another host.
func (r *Registry) GetSharedAddress(host wire.HostID) string {
	if host == r.config.Host {
		return r.config.Address
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer := r.getUsablePeer(host)
	return cmp.Or(peer.Announced, peer.Registered, r.getLocalAddress(host))
}

// getBookAddress returns the preferred address of host, unless it was removed or decommissioned. The caller holds the
// mutex.
func (r *Registry) getBookAddress(host wire.HostID) string {
	peer := r.getUsablePeer(host)
	if peer.IsRemoved || peer.IsDecommissioned {
		return ""
	}
	return cmp.Or(r.getLocalAddress(host), peer.Announced, peer.Registered)
}

// HasAddress reports whether the address book lists host.
func (r *Registry) HasAddress(host wire.HostID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getBookAddress(host) != ""
}

// IsDecommissioned reports whether host has been retired for good.
func (r *Registry) IsDecommissioned(host wire.HostID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.Peers[host].IsDecommissioned
}

// GetAddressBook returns the preferred address of each host, other than removed and decommissioned ones.
func (r *Registry) GetAddressBook() map[wire.HostID]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	book := map[wire.HostID]string{}
	for _, host := range r.listHosts() {
		if address := r.getBookAddress(host); address != "" {
			book[host] = address
		}
	}
	return book
}

// listHosts returns the configured and the stored hosts, with duplicates. The caller holds the mutex.
func (r *Registry) listHosts() []wire.HostID {
	return slices.AppendSeq(slices.Collect(maps.Keys(r.config.Peers)), maps.Keys(r.content.Peers))
}

// SetAddress sets the local address of host, or removes host from the address book if address is empty. It returns the
// revision that covers the change.
func (r *Registry) SetAddress(host wire.HostID, address string) uint64 {
	revision, _ := r.UpdatePeer(host, func(peer *PeerRecord) {
		peer.Override = address
		peer.OverriddenAddress = r.config.Peers[host]
		peer.IsOverrideCopied = false
		peer.IsOverrideUnconfirmed = r.isAddressUnconfirmed
		peer.IsRemoved = address == ""
	})
	return revision
}

// MaxVoterCount is the number of voters that the catalog keeps, if the cluster has that many hosts.
const MaxVoterCount = 5

// ListInitialVoters returns the lowest hosts among this one and those for which it was given an address.
func (r *Registry) ListInitialVoters() []wire.HostID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hosts := slices.DeleteFunc(r.listHosts(), func(host wire.HostID) bool { return r.getLocalAddress(host) == "" })
	hosts = catalogstate.SortHosts(append(hosts, r.config.Host))
	return hosts[:min(len(hosts), MaxVoterCount)]
}

// ListContacts returns the other hosts of the address book. From a larger book than maxContactCount it takes those at
// doubling distances from this host, so that catalog delta reaches every host in a logarithmic number of steps.
func (r *Registry) ListContacts() []wire.HostID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.contacts == nil {
		isUnlisted := func(host wire.HostID) bool { return r.getBookAddress(host) == "" }
		hosts := append(slices.DeleteFunc(r.listHosts(), isUnlisted), r.config.Host)
		r.contacts = catalogstate.SelectContacts(catalogstate.SortHosts(hosts), r.config.Host)
	}
	return slices.Clone(r.contacts)
}

// ListConfiguredContacts is ListContacts for RegistryConfig.Peers alone, to which no other host can add.
func (r *Registry) ListConfiguredContacts() []wire.HostID {
	return catalogstate.SelectContacts(slices.Sorted(maps.Keys(r.config.Peers)), r.config.Host)
}

// ListLostHosts returns the hosts that were declared lost, and have neither returned nor been decommissioned.
func (r *Registry) ListLostHosts() (hosts []wire.HostID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for host, peer := range r.content.Peers {
		if peer.State == catalogstate.HostLost && !peer.IsDecommissioned {
			hosts = append(hosts, host)
		}
	}
	return catalogstate.SortHosts(hosts)
}
