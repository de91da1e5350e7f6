package transport

import (
	"context"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// maxPeerDownDelay limits the time for which a silent relay delays the report of a killed peer.
	maxPeerDownDelay = 40 * time.Millisecond
	// minRelayDelay is the head start of the direct route to a peer that has just become suspected.
	minRelayDelay = 5 * time.Millisecond
	// minRelayTimeout is the least time that one relay gets before the next is asked.
	minRelayTimeout = 50 * time.Millisecond
)

// isRelayed reports whether a sender that is not ending uses a relay. The caller holds Transport.mutex.
func (p *peer) isRelayed() bool {
	for sender := range p.listSenders {
		if sender.relay != 0 && !sender.isEnding.Load() {
			return true
		}
	}
	return false
}

// findRoute returns the address at which this host reaches a group peer that it hears, and the relay at that address or
// 0. The address is "" for any other host.
func (t *Transport) findRoute(id wire.HostID) (address string, relay wire.HostID) {
	isHeard := false
	t.mutex.Lock()
	if p := t.peers[id]; p != nil && p.isGroupPeer && !p.isSuspected() {
		address = p.dialedAddress
		for sender := range p.listSenders {
			isHeard = true
			if sender.relay != 0 {
				address, relay = sender.address, sender.relay
			}
		}
	}
	t.mutex.Unlock()
	if !isHeard {
		return "", 0
	}
	if relay != 0 {
		return address, relay
	}
	return t.selectCandidate(id, address), 0
}

// selectCandidate returns preferred if it is a candidate address of host id, or else the first candidate, or "".
func (t *Transport) selectCandidate(id wire.HostID, preferred string) string {
	if candidates := t.getCandidates(id); len(candidates) > 0 {
		return candidates[max(slices.Index(candidates, preferred), 0)]
	}
	return ""
}

// dialRoutes dials the peer directly, and through one relay at a time once that is slow or has been refused. It returns
// a connection, or else one error for each address of the peer.
func (p *peer) dialRoutes(ctx context.Context, lane wire.Lane) (*connection, []error) {
	t := p.transport
	if !t.config.EnableRelays {
		return p.dialDirectly(ctx, lane)
	}
	if relayed := p.dialAroundLossyLink(ctx, lane); relayed != nil {
		return relayed, nil
	}
	raceCtx, cancel := context.WithCancel(ctx)
	result := make(chan *connection, 1)
	t.goroutines.Go(func() {
		defer cancel()
		result <- p.searchRelays(raceCtx, lane)
	})
	direct, failures := p.dialDirectly(raceCtx, lane)
	cancel()
	relayed := <-result
	if direct != nil {
		relayed.discardConnection()
		return direct, nil
	}
	// A refusal may come from a firewall. But mostly the peer is dead, and its redials must not keep the relays busy.
	isCheckDue := time.Since(p.dials.refusalCheckedAt) >= t.config.Timeout
	switch {
	case relayed != nil || !isCheckDue:
		return relayed, failures
	case slices.ContainsFunc(failures, isDisconnect):
		relayed = p.dialNextRelay(ctx, lane, maxPeerDownDelay, false)
	case slices.ContainsFunc(failures, mayBeStaleAddress):
		relayed = p.dialNextRelay(ctx, lane, minProbeTimeout, false)
	default:
		return nil, failures
	}
	if relayed == nil {
		p.dials.refusalCheckedAt = time.Now()
	}
	return relayed, failures
}

// searchRelays asks one relay after another until one connects or ctx is done.
func (p *peer) searchRelays(ctx context.Context, lane wire.Lane) *connection {
	for isFirst := true; ; {
		delay, timeout := p.getRelayTiming(isFirst)
		select {
		case <-ctx.Done():
			return nil
		case <-p.dials.suspicion:
			continue
		case <-time.After(delay):
		}
		isFirst = false
		if relayed := p.dialNextRelay(ctx, lane, timeout, false); relayed != nil {
			return relayed
		}
	}
}

// getRelayTiming returns the wait before the next attempt through a relay, and that attempt's timeout. Both grow with
// the peer's silence, up to Config.Timeout. Without a sign that the direct route is dead, it gets a long head start.
func (p *peer) getRelayTiming(isFirst bool) (delay, timeout time.Duration) {
	t := p.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	silence := time.Since(p.dials.failingSince)
	delay = max(silence, maxFallbackDelay)
	hasTunnel := p.isRelayed()
	for index := range p.lanes {
		hasTunnel = hasTunnel || p.lanes[index].receiver != nil && p.lanes[index].latestStart.isRelayed
	}
	switch {
	case hasTunnel && isFirst && !p.isSuspected():
		return minKeepaliveWait, t.config.getProbeTimeout()
	case p.isSuspected():
		silence = time.Since(p.suspectedAt)
		delay = max(silence/4, minKeepaliveWait)
		if isFirst && p.dials.failureCount == 0 {
			delay = max(silence/4, minRelayDelay)
		}
		// Any relay that has not been asked may work. That costs a dead host's peers only one faster attempt for each.
		if p.askedRelayCount < len(p.members) {
			delay = min(delay, max(t.config.Timeout/10, minKeepaliveWait))
		}
		// The suspicion lasts until the lanes are connected, so it must not delay those that follow the first tunnel.
		if isFirst && hasTunnel && p.dials.task.purpose == purposeConnect {
			delay = min(delay, minKeepaliveWait)
		}
	}
	return min(delay, t.config.Timeout), min(max(silence+delay, minRelayTimeout), t.config.getProbeTimeout())
}

// dialNextRelay dials through the next relay to which this host has a direct connection. It returns nil on failure.
func (p *peer) dialNextRelay(ctx context.Context, lane wire.Lane, timeout time.Duration, avoidsLoss bool) *connection {
	t, d := p.transport, &p.dials
	t.mutex.Lock()
	relays := p.members
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if ctx.Err() == nil {
			p.askedRelayCount++
		}
	}()
	for range relays {
		if ctx.Err() != nil {
			return nil
		}
		relay := relays[d.relayCursor%len(relays)]
		isAllowed := relay != p.id && (!avoidsLoss || !t.isLinkLossy(relay))
		if address, firstHop := t.findRoute(relay); isAllowed && address != "" && firstHop == 0 {
			attemptCtx, cancel := context.WithTimeout(ctx, timeout)
			dialer := addressDialer{
				route: route{p.id, lane}, transport: t, address: address, relay: relay, avoidsLoss: avoidsLoss,
			}
			relayed := dialer.dialOnce(attemptCtx, attemptCtx).connection
			cancel()
			if relayed == nil && ctx.Err() == nil { // a relay whose attempt was interrupted keeps its turn
				d.relayCursor++
			}
			return relayed
		}
		d.relayCursor++
	}
	return nil
}
