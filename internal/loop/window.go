package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// overloadDuration is the time, in election timeouts, for which the last sign of an overload has effect.
const overloadDuration = 3

// attemptWindow limits the proposals of one replica that are appended or forwarded, and not yet committed.
//
// An appended entry must be replicated even after its call has timed out, and delays all later ones. So the start of an
// overload, before congestion is detected, could leave seconds of work that no caller waits for. Proposals beyond the
// window stay pending instead, where they cost the other hosts nothing and can still be refused. See
// journal/attempt-window.md.
type attemptWindow struct {
	usedBytes int
	// recentBytes is a decaying sum of the committed attempts: about those of the last eighth of an election timeout
	// plus getNetworkDelay.
	recentBytes int
	decayedAt   time.Duration
	// committedAt is the time of the last commit, and progressSince that of the first one after an interruption.
	committedAt, progressSince time.Duration
	// attemptedAt is the time of the last attempt, and lossFoundAt that of the last commit that overtook one.
	attemptedAt, lossFoundAt time.Duration
	overloadedUntil          time.Duration // see markOverloaded
}

// hasWindow reports whether r may make another attempt. If not, the end of an attempt or the next housekeeping flushes
// r again.
//
// A replica may use what it has recently committed, so its window grows with each round trip until a queue builds
// up. It also has an equal share of AttemptWindowBytes, and for a burst whatever the host has left of that amount. An
// overloaded replica has neither, because even that amount can take longer than a call's deadline.
func (l *Loop) hasWindow(r *replica) bool {
	w, limit := &r.proposals.window, l.config.Limits.AttemptWindowBytes
	if l.environment.Now < w.overloadedUntil {
		limit = 0
	}
	return max(l.attemptBytes, w.usedBytes) < limit ||
		w.usedBytes <= w.recentBytes+limit/max(l.environment.GroupCount, 1) ||
		l.mayHaveLostAttempts(r)
}

// mayHaveLostAttempts reports whether r forwards, and has neither made nor committed an attempt for a quarter of an
// election timeout. A connection reset loses attempts silently, and only the commit of a later one shows that.
func (l *Loop) mayHaveLostAttempts(r *replica) bool {
	w := &r.proposals.window
	return l.environment.Now-max(w.attemptedAt, w.committedAt) >= l.getLossTimeout() && !r.raft.IsLeader()
}

// getLossTimeout returns the time without a commit after which attempts may have been lost.
func (l *Loop) getLossTimeout() time.Duration { return l.environment.ElectionTimeout / 4 }

// filterWithinWindow passes the pending proposals to dispatch while r has a window.
func (l *Loop) filterWithinWindow(r *replica, dispatch func(*pendingProposal) (staysPending bool)) {
	r.proposals.pending.FilterWhile(func() bool { return l.hasWindow(r) }, dispatch)
}

// addAttempt records that call has been appended or forwarded in term.
func (l *Loop) addAttempt(r *replica, call *request.Request, sequence, term uint64) {
	size := request.GetSize(call.Data)
	r.proposals.attempts.Push(attempt{request: call, sequence: sequence, term: term, size: int32(size)})
	r.proposals.window.attemptedAt = l.environment.Now
	l.addUsedBytes(&r.proposals.window, size)
}

// addUsedBytes adds size, which may be negative, to the use of w and to that of the host. One replica counts for at
// most half of the host's limit, so that a stuck or busy group leaves the rest for the bursts of the others.
func (l *Loop) addUsedBytes(w *attemptWindow, size int) {
	maxBytes := l.config.Limits.AttemptWindowBytes/2 + 1
	l.attemptBytes += min(w.usedBytes+size, maxBytes) - min(w.usedBytes, maxBytes)
	w.usedBytes += size
}

// releaseAttempt marks a as resolved, and returns its call.
func (l *Loop) releaseAttempt(r *replica, a *attempt) *request.Request {
	call := a.request
	a.request = nil
	l.addUsedBytes(&r.proposals.window, -int(a.size))
	return call
}

// discountLostAttempts frees the window of the attempts that committed has overtaken. Their calls keep waiting.
func (l *Loop) discountLostAttempts(r *replica, committed *attempt) {
	w, attempts := &r.proposals.window, r.proposals.attempts.GetItems()
	for i := 0; attempts[i].sequence < committed.sequence; i++ {
		if a := &attempts[i]; a.request != nil {
			l.addUsedBytes(w, -int(a.size))
			a.size, w.lossFoundAt = 0, l.environment.Now
		}
	}
}

// filterAttempts drops the resolved attempts, and those for whose call keep returns false.
func (l *Loop) filterAttempts(r *replica, keep func(*request.Request) bool) {
	r.proposals.attempts.Filter(func(a *attempt) bool {
		if a.request != nil && !keep(a.request) {
			l.releaseAttempt(r, a)
		}
		return a.request != nil
	})
}

// widenWindow records the commit of a.
func (l *Loop) widenWindow(r *replica, a *attempt) {
	w, now := &r.proposals.window, l.environment.Now
	if !l.isCommitting(w) {
		w.progressSince = now
	}
	if now-w.committedAt >= l.getLossTimeout() {
		l.discountLostAttempts(r, a)
	}
	waitTime := now - max(a.request.StartedAt, w.progressSince)
	if waitTime > l.environment.ElectionTimeout && waitTime > l.environment.ElectionTimeout+l.getNetworkDelay(r) {
		l.markOverloaded(w)
	}
	w.recentBytes, w.committedAt = w.recentBytes+int(a.size), now
}

// getNetworkDelay estimates the time for which an attempt of r is in transit when nothing is queued. A window that did
// not cover it would shrink with every round trip, and its own backlog would keep r marked as overloaded.
func (l *Loop) getNetworkDelay(r *replica) time.Duration {
	leader := r.raft.GetLeader()
	if leader == 0 || leader == l.config.Host {
		return l.slowness.minRoundTrip
	}
	return 2 * max(l.slowness.minRoundTrip, l.getPeer(l.environment.GetLink(leader)).timing.minRoundTrip)
}

// markOverloaded records that a proposal has waited too long although its group kept committing.
func (l *Loop) markOverloaded(w *attemptWindow) {
	e := &l.environment
	l.congestion.hasOverdueProposals, w.overloadedUntil = true, e.Now+overloadDuration*e.ElectionTimeout
}

func (l *Loop) isCommitting(w *attemptWindow) bool {
	return l.environment.Now-w.committedAt < l.environment.ElectionTimeout/2
}

// maintainWindow ages r's window, and refuses the proposals that have waited too long for it. Sent any later, they
// would time out, and so would all behind them. Time in which the group committed nothing does not count: a backlog
// from an election drains by itself.
func (l *Loop) maintainWindow(r *replica) {
	w, e := &r.proposals.window, &l.environment
	if w.recentBytes > 0 { // most replicas make no proposals
		period := e.ElectionTimeout/8 + l.getNetworkDelay(r)
		w.recentBytes = int(float64(w.recentBytes) * float64(period) / float64(period+e.Now-w.decayedAt))
	}
	w.decayedAt = e.Now
	cutoff := e.Now - e.ElectionTimeout*3/4
	if w.progressSince > cutoff || !l.isCommitting(w) || l.hasWindow(r) {
		return
	}
	r.proposals.pending.Filter(func(item *pendingProposal) bool {
		call := item.request
		if call.StartedAt > cutoff {
			return true
		}
		l.markOverloaded(w)
		if call.Fence == 0 { // leader jobs must get their work done while clients are being refused
			call.Abort(request.ErrOverloaded)
		}
		return !call.IsDone()
	})
}
