package transport

import (
	"context"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// connectionRegistry holds the connections that Disconnect must close. Unlike the senders and receivers, it includes
// those in a handshake, whose greeting may have passed a check that is already outdated.
type connectionRegistry struct {
	mutex sync.Mutex
	peers map[*context.CancelCauseFunc]wire.HostID
}

// registerConnection returns the context of a new connection to or from peer, which is registered until it is done.
func (r *connectionRegistry) registerConnection(
	parent context.Context, peer wire.HostID,
) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.peers == nil {
		r.peers = map[*context.CancelCauseFunc]wire.HostID{}
	}
	r.peers[&cancel] = peer
	context.AfterFunc(ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.peers, &cancel)
	})
	return ctx, cancel
}

func (r *connectionRegistry) cancelConnections(peer wire.HostID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for cancel, connectionPeer := range r.peers {
		if connectionPeer == peer {
			(*cancel)(nil)
		}
	}
}
