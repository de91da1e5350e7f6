package raft

import (
	"slices"
	"sync/atomic"
	"time"

	policy "github.com/lorimer-scheduling/termraft/internal/leadership"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A leader announces that it leads, and a healthy voter then announces that it follows, which is its support. From then
// on, the exchange of the two hosts counts as their contact, and heartbeats are needed only to report progress. A replica
// that needs none, and has nothing in progress, needs no Tick either.

// leaderAnnouncement is what a follower has accepted from a leader. Tick drops it once that is no longer its leader.
type leaderAnnouncement struct {
	link       *Link // nil if there is none
	term, step uint64
	// supporter is the replica id under which this replica supports that leader, or zero.
	supporter wire.ReplicaID
}

// hasAnnouncedLeader reports whether the exchange with the leader's host stands for heartbeats.
func (r *Replica) hasAnnouncedLeader() bool {
	a := &r.announcement
	return a.link != nil && a.link == r.following.leader && a.term == r.state.Term
}

// refreshLeaderContact must precede every use of following.contactAt, and of the election deadline that follows from it.
func (r *Replica) refreshLeaderContact() {
	if r.hasAnnouncedLeader() {
		if receivedAt := time.Duration(r.announcement.link.exchange.receivedAt.Load()); receivedAt > r.following.contactAt {
			r.recordLeaderContact(receivedAt)
		}
	}
}

// acceptLeaderAnnouncement takes the leader's heartbeat in the current frame as an announcement.
func (r *Replica) acceptLeaderAnnouncement() {
	e, leader := r.environment, r.following.leader
	if !e.acceptAnnouncement(leader) {
		return
	}
	if !r.hasAnnouncedLeader() {
		r.dropLeaderAnnouncement()
	}
	a := &r.announcement
	a.link, a.term, a.step = leader, r.state.Term, e.FrameSequence
}

// announceSupport returns the IsAnnouncement of a response to the leader on the control lane.
func (r *Replica) announceSupport() bool {
	if !r.canSupport() || !r.environment.canAnnounce(r.following.leader) {
		return false
	}
	r.announcement.supporter = r.state.Replica
	return true
}

// canSupport reports whether all that the leader would learn from further responses is the replica's progress.
func (r *Replica) canSupport() bool {
	return r.hasAnnouncedLeader() && r.canApply() && r.following.synchronized && !r.isReportedIneligible() && r.IsVoter() &&
		!r.environment.DiskFaulty
}

// reviewAnnouncement withdraws the replica's support if that has ceased to be true.
func (r *Replica) reviewAnnouncement() {
	switch a := &r.announcement; {
	case a.link == nil:
	case !r.hasAnnouncedLeader():
		r.dropLeaderAnnouncement()
	case a.supporter != 0 && (a.supporter != r.state.Replica || !r.canSupport()):
		r.withdrawSupport()
		r.sendHeartbeatResponse(wire.LaneControl, 0) // the leader's next heartbeat may be two ticks away
	}
}

func (r *Replica) withdrawSupport() {
	if a := &r.announcement; a.supporter != 0 {
		a.supporter = 0
		r.environment.withdrawAnnouncement(a.link, r.group, a.term)
	}
}

func (r *Replica) dropLeaderAnnouncement() {
	r.refreshLeaderContact()
	r.withdrawSupport()
	r.announcement = leaderAnnouncement{}
}

// announceLeadership returns the IsAnnouncement of a heartbeat to f. The catalog's heartbeats are evidence for new hosts.
func (r *Replica) announceLeadership(f *follower) bool {
	if r.group == wire.CatalogGroup || !r.environment.canAnnounce(f.link) {
		return false
	}
	f.hasAnnouncement, f.link.exchange.hasAnnouncements = true, true
	return true
}

// withdrawLeadership must precede the end of the record f.
func (r *Replica) withdrawLeadership(f *follower) {
	if f.hasAnnouncement {
		r.environment.withdrawAnnouncement(f.link, r.group, r.state.Term)
	}
}

// recordSupport takes the IsAnnouncement of a response of f in the current frame.
func (r *Replica) recordSupport(f *follower, isAnnouncement bool) {
	if e := r.environment; isAnnouncement && f.hasAnnouncement && e.acceptAnnouncement(f.link) {
		f.supportStep = max(f.supportStep, e.FrameSequence)
	} else if e.FrameLane == wire.LaneControl {
		f.dropSupport()
	}
}

func (f *follower) isSupporting() bool { return f.supportStep != 0 }

func (f *follower) dropSupport() { f.contactAt, f.supportStep = f.getContactTime(), 0 }

// getContactTime returns the time of the follower's last response, or of its host's if it supports the leader.
func (f *follower) getContactTime() time.Duration {
	if !f.isSupporting() {
		return f.contactAt
	}
	return max(f.contactAt, time.Duration(f.link.exchange.acknowledgedAt.Load()))
}

// HandleWithdrawal takes a withdrawal of the host of from. It reports whether the replica needs its Tick.
func (r *Replica) HandleWithdrawal(from *Link, w wire.Withdrawal) bool {
	if a := &r.announcement; a.link == from && a.term == w.Term && a.step <= w.Step {
		r.dropLeaderAnnouncement() // tickFollower gives up a leader whose heartbeats have stopped
		return true
	}
	if r.leadership == nil || r.state.Term != w.Term {
		return false
	}
	f := r.leadership.findFollower(from.Host)
	if f == nil || !f.isSupporting() || f.supportStep > w.Step {
		return false
	}
	f.dropSupport()
	return true
}

// DropPeerAnnouncements forgets what the host of link has announced. It reports whether the replica needs its Tick.
func (r *Replica) DropPeerAnnouncements(link *Link) bool {
	if r.announcement.link == link {
		r.following.awaitsHeartbeat = r.hasAnnouncedLeader()
		r.dropLeaderAnnouncement()
		return true
	}
	f := r.findFollowerOn(link)
	if f != nil {
		f.dropSupport()
	}
	return f != nil
}

// DropAnnouncements is DropPeerAnnouncements for both directions. It precedes Environment.ResetExchange.
func (r *Replica) DropAnnouncements(link *Link) bool {
	if f := r.findFollowerOn(link); f != nil {
		f.hasAnnouncement = false
		r.deferRejoin(f)
	}
	return r.DropPeerAnnouncements(link)
}

// HasFollowerOn reports whether the replica leads, and replicates to the host of link.
func (r *Replica) HasFollowerOn(link *Link) bool { return r.findFollowerOn(link) != nil }

func (r *Replica) findFollowerOn(link *Link) *follower {
	if r.leadership == nil {
		return nil
	}
	return r.leadership.findFollower(link.Host)
}

// isUpToDate is hasStoredLog for a follower that has also applied every entry.
func (r *Replica) isUpToDate(f *follower) bool { return f.applied == r.log.last && r.hasStoredLog(f) }

// hasStoredLog reports whether f supports the leader, and has reported that it has stored every entry and can apply.
func (r *Replica) hasStoredLog(f *follower) bool {
	// Only a response says whether an ineligible host can store a membership.
	isStorageKnown := f.link.Priority != wire.PriorityIneligible || f.canStoreWhileIneligible
	return f.isSupporting() && f.match == r.log.last && f.mode == modeReplicate &&
		len(f.inflight) == 0 && f.canApply && !f.isDamaged && !f.link.Suspected && isStorageKnown
}

// CanSleep reports whether Tick has nothing to do until the replica gets a message, a call or a change of its hosts. With
// canDefer, the loop takes care of NeedsElectionTimer, of a silent follower and of a host that should not lead.
func (r *Replica) CanSleep(canDefer bool) bool {
	e, l := r.environment, r.leadership
	if canDefer && l == nil && !r.HasTrustedLeader() {
		return r.stability == nil || r.log.last == 0
	}
	if last, _ := r.GetStreamedIndexes(); r.commit != last || r.applied != last || !r.isSteady() || r.weight != policy.IdleWeight {
		return false
	}
	if l == nil {
		return r.isSettledSupporter()
	}
	isAwaited := func(f *follower) bool {
		isSilent := f.mode != modeReplicate && (f.link.IsAbsent || canDefer && !r.isResponsive(f))
		return f.isRemoved() || !isSilent && !r.isUpToDate(f)
	}
	canLead := r.isFitToLead() || canDefer && e.Priority <= wire.PrioritySlow && !r.isReportedIneligible()
	return e.IsProtocol6Finalized && canLead && !r.needsAllHeartbeats() && !slices.ContainsFunc(l.followers, isAwaited) &&
		r.HasSupportedQuorum()
}

func (r *Replica) isSettledSupporter() bool {
	return r.announcement.supporter != 0 && r.canSupport() && r.campaign == nil && r.timer.awaited == nil
}

func (r *Replica) isFitToLead() bool {
	return r.environment.Priority > wire.PrioritySlow && r.GetEligibility().Level == policy.LevelEligible
}

// CanOmitTicks reports whether a Tick would only report progress, until HasOverdueRecord or an event that would wake a sleeping
// replica. Unlike CanSleep, it can hold while commands and reads pass on the fast path.
func (r *Replica) CanOmitTicks() bool {
	if !r.isOnFastPath || !r.isSteady() {
		return false
	}
	if r.leadership == nil {
		return r.isSettledSupporter()
	}
	isAwaited := func(f *follower) bool { return f.isRemoved() || f.behind || !r.hasStoredLog(f) }
	return r.isFitToLead() && !r.needsAllHeartbeats() && !slices.ContainsFunc(r.leadership.followers, isAwaited)
}

// HasSupportedQuorum reports whether the leader and its supporters are a quorum.
func (r *Replica) HasSupportedQuorum() bool {
	return hasQuorum(r.membership, func(voter wire.Member) bool {
		f := r.leadership.findVoter(voter)
		return voter == r.getSelf() || f != nil && f.isSupporting()
	})
}

// HasUnsettledFollower reports whether the replica leads, and a follower on a host that is not absent needs heartbeats.
func (r *Replica) HasUnsettledFollower() bool {
	return r.leadership != nil && slices.ContainsFunc(r.leadership.followers, (*follower).isUnsettled)
}

func (f *follower) isUnsettled() bool { return !f.isSupporting() && !f.link.IsAbsent }

// HasTrustedLeader reports whether the replica leads, or follows a leader that it does not suspect.
func (r *Replica) HasTrustedLeader() bool { return r.GetLeader() != 0 && !r.isLeaderSuspected() }

// NeedsElectionTimer reports whether the deadline of a sleeping replica counts.
func (r *Replica) NeedsElectionTimer() bool {
	return r.leadership == nil && !r.IsDormant() && (!r.hasAnnouncedLeader() || r.isLeaderSuspected())
}

// MayFindLeader reports whether the messages of a HandleDeadline can end in a leader.
func (r *Replica) MayFindLeader() bool { return !r.state.Removed && r.canReachQuorum() }

// IsBlockingCandidate reports whether the replica has refused a vote for its newer log, and has not campaigned since.
func (r *Replica) IsBlockingCandidate() bool {
	return r.timer.mustCampaign && r.campaign == nil && r.canCampaign(causeNoLeader)
}

// Sleep begins a period without Tick. CanSleep must hold.
func (r *Replica) Sleep() {
	if r.leadership != nil {
		for _, f := range r.leadership.followers {
			f.link.IsReturnAwaited = f.link.IsReturnAwaited || f.link.IsAbsent
		}
	}
}

// Wake ends that period.
func (r *Replica) Wake() {
	r.refreshLeaderContact()
	r.following.lagSince = r.environment.Now
	if l := r.leadership; l != nil {
		l.commitSamples = [2]uint64{l.commitAtTick, l.commitAtTick}
	}
}

// GetContactClock returns the time that stands for the last contact with the replica on host, or nil if there is none.
func (r *Replica) GetContactClock(host wire.HostID) *atomic.Int64 {
	switch {
	case host == r.environment.Host:
		return &r.environment.TickedAt
	case r.leadership != nil:
		if f := r.leadership.findFollower(host); f != nil && f.isSupporting() {
			return &f.link.exchange.acknowledgedAt
		}
	case r.hasAnnouncedLeader() && r.announcement.link.Host == host:
		return &r.announcement.link.exchange.receivedAt
	}
	return nil
}
