package catalog

import "github.com/lorimer-scheduling/termraft/internal/wire"

// Nothing tells a volume that has moved from an image whose original is down. So a directory at a new address never
// votes, with the replica ids that it had before, beside a host that has not moved. It takes new ones first, which the
// other voters then promote. Directories that have all moved keep their ids, and form a cluster of their own.
// See journal/clones-and-copies.md.

// JoinsFromNewAddress reports whether the directory has a new address, and its Peers name a host that has kept its own.
// The loop must then begin with a loop.JoinFromNewAddress.
func (r *Registry) JoinsFromNewAddress() bool { return r.joinsFromNewAddress }

// joinUnmovedHost gives up the replica ids of a directory that has moved, if the host that has sent g has not.
func (r *Registry) joinUnmovedHost(g *handshakeInfo) {
	r.mutex.Lock()
	isDue := r.content.HasMoved && (g.isOriginal() || g.hasBranch() && r.content.Branch.hasLeft(g.Branch))
	r.mutex.Unlock()
	if !isDue || r.config.OnJoinFromNewAddress == nil {
		return
	}
	// A concurrent handshake waits here, so the event precedes its frames too, and the write that clears HasMoved.
	r.joinOnce.Do(func() {
		r.config.OnJoinFromNewAddress()
		r.update(func(content *registryContent) { content.HasMoved, content.FormerName = false, formerName{} })
		r.config.OnChange()
	})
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
			c.HasMoved = false
		}
		r.revision++
	}
	return isNewClone
}

// AdoptDirectory lets the host of state replace its original, at any address. It reports whether that has changed state.
func AdoptDirectory(state *wire.HostState) (hasChanged bool) {
	content, err := decodeRegistry(state)
	if err != nil || state.Incarnation == 0 {
		return false
	}
	content.IsClone = false
	content.HasMoved = false
	content.IsAdopted = true
	content.Moves = nil
	content.forgetPeerMoves(0)
	state.Registry = encodeJSON(&content)
	return true
}
