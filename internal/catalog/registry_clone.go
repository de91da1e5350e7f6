package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A directory that is at a new address while its id runs elsewhere is a copy, whatever the operator has declared. It stores
// that, and from then on connects only to other copies. Otherwise it would be admitted as soon as its original restarts.

// markAsClone handles the evidence that another copy of this directory runs, or of that of a peer with which it has moved.
// A host that has kept its address is the original, and an empty one only replaces a machine that is still running.
func (r *Registry) markAsClone() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasNewAddress && !r.content.IsNew && !r.content.IsClone {
		r.content.Branch.IsPending = r.content.Branch.IsPending || !r.content.IsCopy
		r.content.markAsCopy()
		r.content.IsClone = true
		r.hasMetOriginal = false
		r.contacts = nil
		r.revision++
		r.config.OnChange()
	}
}

func (r *Registry) isClone() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.IsClone
}

// checkCloneStatus fails if one of this host and host, which has sent g, is a clone, and the other is its original.
func (r *Registry) checkCloneStatus(host wire.HostID, g *handshakeInfo) error {
	if g.IsClone && g.Address == r.config.Peers[host] {
		r.markAsClone()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch own := &r.content; {
	case own.IsClone && g.isOriginal():
		return describeClone(r.config.Host)
	case g.IsClone && !own.IsCopy && (!own.IsNew || r.hasMetOriginal):
		return describeClone(host)
	}
	return r.content.checkBranch(r.config.Host, host, g)
}

func describeClone(host wire.HostID) error {
	return fmt.Errorf("host %d is a copy that has run beside its original or without it, so it connects only to other copies; if it has "+
		"only moved, or is to replace the original, stop it and any original, and run `termraft adopt --confirm` (AdoptDataDir) "+
		"on it; with an empty data directory it joins too", host)
}

// disconnectClone ends the connections that the host had made before it was found to be a clone.
func (a *Agent) disconnectClone() {
	if !a.hasDisconnectedClone && a.registry.isClone() {
		a.hasDisconnectedClone = true
		for _, host := range slices.Sorted(maps.Keys(a.registry.getPeers())) {
			a.environment.Disconnect(host)
		}
	}
}

// separateCopy makes a clone of a copy that has had a leader, because its logs no longer continue the original's.
func (a *Agent) separateCopy() {
	if a.host.HasHadLeader && a.registry.markCopyAsClone() {
		a.hasDisconnectedClone = true // it has met no original
	}
}

// markCopyAsClone reports whether the host has only now become a clone. One that markAsClone has marked may still be
// connected to its original.
func (r *Registry) markCopyAsClone() (isNewClone bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := &r.content
	if c.IsCopy && (!c.IsClone || c.Branch.IsPending) {
		isNewClone, c.IsClone = !c.IsClone, true
		if c.Branch.IsPending {
			c.Branch = branch{Depth: c.Branch.Depth + 1}
		}
		r.revision++
	}
	return isNewClone
}
