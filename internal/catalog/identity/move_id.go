package identity

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Images from before a move of all hosts reach the same branch.Depth as the cluster itself. So a directory draws an id
// when it leaves a depth, and its peers admit only one such move of each host. See journal/clones-and-copies.md.

// directoryMove describes how a directory has left all the addresses that it knew.
type directoryMove struct {
	ID uint64 `json:"id"`
	// Address is the one to which it has moved, unless it was adopted.
	Address string `json:"address,omitempty"`
}

// peerMove is the directoryMove.ID with which a peer has entered Depth.
type peerMove struct {
	Depth int    `json:"depth"`
	ID    uint64 `json:"id"`
}

// beginMove draws the id for the next depth, unless that is pending already.
func (r *Registry) beginMove() {
	c := &r.content
	if c.Branch.IsPending {
		return
	}
	c.Branch.IsPending = true
	move := directoryMove{ID: cmp.Or(c.PreparedMoveID, r.config.Process)}
	if !c.IsAdopted {
		move.Address = r.config.Address
	}
	c.forgetPeerMoves(c.Branch.Depth + 1) // those hosts have returned to this depth since
	c.Moves = map[int]directoryMove{c.Branch.Depth: c.Moves[c.Branch.Depth], c.Branch.Depth + 1: move}
	maps.DeleteFunc(c.Moves, func(_ int, move directoryMove) bool { return move.ID == 0 })
}

// PrepareMove puts the id of a move that this run has begun into stored, so that the run after a crash announces the
// same one. It reports whether stored.State must be durable before the first handshake. Call it directly after NewRegistry.
func (r *Registry) PrepareMove(stored *wire.StoredHost) (needsWrite bool) {
	previous, err := decodeRegistry(&stored.State)
	depth := r.content.Branch.Depth + 1
	move := r.content.Moves[depth]
	if err != nil || move.ID != r.config.Process {
		return false
	}
	// The state of a damaged or migrated directory must not be stored before its replicas have new ids, so the id is derived
	// instead. An image that derives the same one takes new replica ids too.
	needsWrite = stored.Loss == wire.LossNone || stored.Loss == wire.LossCopied && !stored.IsMigrated
	if !needsWrite {
		move.ID = (previous.Process ^ hashPeers(map[wire.HostID]string{r.config.Host: r.config.Address})) | 1
		r.content.Moves[depth] = move
	}
	previous.PreparedMoveID = move.ID
	stored.State.Registry = catalogstate.EncodeJSON(&previous)
	return needsWrite
}

func (c *Content) forgetPeerMoves(minDepth int) {
	for host, peer := range c.Peers {
		if peer.Move.Depth >= minDepth {
			peer.Move = peerMove{}
			c.Peers[host] = peer
		}
	}
}

// getCommonDepth returns the depth of the cluster that hosts of b and other form. They must satisfy mayJoin.
func (b branch) getCommonDepth(other branch) int {
	if b.IsPending && b == other {
		return b.Depth + 1
	}
	return max(b.Depth, other.Depth)
}

// checkMove fails if another directory of host than the sender of g has moved with this host, or is expected to.
func (r *Registry) checkMove(host wire.HostID, g *HandshakeInfo) error {
	r.mutex.Lock()
	c := &r.content
	known, addresses, depth := c.Peers[host].Move, r.listAddresses(host), c.Branch.getCommonDepth(g.Branch)
	isCopy, hasMovedToo := c.IsCopy, c.Moves[depth].ID != 0
	r.mutex.Unlock()
	if !isCopy {
		return nil
	}
	if id := g.Moves[known.Depth].ID; known.Depth <= depth && id != 0 && id != known.ID {
		return fmt.Errorf("host %d runs on a copy from before its cluster moved, and host %d has met another one; "+
			"start it on the directory that it used last, or on an empty one", host, r.config.Host)
	}
	isUnexpected := hasMovedToo && known.Depth != depth && g.Address != "" && g.Moves[depth].Address == g.Address &&
		len(addresses) > 0 && !slices.Contains(addresses, g.Address)
	if isUnexpected && !r.isReachedAt(host, addresses, g) {
		return fmt.Errorf("host %d has moved to %q, but host %d expects it at %q, so it may be a copy; correct the Peers, or if "+
			"it has the current directory, stop it and run `termraft adopt --confirm` (AdoptDataDir) on it",
			host, g.Address, r.config.Host, addresses)
	}
	return nil
}

// isReachedAt reports whether one of addresses leads to the sender of g.
func (r *Registry) isReachedAt(host wire.HostID, addresses []string, g *HandshakeInfo) bool {
	answers := r.fetchHandshakeInfos(host, addresses, catalogstate.EncodeJSON(&HandshakeInfo{ConflictingProcess: new(g.getProcess())}))
	return slices.ContainsFunc(answers, func(answer HandshakeInfo) bool { return answer.getProcess() == g.getProcess() })
}

// recordMove stores the move of host, which has been admitted with g.
func (r *Registry) recordMove(host wire.HostID, g *HandshakeInfo) {
	r.UpdatePeer(host, func(peer *PeerRecord) {
		if depth := r.content.Branch.getCommonDepth(g.Branch); r.content.IsCopy && g.Moves[depth].ID != 0 {
			peer.Move = peerMove{Depth: depth, ID: g.Moves[depth].ID}
		}
	})
}
