package raft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A heartbeat or a response can be an announcement: it holds until its sender withdraws it, for as long as the two hosts
// keep up their wire.Exchange. This file has the hosts' part of that, and announcement.go the replicas'. Only liveness
// depends on either. See spec/sleep.pml and journal/sleeping-groups.md.

// spareWithdrawalCount, plus two for each group, bounds the withdrawals that a peer has not acknowledged.
const spareWithdrawalCount = 1024

// exchange is the state of one link.
type exchange struct {
	// withdrawals holds all those from the step since on.
	since       uint64
	withdrawals []wire.Withdrawal
	// receivedStep is that of the peer's latest Exchange, and acknowledgedStep that of the last one that the peer has had.
	receivedStep, acknowledgedStep uint64
	// receivedAt and acknowledgedAt are the times at which those have advanced. Any goroutine may read them.
	receivedAt, acknowledgedAt atomic.Int64
	// sentAt and previousSentAt are the times of the last two that asked for a reply.
	sentAt, previousSentAt time.Duration
	// isActive says that an Exchange has arrived since the last ResetExchange. Only then are announcements made.
	isActive bool
	// hasAnnouncements says that one has been made or accepted since then.
	hasAnnouncements bool
}

// SendExchange renews this host's announcements to the host of link.
func (e *Environment) SendExchange(link *Link, peerBoot wire.BootID, isReply bool) {
	x := &link.exchange
	Send(e, link, wire.LaneControl, &wire.Envelope{}, wire.Exchange{
		Since: x.since, Withdrawals: x.withdrawals, AcknowledgedBoot: peerBoot, AcknowledgedStep: x.receivedStep, IsReply: isReply,
	})
	if !isReply {
		x.previousSentAt, x.sentAt = x.sentAt, e.Now
	}
}

// HandleExchange takes m, which is in the current frame. Unless isOutdated, the caller must pass each of its withdrawals
// to Replica.HandleWithdrawal. With hasGap, it must call DropPeerAnnouncements on every replica.
func (e *Environment) HandleExchange(from *Link, m *wire.Exchange) (isOutdated, hasGap bool) {
	x := &from.exchange
	if e.FrameSequence < x.receivedStep {
		return true, false
	}
	hasGap = m.Since > x.receivedStep && x.hasAnnouncements
	x.receivedStep, x.isActive = e.FrameSequence, true
	x.receivedAt.Store(int64(e.Now))
	if m.AcknowledgedBoot == e.Boot && m.AcknowledgedStep > x.acknowledgedStep && m.AcknowledgedStep < e.Step {
		x.acknowledgedStep, x.since = m.AcknowledgedStep, max(x.since, m.AcknowledgedStep)
		x.acknowledgedAt.Store(int64(e.Now))
		// A withdrawal can follow the Exchange of its own step.
		x.withdrawals = slices.DeleteFunc(x.withdrawals, func(w wire.Withdrawal) bool { return w.Step < x.since })
		if len(x.withdrawals) == 0 {
			x.withdrawals = nil
		}
	}
	return false, hasGap
}

// HasAnnouncements reports whether a replica of either host may rely on the exchange of l.
func (l *Link) HasAnnouncements() bool { return l.exchange.hasAnnouncements }

// CountWithdrawals returns the number of withdrawals that the peer has not acknowledged.
func (l *Link) CountWithdrawals() int { return len(l.exchange.withdrawals) }

// GetExchangeDeadline returns the time at which the loop must call ResetExchange, unless the peer is heard before.
func (e *Environment) GetExchangeDeadline(link *Link) time.Duration {
	switch x := &link.exchange; {
	case !x.isActive:
		return Never
	case len(x.withdrawals) > 2*e.GroupCount+spareWithdrawalCount:
		return e.Now
	default:
		return max(time.Duration(x.receivedAt.Load())+e.ElectionTimeout, e.ResumeAt)
	}
}

// ResetExchange withdraws all announcements to the host of link, by a gap. If HasAnnouncements, the caller must first
// have called DropAnnouncements on every replica.
func (e *Environment) ResetExchange(link *Link) {
	x := &link.exchange
	x.since, x.withdrawals = e.Step+1, nil
	x.isActive, x.hasAnnouncements = false, false
}

// ForgetPeerSteps follows a change of the peer's boot.
func (l *Link) ForgetPeerSteps() { l.exchange.receivedStep = 0 }

// canAnnounce reports whether the current step may make an announcement to the host of link.
func (e *Environment) canAnnounce(link *Link) bool {
	return link.exchange.isActive && e.Step >= link.exchange.since
}

// acceptAnnouncement reports whether the current frame may bring an announcement. The withdrawal of an older one may be
// missing from every further Exchange, and a frame of another lane can have a later step than its messages.
func (e *Environment) acceptAnnouncement(from *Link) bool {
	x := &from.exchange
	isAccepted := x.isActive && e.FrameSequence >= x.receivedStep && e.FrameLane == wire.LaneControl
	x.hasAnnouncements = x.hasAnnouncements || isAccepted
	return isAccepted
}

func (e *Environment) withdrawAnnouncement(link *Link, group wire.GroupID, term uint64) {
	if x := &link.exchange; e.canAnnounce(link) {
		x.withdrawals = append(x.withdrawals, wire.Withdrawal{Group: group, Term: term, Step: e.Step})
	}
}
