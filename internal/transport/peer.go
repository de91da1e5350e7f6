package transport

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// bulkIdleTimeoutCount timeouts without a frame close a connection of the bulk lane. A catalog member answers within
	// four, on the connection of the request.
	bulkIdleTimeoutCount = 5
	// minIdleTimeout keeps a short Config.Timeout from causing a handshake for every message.
	minIdleTimeout = 250 * time.Millisecond
)

// isIdle reports whether c has been unused for one timeout, the longer of the two hosts', or more on the bulk lane.
func (c *connection) isIdle() bool {
	timeout := max(c.minSilenceTimeout, minIdleTimeout)
	if c.lane.index == wire.LaneBulk {
		timeout *= bulkIdleTimeoutCount
	}
	return c.idleTime >= timeout
}

// peer is the state of one other host, while it shares a group or is in use. Transport.mutex guards it.
type peer struct {
	transport *Transport
	id        wire.HostID
	lanes     [wire.LaneCount]laneState

	// Only a group peer gets permanent connections, parallel dials and relays.
	isGroupPeer bool
	members     []wire.HostID // see SetSharedGroup
	suspectedAt time.Time     // or zero
	// askedRelayCount is the number of uninterrupted attempts through a relay since suspectedAt.
	askedRelayCount int
	// dialedAddress is the address of the last direct connection that this host has dialed.
	dialedAddress string
	working       workingAddress
	quality       linkQuality
	dials         dialState
}

// getPeer returns the state of host id, and creates it on first use. The caller holds t.mutex.
func (t *Transport) getPeer(id wire.HostID) *peer {
	p := t.peers[id]
	if p == nil {
		p = &peer{transport: t, id: id, dials: newDialState()}
		for index := range wire.LaneCount {
			p.lanes[index].peer, p.lanes[index].index = p, index
			p.lanes[index].sent.framesDropped = &t.framesDropped
		}
		t.peers[id] = p
	}
	return p
}

// SetSharedGroup sets the other members of the groups that this host shares with host id, or none if it shares none.
// They are the relays to id. members must not be modified afterwards. It never blocks.
func (t *Transport) SetSharedGroup(id wire.HostID, members []wire.HostID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(id)
	p.isGroupPeer, p.members = len(members) > 0, members
	p.updateDials()
}

// SetSuspected reports that the host has stopped answering, or answers again. While a group peer is suspected, another
// connection is dialed beside that of the data lane, and replaces it if it stays silent. It never blocks.
func (t *Transport) SetSuspected(id wire.HostID, isSuspected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPeer(id)
	p.suspectedAt, p.askedRelayCount = time.Time{}, 0
	if isSuspected {
		p.suspectedAt = time.Now()
		signal(p.dials.suspicion)
	}
	p.updateDials()
}

// Release ends the connections to the host without the loss of a frame, unless it is a group peer. It never blocks.
func (t *Transport) Release(id wire.HostID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[id]; p != nil && !p.isGroupPeer {
		for sender := range p.listSenders {
			sender.endGracefully()
		}
	}
}

func (p *peer) isSuspected() bool { return !p.suspectedAt.IsZero() }

// listSenders yields the connections on which this host sends to p.
func (p *peer) listSenders(yield func(*connection) bool) {
	for index := range p.lanes {
		if sender := p.lanes[index].sender; sender != nil && !yield(sender) {
			return
		}
	}
}

// listConnections yields all served connections from and to p.
func (p *peer) listConnections(yield func(*connection) bool) {
	for index := range p.lanes {
		for _, c := range p.lanes[index].connections {
			if !yield(c) {
				return
			}
		}
	}
}

// handleTick ticks the connections, ends the idle ones, and removes p once only an outdated backoff is left of it.
func (p *peer) handleTick(interval time.Duration) {
	t := p.transport
	hasConnection, hasHeartbeats := false, false
	for c := range p.listConnections {
		c.handleTick(interval)
		hasConnection = true
		hasHeartbeats = hasHeartbeats || c.lane.index == wire.LaneControl && !c.isIdle()
	}
	p.measureLoss()
	for index := range p.lanes {
		p.lanes[index].sent.releaseMemory()
	}
	for c := range p.listSenders {
		// A peer that takes this host for a group peer sends heartbeats, and would dial an idle data lane again.
		isNeeded := c.lane.isPermanent() || c.lane.index == wire.LaneData && hasHeartbeats
		if c.isIdle() && !isNeeded {
			c.endGracefully()
		}
	}
	if !hasConnection && !p.isGroupPeer && !p.dials.isRunning && time.Since(p.dials.failedAt) >= t.config.Timeout {
		delete(t.peers, p.id)
	}
}

// closeOutdatedConnections closes the dialed connections whose address is no longer a candidate.
func (t *Transport) closeOutdatedConnections(id wire.HostID, senders []*connection) {
	for _, c := range senders {
		firstHop := id
		if c.relay != 0 {
			firstHop = c.relay
		}
		if c.isDialed && !slices.Contains(t.config.GetAddresses(firstHop), c.address) {
			c.cancel(errAddressChanged)
		}
	}
}
