package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// On a host with many groups, the messages that timers repeat can exceed what a peer processes. Two rules bound them, and neither
// withholds a heartbeat that a quorum or a call needs:
//
//   - No repetition is sent to a host that has not processed those of an earlier tick.
//   - A follower whose host has returned gets no message until the loop admits the group to its window for rejoins. A group for which
//     a call on that host waits is admitted first.
//
// See journal/bugs/heartbeats-have-no-flow-control.md.

// pacing is the state of one link.
type pacing struct {
	// repeatedAt is the time of a repetition that the peer is not known to have processed, or zero.
	repeatedAt   time.Duration
	isBacklogged bool
}

// hasManyGroups reports whether a round of heartbeats takes several ticks.
func (e *Environment) hasManyGroups() bool { return e.TicksPerRound > 1 }

// TickPacing decides whether link carries repetitions until the next tick. The peer has processed the frames of the control lane
// that have left before processedUntil.
func (e *Environment) TickPacing(link *Link, processedUntil time.Duration) {
	p := &link.pacing
	if p.repeatedAt < processedUntil || !e.hasManyGroups() {
		p.repeatedAt = 0
	}
	p.isBacklogged = p.repeatedAt != 0 && e.Now-p.repeatedAt > link.RoundTrip+e.GetHeartbeatInterval()/2
}

// AwaitsEcho reports whether the peer must answer a frame of the control lane, so that repetitions continue.
func (l *Link) AwaitsEcho() bool { return l.pacing.repeatedAt != 0 }

// admitRepetition reports whether the replica may repeat a message to the host of link now.
func (r *Replica) admitRepetition(link *Link) bool {
	e, p := r.environment, &link.pacing
	if !e.hasManyGroups() || r.group == wire.CatalogGroup {
		return true
	}
	if p.repeatedAt == 0 {
		p.repeatedAt = e.Now
	}
	return !p.isBacklogged
}

// admitHeartbeat reports whether the current Tick sends the heartbeat that is due to f.
func (r *Replica) admitHeartbeat(f *follower) bool {
	if !r.environment.hasManyGroups() || r.awaitsResponses() {
		return true
	}
	if r.isUpToDate(f) && f.contactAt > r.leadership.rebuildStartedAt { // see hasQuorumSinceReplacement
		return false
	}
	// A follower that has no announcement would give up a leader that sends it entries without heartbeats.
	isOptional := f.hasAnnouncement || f.mode != modeReplicate
	isDeferred := f.awaitsRejoin && f.link.reportsWaitingCalls()
	if isOptional && (isDeferred || f.link.pacing.isBacklogged) && r.HasSupportedQuorum() {
		f.link.IsReturnAwaited = f.link.IsReturnAwaited || f.link.IsAbsent
		return false
	}
	r.admitRepetition(f.link)
	return true
}

// reportsWaitingCalls reports whether the peer has ReportWaitingCall, which came with the election timeout in its frames.
func (l *Link) reportsWaitingCalls() bool { return l.ElectionTimeout != 0 }

// deferRejoin ends the replication to f, whose host has failed or restarted. Otherwise each call would begin the rejoin of its group.
func (r *Replica) deferRejoin(f *follower) {
	if r.environment.hasManyGroups() && r.group != wire.CatalogGroup && !f.hasAnnouncement {
		r.leaveFastPath()
		r.startMatchSearch(f, r.log.last)
		f.awaitsRejoin, f.paused = true, true
	}
}

// HasDeferredRejoin reports whether the replica leads, and BeginRejoins would resume the heartbeats to a follower.
func (r *Replica) HasDeferredRejoin() bool {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			if f.awaitsRejoin && !f.link.IsAbsent {
				return true
			}
		}
	}
	return false
}

