package identity

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A copy of a cluster stores the addresses of the original, and its catalog keeps handing them out. So a host that may
// be a copy uses only the addresses that it was given, or has heard since from running hosts. Those that it hears from
// are copies too, or else confirm that it is none. See journal/clones-and-copies.md.

// compareAddresses finds out at the start whether the directory has moved, and whether its Peers have.
func (r *Registry) compareAddresses() {
	c, config := &r.content, &r.config
	// A directory from a release with protocol version 4 has no Address.
	previous := cmp.Or(c.Address, c.Peers[config.Host].Registered)
	if r.adoptionErr = r.checkNewAddress(previous); r.adoptionErr != nil {
		return
	}
	r.hasNewAddress = previous != "" && previous != config.Address
	formerAddresses := c.listKnownAddresses()
	var hasUnmovedPeer, hasMovedPeer bool
	for host, address := range config.Peers {
		if host != config.Host {
			hasUnmovedPeer = hasUnmovedPeer || slices.Contains(formerAddresses[host], address)
			hasMovedPeer = hasMovedPeer || cmp.Or(c.Peers[host].Announced, c.Peers[host].Registered) != ""
		}
	}
	hasLeftPeers := !hasUnmovedPeer && (config.Address == "" && hasMovedPeer || config.Address != "" && r.hasNewAddress)
	peersHash := hashPeers(config.Peers)
	r.isAddressUnconfirmed = !hasLeftPeers && !hasUnmovedPeer && hasMovedPeer && previous != "" && r.incarnation != 0 &&
		peersHash != c.PeersHash
	if !r.isAddressUnconfirmed {
		c.PeersHash = peersHash
	}
	if r.hasNewAddress || c.IsAdopted {
		c.FormerName = formerName{}
	}
	if hasLeftPeers && r.hasNewAddress && !c.Branch.IsPending && r.incarnation != 0 {
		c.FormerName = formerName{Address: previous, Depth: c.Branch.Depth}
	}
	if hasLeftPeers {
		c.markAsCopy()
		r.beginMove()
	} else if c.IsAdopted {
		c.Branch = c.Branch.reopen()
	}
	r.hasNewAddress = r.hasNewAddress || c.IsAdopted && c.IsCopy // an adopted clone can be found to be one again
	c.IsAdopted, c.IsRejoining, c.HasMoved = false, false, false
	c.Address, c.ListenAddress = config.Address, config.ListenAddress
	if own, isStored := c.Peers[config.Host]; isStored && config.Address == "" {
		own.Registered = "" // the next run would take it for the previous address
		c.Peers[config.Host] = own
	}
}

// listKnownAddresses returns the addresses at which the directory knows each peer.
func (c *Content) listKnownAddresses() map[wire.HostID][]string {
	addresses := map[wire.HostID][]string{}
	for host, peer := range c.Peers {
		if peer.Announced != "" {
			addresses[host] = append(addresses[host], peer.Announced)
		}
		if peer.Registered != "" && !c.IsCopy {
			addresses[host] = append(addresses[host], peer.Registered)
		}
	}
	return addresses
}

// markAsCopy sets the stored addresses aside, until a host confirms that they are of this cluster.
func (c *Content) markAsCopy() {
	c.IsCopy = true
	for host, peer := range c.Peers {
		peer.Registered = cmp.Or(peer.Announced, peer.Registered)
		peer.Announced = ""
		peer.IsUnchecked, peer.ConflictingAddress = false, ""
		peer.IsOverrideCopied = peer.Override != ""
		c.Peers[host] = peer
	}
}

// compareCopyStatus takes the status of a peer that has been admitted with g. An empty host has no evidence of its own,
// so it confirms nothing, and it becomes part of a copy that it joins.
func (r *Registry) compareCopyStatus(g *HandshakeInfo) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasMetOriginal = r.hasMetOriginal || g.isOriginal() && !r.content.IsClone
	wasCopy := r.content.IsCopy
	r.content.IsCopy = !r.hasMetOriginal && (r.content.IsCopy || r.content.IsNew && g.IsCopy)
	if r.content.joinBranch(g, wasCopy) || r.content.IsCopy != wasCopy {
		if r.content.Branch == (branch{Depth: r.content.FormerName.Depth}) {
			r.content.FormerName = formerName{}
		}
		r.contacts = nil
		r.revision++
		r.config.OnChange()
	}
}

// IsCopy reports whether the host ignores the addresses in its directory and in the catalog.
func (r *Registry) IsCopy() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.IsCopy
}

// IsAddressUnconfirmed reports whether the host has kept its address while all its Peers have changed, and may be a copy
// that announces the address of its original. It then connects only to the addresses in its Peers.
func (r *Registry) IsAddressUnconfirmed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isAddressUnconfirmed
}

// MayLeadToOriginal reports whether this host is a copy, and has not confirmed the catalog's address of host.
func (r *Registry) MayLeadToOriginal(host wire.HostID, address string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if host == r.config.Host {
		return r.isAddressUnconfirmed || r.content.IsCopy && address != r.config.Address
	}
	return (r.isAddressUnconfirmed || r.content.IsCopy) && !slices.Contains(r.listAddresses(host), address)
}

// HasNewAddress reports whether the host's previous run announced another address.
func (r *Registry) HasNewAddress() bool { return r.hasNewAddress }

// getUsablePeer returns the record of host without the addresses that a copy ignores. The caller holds the mutex.
func (r *Registry) getUsablePeer(host wire.HostID) PeerRecord {
	peer := r.content.getUncopiedPeer(host)
	if r.isAddressUnconfirmed {
		peer.Override, peer.Announced, peer.Registered, peer.ConflictingAddress = "", "", "", ""
	}
	return peer
}

// getUncopiedPeer returns the record of host without the addresses from before the directory was marked as a copy.
func (c *Content) getUncopiedPeer(host wire.HostID) PeerRecord {
	peer := c.Peers[host]
	if c.IsCopy {
		peer.Registered = ""
		if peer.IsOverrideCopied {
			peer.Override = ""
		}
	}
	return peer
}
