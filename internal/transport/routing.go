package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// maxPeerDownDelay limits the time for which a silent relay delays the report of a killed peer.
	maxPeerDownDelay = 40 * time.Millisecond
	// minKeepaliveWait is the least time that an old connection gets to answer after a new one's handshake.
	minKeepaliveWait = 20 * time.Millisecond
	// stableProbeCount consecutive direct handshakes, one Timeout apart, end the use of a relay.
	stableProbeCount = 3
	// otherLaneCheckCount exceeds 1 because a one-way cut is invisible until the lane has written a frame.
	otherLaneCheckCount = 4
)

var errRouteChanged = errors.New("another route answers while this connection is silent")

// isRelayed reports whether any lane to peer uses a relay.
func (t *Transport) isRelayed(peer wire.HostID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lane := range wire.LaneCount {
		if s := t.senders[route{peer, lane}]; s != nil {
			if connection := s.connection.Load(); connection != nil && connection.relay != 0 {
				return true
			}
		}
	}
	return false
}

// routeDialer returns a connection, or nil.
type routeDialer func(ctx context.Context) *outbound

func (s *sender) makeDirectDialers() (dialers []routeDialer) {
	for _, address := range s.getCandidates() {
		dialer := addressDialer{route: s.route, transport: s.transport, address: address}
		dialers = append(dialers, func(ctx context.Context) *outbound { return dialer.dialWithProbes(ctx).connection })
	}
	return dialers
}

// raceDialers returns the first connection to complete its handshake, or nil.
func (t *Transport) raceDialers(ctx context.Context, dialers []routeDialer) *outbound {
	ctx, cancel := context.WithTimeout(ctx, t.config.getProbeTimeout())
	defer cancel()
	results := make(chan *outbound)
	for _, dial := range dialers {
		t.otherWait.Go(func() {
			connection := dial(ctx)
			select {
			case results <- connection:
			case <-ctx.Done():
				connection.discardConnection()
			}
		})
	}
	for range dialers {
		select {
		case connection := <-results:
			if connection != nil {
				return connection
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// dialRoutes dials the peer directly, and through relays once the direct dial is slow. If it is refused, relays are
// tried only if isFirstDial, so that redials of a dead peer cost no other host anything.
func (s *sender) dialRoutes(isFirstDial bool) (*outbound, []error) {
	t := s.transport
	if !t.config.EnableRelays {
		return s.dialPeer(t.ctx)
	}
	ctx, cancel := context.WithCancel(t.ctx)
	result := make(chan *outbound, 1)
	t.otherWait.Go(func() {
		defer cancel()
		var connection *outbound
		delay := min(t.config.Timeout/2, maxFallbackDelay)
		if t.isRelayed(s.peer) || isFirstDial && t.isSuspected(s.peer) {
			delay = minKeepaliveWait
		}
		for connection == nil && waitForTimer(ctx, delay) {
			startedAt := time.Now()
			connection = s.dialRelays(ctx)
			delay = t.config.Timeout - time.Since(startedAt)
		}
		result <- connection
	})
	direct, failures := s.dialPeer(ctx)
	cancel()
	relayed := <-result
	if direct != nil {
		relayed.discardConnection()
		return direct, nil
	}
	if relayed == nil && isFirstDial && slices.ContainsFunc(failures, isDisconnect) {
		relayCtx, cancelRelays := context.WithTimeout(t.ctx, maxPeerDownDelay)
		defer cancelRelays()
		if relayed = s.dialRelays(relayCtx); relayed != nil {
			// The peer may have started to listen between the two dials.
			if direct, _ = s.dialPeer(relayCtx); direct != nil {
				relayed.discardConnection()
				return direct, nil
			}
		}
	}
	return relayed, failures
}

// monitorRoute runs while current is served, and returns once it has set s.replacement or current has ended.
func (s *sender) monitorRoute(current *outbound) {
	t := s.transport
	var probeTicks <-chan time.Time
	if current.relay != 0 {
		t.checkOtherLanes(s.route)
		probeTicks = time.Tick(t.config.Timeout)
	}
	retryDelay := minKeepaliveWait
	for successCount := 0; current.ctx.Err() == nil; {
		var retry <-chan time.Time
		if t.isSuspected(s.peer) || current.relay == 0 && s.remainingCheckCount.Add(-1) >= 0 {
			if s.replaceIfSilent(current) {
				return
			}
			retryDelay = min(2*retryDelay, t.config.Timeout)
			retry = time.After(retryDelay)
		}
		select {
		case <-current.ctx.Done():
		case <-s.suspicion:
			retryDelay = minKeepaliveWait
		case <-retry:
		case <-probeTicks:
			direct := t.raceDialers(current.ctx, s.makeDirectDialers())
			if successCount++; direct == nil {
				successCount = 0
			} else if successCount == stableProbeCount {
				s.replacement.Store(direct)
				signal(s.wake)
				return
			}
			direct.discardConnection()
		}
	}
}

// replaceIfSilent dials every kind of route, and ends current if one connects while current stays silent. The acceptor
// of a new connection sends a keepalive on the old one, so a peer that was only paused keeps its connection.
func (s *sender) replaceIfSilent(current *outbound) bool {
	t := s.transport
	readBytes := current.socket.readBytes.Load()
	writtenBytes := current.socket.writtenBytes.Load()
	current.isActive.Store(false)
	next := t.raceDialers(current.ctx, append(s.makeDirectDialers(), s.dialRelays))
	if next == nil {
		return false
	}
	waitForTimer(current.ctx, max(next.handshakeTime, minKeepaliveWait))
	// A keepalive alone proves only the direction from the peer.
	isConfirmed := current.socket.readBytes.Load() != readBytes && current.confirmedBytes.Load() >= writtenBytes
	if isConfirmed || current.isActive.Load() {
		next.discardConnection()
		return false
	}
	s.replacement.Store(next)
	current.cancel(errRouteChanged)
	return true
}

// checkOtherLanes makes the other lanes of a rerouted peer check their routes, even if the suspicion ends first.
func (t *Transport) checkOtherLanes(key route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lane := range wire.LaneCount {
		if s := t.senders[route{key.peer, lane}]; s != nil && lane != key.lane {
			s.remainingCheckCount.Store(otherLaneCheckCount)
			signal(s.suspicion)
		}
	}
}

// requestKeepalives makes the established inbound connections of key prove that they work.
func (t *Transport) requestKeepalives(key route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for r := range t.receivers {
		if r.route == key {
			r.isProbed.Store(true)
			if r.isDelivering.Load() {
				r.isActive.Store(true)
			}
			r.requestKeepalive()
		}
	}
}

// waitForTimer sleeps for delay, and returns false if ctx is done first.
func waitForTimer(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
