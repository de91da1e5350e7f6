package identity

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A directory that is at a new address while its id runs elsewhere is a copy, whatever the operator has declared. It stores
// that, and from then on connects only to other copies. Otherwise it would be admitted as soon as its original restarts.

// MarkAsClone handles the evidence that another copy of this directory runs, or of that of a peer with which it has moved.
// A host that has kept its address is the original, and an empty one only replaces a machine that is still running.
func (r *Registry) MarkAsClone() {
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

// IsClone returns Content.IsClone.
func (r *Registry) IsClone() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.IsClone
}

// checkCloneStatus fails if one of this host and host, which has sent g, is a clone, and the other is its original.
func (r *Registry) checkCloneStatus(host wire.HostID, g *HandshakeInfo) error {
	if g.IsClone && g.Address == r.config.Peers[host] {
		r.MarkAsClone()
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

// MarkCopyAsClone reports whether the host has only now become a clone. One that MarkAsClone has marked may still be
// connected to its original.
func (r *Registry) MarkCopyAsClone() (isNewClone bool) {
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
