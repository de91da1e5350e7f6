package loop

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// checkLinks sends the probes that are due, and passes new suspicions to the replicas.
func (l *Loop) checkLinks() {
	e := &l.environment
	l.timers.linkCheckAt = raft.Never
	for p := range l.peers.ListRecentPeers {
		if p.Link.Down || p.Link.Suspected && e.Now-p.Link.SharedAt > e.ElectionTimeout {
			p.Health.EndProbes()
			l.publishSuspicion(p)
			continue
		}
		if l.monitor.Check(&p.Health, e.Now) {
			l.peers.RequestHello(p, wire.LaneData)
		}
		l.publishSuspicion(p)
		l.timers.linkCheckAt = min(l.timers.linkCheckAt, l.monitor.GetCheckTime(&p.Health, e.Now))
	}
}

// recordBrokenLink notes that this host suspects p, or p this host. If most of its links have recently been broken, the
// host itself has been paused or cut off.
func (l *Loop) recordBrokenLink(p *peer.Peer) {
	e := &l.environment
	p.Link.BrokenAt = e.Now
	peerCount := 0
	brokenCount := 0
	for other := range l.peers.ListRecentPeers {
		if l.isShared(other.Link) {
			peerCount++
			if other.Link.WasBrokenSince(e.Now - brokenLinkWindow.ToDuration(e.ElectionTimeout)) {
				brokenCount++
			}
		}
	}
	if brokenCount > peerCount/2 {
		l.recordFailure()
	}
}

// detectPause records a failure if the host has sent no heartbeat for so long that its followers have given it up. They suspect
// it only if something has waited for it.
func (l *Loop) detectPause() {
	e, heartbeatsAt := &l.environment, l.timers.heartbeatsAt
	if heartbeatsAt != 0 && e.Now-heartbeatsAt >= e.ElectionTimeout && l.monitor.GetSample().PeerCount > 0 {
		l.recordFailure()
	}
}

func (l *Loop) recordFailure() {
	l.priority.RecordFailure(l.environment.Now)
	l.updatePriority()
}

// handleTiming measures the link to p by one of its frames.
func (l *Loop) handleTiming(p *peer.Peer, frame *Frame, timing wire.Timing) {
	now := l.environment.Now
	isAnswer := p.Health.Observe(cmp.Or(frame.ReceivedAt, now), frame.Lane, timing)
	p.Health.RecordProcessing(now, timing)
	switch {
	case frame.Lane != wire.LaneData:
	case isAnswer:
		l.monitor.RecordAnswer(&p.Health, now)
		l.reviewLink(p)
	case p.Health.PrecedesAnswer(timing):
		l.monitor.RecordProgress(&p.Health, now)
		l.reviewLink(p)
	}
}

// PeerProgress reports that a part of a frame from or to Peer has arrived.
type PeerProgress struct {
	Peer wire.HostID
	Lane wire.Lane
}

func (event PeerProgress) handle(l *Loop) {
	p := l.peers.GetPeer(l.environment.GetLink(event.Peer))
	l.monitor.RecordProgress(&p.Health, l.environment.Now)
	if event.Lane == wire.LaneBulk {
		l.monitor.RecordBulkTransfer(l.environment.Now)
	}
	l.reviewLink(p)
}

// PeerRoute reports that the data lane from Peer has a new connection.
type PeerRoute struct {
	Peer      wire.HostID
	IsRelayed bool
}

func (event PeerRoute) handle(l *Loop) {
	l.peers.GetPeer(l.environment.GetLink(event.Peer)).Health.SetRelayed(event.IsRelayed)
}

// reviewLink follows input that may have ended the suspicion of p, or moved its next check.
func (l *Loop) reviewLink(p *peer.Peer) {
	l.timers.linkCheckAt = min(l.timers.linkCheckAt, l.monitor.GetCheckTime(&p.Health, l.environment.Now))
	l.publishSuspicion(p)
}

// publishSuspicion tells the replicas, the peer and the transport if the suspicion of p has begun or ended.
func (l *Loop) publishSuspicion(p *peer.Peer) {
	link := p.Link
	if p.IsRouteSuspected != p.Health.IsRouteSuspected() {
		p.IsRouteSuspected = !p.IsRouteSuspected
		l.output.Suspicions = append(l.output.Suspicions, Suspicion{Peer: link.Host, IsSuspected: p.IsRouteSuspected})
	}
	if link.Suspected == p.Health.IsSuspected() {
		return
	}
	link.Suspected = !link.Suspected
	link.MemberQueryCount = 0
	l.recordBrokenLink(p)
	if link.Suspected {
		l.stats.Suspicions.Add(1)
		l.peers.RequestFrame(p, wire.LaneControl)
	}
	for _, r := range l.running {
		if r.raft.HandleSuspicion(link) && !l.deferWake(r) {
			l.markDirty(r)
		}
	}
}

// Suspicion says that Peer has stopped answering on the data lane, or answers again.
type Suspicion struct {
	Peer        wire.HostID
	IsSuspected bool
}
