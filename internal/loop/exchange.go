package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// tickExchange adds an Exchange to the heartbeat frame for p, and notes whether p is absent.
func (l *Loop) tickExchange(p *peer.Peer) {
	e, link := &l.environment, p.Link
	if !e.IsProtocol6Finalized || l.peers.IsVerifying() {
		return
	}
	link.IsAbsent = link.IsAbsent || link.Down || e.Now >= max(p.GetContactTime()+e.ElectionTimeout, e.ResumeAt)
	if link.IsReturnAwaited {
		l.peers.RequestHello(p, wire.LaneControl) // a host that returns with an empty disk has nothing else to answer
	}
	e.SendExchange(link, p.GetBoot(), false)
	l.timers.exchangeAt = min(l.timers.exchangeAt, e.GetExchangeDeadline(link))
}

func (l *Loop) handleExchange(p *peer.Peer, m wire.Exchange) {
	e, link := &l.environment, p.Link
	isOutdated, hasGap := e.HandleExchange(link, &m)
	if isOutdated {
		return
	}
	if hasGap {
		l.wakeReplicasIf(func(r *raft.Replica) bool { return r.DropPeerAnnouncements(link) })
	}
	for _, withdrawal := range m.Withdrawals {
		if r := l.replicas[withdrawal.Group]; r != nil && r.group != nil && r.raft.HandleWithdrawal(link, withdrawal) {
			l.wakeForTick(r)
		}
	}
	if !m.IsReply && link.HasAnnouncements() && (l.isShared(link) || link.CountWithdrawals() > 0) {
		e.SendExchange(link, p.GetBoot(), true)
	}
	l.timers.exchangeAt = min(l.timers.exchangeAt, e.GetExchangeDeadline(link))
}

// expireExchanges ends the announcements of the peers that have been silent for an election timeout.
func (l *Loop) expireExchanges() {
	e := &l.environment
	l.timers.exchangeAt = raft.Never
	for _, link := range e.RecentLinks {
		if e.GetExchangeDeadline(link) <= e.Now {
			l.resetExchange(link)
		}
		l.timers.exchangeAt = min(l.timers.exchangeAt, e.GetExchangeDeadline(link))
	}
}

func (l *Loop) resetExchange(link *raft.Link) {
	if link.HasAnnouncements() {
		l.wakeReplicasIf(func(r *raft.Replica) bool { return r.DropAnnouncements(link) })
	}
	l.environment.ResetExchange(link)
}

// handlePeerReturn wakes the leaders that may have fallen asleep without their follower on the host of link.
func (l *Loop) handlePeerReturn(link *raft.Link) {
	if link.IsReturnAwaited {
		l.wakeReplicasIf(func(r *raft.Replica) bool { return r.HasFollowerOn(link) })
	}
	link.IsAbsent, link.IsReturnAwaited = false, false
}
