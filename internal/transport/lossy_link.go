package transport

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A link that loses packets passes most handshakes, and then stalls again. A host that finds one prefers a relay, and
// says so in its start signal, or the peer would dial directly again. See journal/lost-frames.md.
const (
	// A direct link is lossy once it has stalled twice within stallMemory.
	stallMemory = 10 * time.Second
	// It is also lossy if it loses minLostSegments among at most lossWindowSegments, which is 5%. TCP repairs a lower
	// rate within one retransmission timeout nearly always.
	minLostSegments    = 25
	lossWindowSegments = 500
	maxRerouteAttempts = 3
	// lossyProbeDialCount dials make one probe of a lossy link. With 10% loss in one direction, stableProbeCount probes
	// lose no SYN with a probability of 0.6%.
	lossyProbeDialCount = 16
)

// linkQuality is what a host knows about its direct link to a peer. Transport.mutex guards it.
type linkQuality struct {
	stalledAt, reroutedAt time.Time
	isLossy, isRerouteDue bool
}

// segmentCounts holds the kernel's counters of one socket's outgoing data, which wrap around.
type segmentCounts struct{ sent, lost uint32 }

// measureLoss runs at each tick, with Transport.mutex.
func (p *peer) measureLoss() {
	if c := p.lanes[wire.LaneData].sender; c != nil && c.relay == 0 && c.idleTime == 0 && p.isGroupPeer {
		c.socket.useDescriptor(func(descriptor uintptr) { p.recordSegmentCounts(c, readSegmentCounts(descriptor)) })
	}
}

// recordSegmentCounts moves the lanes to a relay if the direct sender c loses too many segments.
func (p *peer) recordSegmentCounts(c *connection, counts segmentCounts) {
	sentCount, lostCount := int64(counts.sent-c.segments.sent), int64(int32(counts.lost-c.segments.lost))
	isLossy := lostCount*lossWindowSegments >= minLostSegments*max(sentCount, lossWindowSegments)
	if isLossy || sentCount >= lossWindowSegments {
		c.segments = counts
	}
	if isLossy {
		p.avoidLossyLink()
	}
}

// avoidLossyLink is recordLossyLink for a link that may be in use. It looks for a relay once in stallMemory.
func (p *peer) avoidLossyLink() {
	p.recordLossyLink()
	if p.transport.config.EnableRelays && time.Since(p.quality.reroutedAt) >= stallMemory {
		p.quality.reroutedAt, p.quality.isRerouteDue = time.Now(), true
		p.updateDials()
	}
}

// leaveLossyLink replaces the direct senders if a relay has a better route. Like connectLane, it is called with
// Transport.mutex, and releases that while it waits.
func (p *peer) leaveLossyLink(ctx context.Context, l *laneState) {
	p.quality.isRerouteDue = false
	if l.sender == nil || l.sender.relay != 0 {
		return
	}
	var relayed *connection
	for attemptCount := 0; relayed == nil && attemptCount < maxRerouteAttempts; attemptCount++ {
		p.transport.runUnlocked(func() { relayed = p.dialAroundLossyLink(ctx, l.index) })
	}
	if relayed != nil {
		p.useConnection(l, relayed)
	}
}

// recordStall notes that this host replaces a silent direct connection of the data lane, although the peer runs.
func (p *peer) recordStall() (hasBecomeLossy bool) {
	wasLossy := p.isLinkLossy()
	if time.Since(p.quality.stalledAt) < stallMemory {
		p.recordLossyLink()
	}
	p.quality.stalledAt = time.Now()
	return p.quality.isLossy && !wasLossy
}

func (p *peer) recordLossyLink() {
	p.quality.stalledAt, p.quality.isLossy = time.Now(), true
	p.transport.warnings.logWarning("the link to a peer loses packets or flaps; preferring a relay", p.id)
}

// isLinkLossy also ends that state if the direct link has been in use, without a stall, for stallMemory.
func (p *peer) isLinkLossy() bool {
	q := &p.quality
	q.isLossy = q.isLossy && (p.isRelayed() || time.Since(q.stalledAt) < stallMemory)
	return q.isLossy
}

func (t *Transport) isLinkLossy(id wire.HostID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	return p != nil && p.isLinkLossy()
}

// dialAroundLossyLink returns a connection through a relay whose links are not lossy, if the direct link is, or else nil.
func (p *peer) dialAroundLossyLink(ctx context.Context, lane wire.Lane) *connection {
	t := p.transport
	if !t.isLinkLossy(p.id) {
		return nil
	}
	return p.dialNextRelay(ctx, lane, minRelayTimeout, true)
}

// checkDirectLink reports whether dialCount dials in a row succeed without the retransmission of a SYN.
func (p *peer) checkDirectLink(ctx context.Context, dialCount int) bool {
	timeout := p.transport.config.getProbeTimeout()
	for range dialCount {
		startedAt := time.Now()
		dialCtx, cancel := context.WithTimeout(ctx, timeout)
		direct, _ := p.dialDirectly(dialCtx, wire.LaneControl)
		cancel()
		if direct == nil {
			return false
		}
		direct.discardConnection()
		// A later dial must not be rescued by the second attempt of dialWithProbes.
		timeout = min(timeout, time.Since(startedAt)+minProbeTimeout)
	}
	return true
}
