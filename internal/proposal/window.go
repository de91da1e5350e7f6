package proposal

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// filterWithinWindow passes the pending proposals to dispatch while the window has room. Otherwise the next Apply or
// housekeeping flushes t again.
func (t *Tracker) filterWithinWindow(dispatch func(pendingProposal) (staysPending bool)) {
	p := &t.proposals
	t.group.Quota.SetLeaderless(false)
	t.refuseLateProposals()
	stallLimit := math.MaxInt
	if committed := p.committed.GetItems(); len(committed) > 0 {
		e := t.host.Environment
		oldest := &committed[0]
		stallLimit = admission.GetStallLimit(e.ElectionTimeout, e.Now-oldest.committedAt, int(oldest.usage.WindowBytes))
	}
	hasRoom := func() bool {
		return p.window.HasRoom() && p.window.GetUsedBytes() < stallLimit || t.mayHaveLostAttempts()
	}
	isAtCeiling, isWaitingForMajority := false, false
	var isHeld [request.PriorityCount]bool // no small proposal may pass a larger one of its priority
	t.turn.isHeld = false
	isAllowed := func(call *request.Request) bool {
		// A high proposal raises the ceiling, which must not let an ordinary one pass those that are held.
		isAllowed := hasHighPriority(call) || !isAtCeiling && (p.window.IsBelowCeiling() || t.mayHaveLostAttempts())
		isAtCeiling = isAtCeiling || !isAllowed
		priority, _ := call.GetFlow()
		if call.Fence != 0 && !t.raft.HasRoomForFencedEntry() {
			isAllowed, isWaitingForMajority = false, true
		}
		isHeld[priority] = isHeld[priority] || !isAllowed || !t.passHostWindow(call, priority)
		return !isHeld[priority]
	}
	p.dispatchWhile(hasRoom, isAllowed, dispatch)
	p.isBlocked = p.hasPending() && (isAtCeiling || isWaitingForMajority || t.turn.isHeld || !hasRoom())
}

// refuseLateProposals refuses the proposals of a backlog that could no longer finish before their deadline.
func (t *Tracker) refuseLateProposals() {
	p := &t.proposals
	e := t.host.Environment
	latency := p.window.GetExpectedLatency()
	if t.turn.isHeld {
		latency = max(latency, t.host.Load.GetExpectedLatency(e.Now, e.ElectionTimeout))
	}
	if latency == 0 || e.Now < p.lateCheckAt {
		return
	}
	p.lateCheckAt = e.Now + lateCheckInterval.ToDuration(e.ElectionTimeout)
	cutoff := t.getExpiryCutoff() + min(latency, maxExpectedLatency.ToDuration(e.ElectionTimeout)) +
		latencyMargin.ToDuration(e.ElectionTimeout)
	p.changeBacklog(func() {
		p.backlog.FilterOldest(func(call *request.Request) bool {
			if call.StartedAt <= cutoff {
				call.Abort(request.ErrOverloaded)
			}
			return call.StartedAt > cutoff
		})
	})
}

// mayHaveLostAttempts reports whether the window of a follower holds only attempts that are a quarter of an election
// timeout old. A connection reset loses attempts silently, and only the commit of a later one shows that.
func (t *Tracker) mayHaveLostAttempts() bool {
	e := t.host.Environment
	attempts := t.proposals.attempts.GetItems()
	return len(attempts) > 0 &&
		e.Now-attempts[len(attempts)-1].dispatchedAt >= lostAttemptTimeout.ToDuration(e.ElectionTimeout) &&
		t.proposals.committed.GetLength() == 0 && !t.raft.IsLeader()
}

// addAttempt records that call has been appended or forwarded in term.
func (t *Tracker) addAttempt(call *request.Request, sequence, term, firstSequence uint64) {
	size := request.GetSize(call.Data)
	if firstSequence != 0 {
		t.host.Environment.ForwardedCount++
	}
	isDelegated := t.raft.ShouldDelegate() && t.canDelegate(call)
	if isDelegated {
		t.countDelegated(1)
	}
	isHigh := hasHighPriority(call)
	if isHigh {
		t.proposals.window.AddHighBytes(size)
	}
	t.proposals.attempts.Push(attempt{
		request: call, sequence: sequence, term: term, firstSequence: firstSequence, isDelegated: isDelegated,
		dispatch: dispatch{dispatchedAt: t.host.Environment.Now, size: int32(size), isHigh: isHigh, usage: t.proposals.window.Take(size)},
		position: t.enterHostWindow(call, size),
	})
}

// releaseAttempt drops a, which has not committed, and returns its call.
func (t *Tracker) releaseAttempt(a *attempt) *request.Request {
	call := a.request
	t.endAttempt(a)
	t.proposals.releaseWindow(&a.dispatch)
	return call
}

// releaseWindow frees the room of d.
func (p *proposals) releaseWindow(d *dispatch) {
	if p.window.Release(int(d.size)); d.isHigh {
		p.window.AddHighBytes(-int(d.size))
	}
}

func hasHighPriority(call *request.Request) bool {
	priority, _ := call.GetFlow()
	return priority.IsHigh()
}

// endAttempt marks a as resolved.
func (t *Tracker) endAttempt(a *attempt) {
	a.request = nil
	t.host.Load.ReleaseUpTo(a.position)
	if a.firstSequence != 0 {
		t.host.Environment.ForwardedCount--
	}
	if a.isDelegated {
		t.countDelegated(-1)
	}
}

