package transport

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const maxRelayAttempts = 3 // concurrent, for one sender

// getConnections returns one connection to each unsuspected peer. It prefers a relayed one, which shows that the direct
// connections of the other lanes are about to be replaced.
func (t *Transport) getConnections() map[wire.HostID]*outbound {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := map[wire.HostID]*outbound{}
	for key, s := range t.senders {
		connection := s.connection.Load()
		if connection != nil && !t.suspected.hasPeer(key.peer) &&
			(connections[key.peer] == nil || connection.relay != 0) {
			connections[key.peer] = connection
		}
	}
	return connections
}

// listRelays returns a dialer through each host to which this one has a direct connection, in random order.
func (s *sender) listRelays() (dialers []addressDialer) {
	connections := s.transport.getConnections()
	hosts := slices.Collect(maps.Keys(connections))
	for _, index := range rand.Perm(len(hosts)) {
		if relay := hosts[index]; relay != s.peer && connections[relay].relay == 0 {
			dialers = append(dialers, addressDialer{
				route: s.route, transport: s.transport, address: connections[relay].address, relay: relay,
			})
		}
	}
	return dialers
}

type relayResult struct {
	relay         wire.HostID
	connection    *outbound
	isInterrupted bool // by a suspicion of relay
}

// dialRelays returns the first connection through a relay, or nil. It asks each relay once. While the peer is suspected
// it also waits for further relays, because a host that answers again may be the only one.
func (s *sender) dialRelays(ctx context.Context) *outbound {
	t := s.transport
	ctx, cancel := context.WithTimeout(ctx, t.config.getProbeTimeout())
	defer cancel()
	results := make(chan relayResult)
	isAsked := map[wire.HostID]bool{}
	for pendingCount := 0; ; {
		isSuspected, changed := t.watchSuspicion(s.peer)
		for _, dialer := range s.listRelays() {
			if pendingCount < maxRelayAttempts && !isAsked[dialer.relay] {
				isAsked[dialer.relay] = true
				pendingCount++
				t.otherWait.Go(func() { dialer.askRelay(ctx, results) })
			}
		}
		if pendingCount == 0 && !isSuspected {
			return nil
		}
		select {
		case result := <-results:
			if result.connection != nil {
				return result.connection
			}
			pendingCount--
			isAsked[result.relay] = !result.isInterrupted
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// askRelay dials through d.relay, and sends the outcome to results unless ctx is done.
func (d *addressDialer) askRelay(ctx context.Context, results chan<- relayResult) {
	dialCtx, cancel := d.transport.cancelOnSuspicion(ctx, d.relay)
	defer cancel()
	connection := d.dialOnce(dialCtx, dialCtx).connection
	isInterrupted := dialCtx.Err() != nil && ctx.Err() == nil
	select {
	case results <- relayResult{relay: d.relay, connection: connection, isInterrupted: isInterrupted}:
	case <-ctx.Done():
		connection.discardConnection()
	}
}
