package catalog

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Adopted images from before a move of all hosts reach the same branch.Depth as the cluster itself. So a directory draws an id
// when it leaves a depth, and its peers admit only one such move of each host. See journal/clones-and-copies.md.

// directoryMove describes how a directory has left all the addresses that it knew.
type directoryMove struct {
	ID uint64 `json:"id"`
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
	stored.State.Registry = encodeJSON(&previous)
	return needsWrite
}

func (c *registryContent) forgetPeerMoves(minDepth int) {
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
func (r *Registry) checkMove(host wire.HostID, g *handshakeInfo) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := &r.content
	known, depth := c.Peers[host].Move, c.Branch.getCommonDepth(g.Branch)
	if !c.IsCopy {
		return nil
	}
	if id := g.Moves[known.Depth].ID; known.Depth <= depth && id != 0 && id != known.ID {
		return fmt.Errorf("host %d runs on a copy from before its cluster moved, and host %d has met another one; "+
			"start it on the directory that it used last, or on an empty one", host, r.config.Host)
	}
	return nil
}

// recordMove stores the move of host, which has been admitted with g.
func (r *Registry) recordMove(host wire.HostID, g *handshakeInfo) {
	r.updatePeer(host, func(peer *peerRecord) {
		if depth := r.content.Branch.getCommonDepth(g.Branch); r.content.IsCopy && g.Moves[depth].ID != 0 {
			peer.Move = peerMove{Depth: depth, ID: g.Moves[depth].ID}
		}
	})
}