// recordLatestCommit takes the last of the attempts that have just committed, or the zero value.
func (t *Tracker) recordLatestCommit(committed *attempt) {
	if e := t.host.Environment; committed.request != nil {
		t.host.Load.MeasureCommit(e.Now, e.ElectionTimeout, e.Now-committed.dispatchedAt, committed.position)
		t.abortOvertaken(committed)
	}
}

// abortOvertaken frees the window of the attempts before committed. A leader appends a host's attempts in order, so one of
// the same term that is absent from the entries before it was lost with a connection, and its call ends as NotLeader.
// Repeating it here would change the order of asynchronous proposals.
func (t *Tracker) abortOvertaken(committed *attempt) {
	attempts := t.proposals.attempts.GetItems()
	for i := 0; i < len(attempts) && attempts[i].sequence < committed.sequence; i++ {
		switch a := &attempts[i]; {
		case a.request == nil:
		case a.term == committed.term && !a.isSkipped:
			call := t.releaseAttempt(a)
			call.RejectAttempt()
			call.Abort(request.ErrForwardLost)
		default:
			t.proposals.releaseWindow(&a.dispatch)
			a.size = 0
		}
	}
}

// filterAttempts drops the resolved attempts, and those for whose call keep returns false.
func (t *Tracker) filterAttempts(keep func(*request.Request) bool) {
	t.proposals.attempts.Filter(func(a *attempt) bool {
		if a.request != nil && !keep(a.request) {
			t.releaseAttempt(a)
		}
		return a.request != nil
	})
}

// releaseApplied drops the first count committed proposals, and lets the window measure the last of them.
func (t *Tracker) releaseApplied(count int, isUpperBound bool) {
	if count == 0 {
		return
	}
	e := t.host.Environment
	p := &t.proposals
	applied := p.committed.GetItems()[:count]
	appliedBytes := 0
	for i := range applied {
		appliedBytes += int(applied[i].size)
		p.releaseWindow(&applied[i].dispatch)
		if !applied[i].isWeak {
			applied[i].request.Release()
		}
	}
	last := &applied[count-1]
	sample := t.host.Monitor.GetSample()
	networkTime := t.estimateNetworkTime(last.committedAt-last.dispatchedAt) + t.estimateSlowStartTime(int(last.size)-request.GetSize(nil))
	// An entry can arrive just after a write has begun, so it waits for two.
	completion := admission.Completion{
		Size: int(last.size), Usage: last.usage, CommitLatency: last.committedAt - last.dispatchedAt,
		ApplyLatency: e.Now - last.committedAt, HasBacklog: p.isBlocked,
		BaseLatency: networkTime + 2*sample.BaseWriteTime, FixedLatency: networkTime + 2*t.host.Monitor.GetSyncTime(),
		IsUpperBound: isUpperBound, HasRefusal: t.group.Quota.TakeRefusal(),
		FollowsElection: p.appliedTerm != t.raft.GetTerm(), Index: last.index, HasOtherGroups: e.GroupCount > 1,
		SpansElection: last.term != t.raft.GetTerm(), AppliedBytes: appliedBytes, WriteTime: sample.WriteTime,
	}
	p.window.Complete(e.Now, e.ElectionTimeout, completion)
	p.appliedTerm = last.term
	p.committed.Drop(count)
	t.group.Quota.SetLimit(p.window.GetQuotaLimit())
}

// estimateNetworkTime returns the part of commitLatency that the links need without a queue.
func (t *Tracker) estimateNetworkTime(commitLatency time.Duration) time.Duration {
	sample := t.host.Monitor.GetSample()
	roundTrip := sample.LatestRoundTrip
	if commitLatency > minDistantLatency.ToDuration(t.host.Environment.ElectionTimeout) {
		// The group's majority may be further away than that of the host's peers. A follower's stands in for its leader's.
		roundTrip = max(roundTrip, t.raft.GetMajorityRoundTrip())
	}
	// Each message of a round trip may be held. The peers are taken to hold theirs for as long as this host does.
	networkTime := roundTrip + 2*sample.HoldTime
	if leader := t.raft.GetLeaderLink(); leader != nil {
		networkTime += t.host.Peers.GetPeer(leader).Health.GetLatestRoundTrip() + 2*sample.HoldTime
	}
	return networkTime
}

// estimateSlowStartTime returns the time that the bulk lane adds to the commit of dataBytes, or zero if they do not take it.
func (t *Tracker) estimateSlowStartTime(dataBytes int) time.Duration {
	if !t.host.Environment.Limits.IsLarge(dataBytes) {
		return 0
	}
	roundTrip := t.raft.GetMajorityRoundTrip() // a follower's stands in for its leader's
	if leader := t.raft.GetLeaderLink(); leader != nil {
		roundTrip += leader.RoundTrip
	}
	return admission.EstimateSlowStartTime(roundTrip, dataBytes)
}

// MaintainWindow lets the window forget an ended backlog, and refuses the proposals that have waited too long.
func (t *Tracker) MaintainWindow() {
	e := t.host.Environment
	p := &t.proposals
	p.isBlocked = p.isBlocked && p.hasPending()
	t.group.Quota.SetLeaderless(!t.raft.IsLeader() && t.raft.GetLeaderLink() == nil)
	p.window.Maintain(e.Now, e.ElectionTimeout, p.isBlocked, t.host.Monitor.GetSample().IsSaturated)
	t.group.Quota.SetLimit(p.window.GetQuotaLimit())
	t.refuseLateProposals()
}