// BeginRejoins resumes the heartbeats to the followers whose hosts have returned. The slot is for those alone, since another follower
// may never answer. If there are none, it is for all followers.
func (r *Replica) BeginRejoins() {
	if r.leadership == nil {
		return
	}
	hasReturned := func(f *follower) bool { return f.awaitsRejoin && !f.link.IsAbsent && !f.link.Down }
	hasReturnedFollower := slices.ContainsFunc(r.leadership.followers, hasReturned)
	for _, f := range r.leadership.followers {
		f.isRejoining = hasReturned(f) || !hasReturnedFollower
		f.awaitsRejoin = f.awaitsRejoin && !hasReturned(f)
	}
}

// HasRejoinInProgress reports whether the replica leads, and awaits the support of a follower for which it has taken its slot.
func (r *Replica) HasRejoinInProgress() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, func(f *follower) bool { return f.isRejoining && f.isUnsettled() })
}

// isRejoinedWithoutSupport reports whether the response m shows that f is in contact, but will not reach canSupport by catching up.
func (r *Replica) isRejoinedWithoutSupport(f *follower, m *wire.HeartbeatResponse) bool {
	hasDiskFault := f.link.Priority == wire.PriorityIneligible && !m.CanStoreWhileIneligible
	isCurrentNonVoter := m.CanApply && !m.Behind && slices.Contains(r.membership.NonVoters, f.link.Host)
	return hasDiskFault || f.link.isDiskFull || m.LeadershipIneligible || isCurrentNonVoter
}

// BeginRejoinOf resumes the heartbeats to the host of link, and sends the first at once.
func (r *Replica) BeginRejoinOf(link *Link) {
	if f := r.findFollowerOn(link); f != nil {
		for _, other := range r.leadership.followers {
			other.isRejoining = other == f
		}
		f.awaitsRejoin, f.paused = false, f.paused && f.mode == modeReplicate
		r.sendHeartbeat(f)
	}
}

// ReportWaitingCall tells the members that a call on this replica waits for work which they may have deferred: a heartbeat, or an
// election in which this replica cannot campaign. It sends nothing between two hosts with few groups.
func (r *Replica) ReportWaitingCall() {
	f := &r.following
	hasNoContact := f.leaderHost == 0 && r.timer.awaited == nil && (r.campaign == nil || r.campaign.request.PreVote)
	isWaiting := f.awaitsHeartbeat || hasNoContact || !r.HasTrustedLeader() && !r.IsVoter()
	if isWaiting && r.leadership == nil && !r.state.Removed && !r.IsDormant() {
		r.sendWaitingCallQueries(func(link *Link) bool { return link.HasManyGroups || r.environment.hasManyGroups() })
	}
}

// sendWaitingCallQueries asks the hosts for which isRecipient holds. It does nothing if it has sent a query within the last round.
func (r *Replica) sendWaitingCallQueries(isRecipient func(*Link) bool) {
	e := r.environment
	if e.Now-r.timer.callReportedAt < e.GetRoundInterval() {
		return
	}
	isRepetition := r.timer.callReportedAt != 0
	for _, host := range r.listQueriedHosts() {
		link := e.GetLink(host)
		if !isRecipient(link) {
			continue
		}
		r.timer.callReportedAt = e.Now
		if e.SpeaksProtocol6(link) && (!isRepetition || r.admitRepetition(link)) {
			SendTo(r, link, 0, wire.LaneControl, wire.MemberQuery{HasWaitingCall: true})
		}
	}
}

// RecordWaitingCall notes that a call on the replica sender waits for a leader. This replica may learn only later that it has none.
func (r *Replica) RecordWaitingCall(sender wire.Member) {
	if r.IsVoter() && !r.membership.HasVoter(sender) {
		r.timer.awaitedUntil = r.environment.Now + 2*r.environment.GetRoundInterval()
	}
}

// IsCampaignAwaited reports whether a call has recently waited on a replica that cannot campaign itself.
func (r *Replica) IsCampaignAwaited() bool { return r.environment.Now < r.timer.awaitedUntil }
