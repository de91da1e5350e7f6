package transport

import (
	"context"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// connectionRegistry holds the connections that Disconnect must close. Unlike the lanes, it includes
// those in a handshake, whose handshake info may have passed a check that is already outdated.
type connectionRegistry struct {
	mutex sync.Mutex
	peers map[wire.HostID]map[*context.CancelCauseFunc]struct{}
}

// registerConnection returns the context of a new connection to or from peer, which is registered until it is done.
func (r *connectionRegistry) registerConnection(
	parent context.Context, peer wire.HostID,
) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peers == nil {
		r.peers = map[wire.HostID]map[*context.CancelCauseFunc]struct{}{}
	}
	if r.peers[peer] == nil {
		r.peers[peer] = map[*context.CancelCauseFunc]struct{}{}
	}
	r.peers[peer][&cancel] = struct{}{}
	context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if delete(r.peers[peer], &cancel); len(r.peers[peer]) == 0 {
			delete(r.peers, peer)
		}
	})
	return ctx, cancel
}

func (r *connectionRegistry) cancelConnections(peer wire.HostID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cancel := range r.peers[peer] {
		(*cancel)(nil)
	}
}
