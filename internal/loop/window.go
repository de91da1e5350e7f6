package loop

import (
	"math"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// filterWithinWindow passes the pending proposals to dispatch while the window has room. Otherwise the next Apply or
// housekeeping flushes r again.
func (l *Loop) filterWithinWindow(r *replica, dispatch func(*pendingProposal) (staysPending bool)) {
	p := &r.proposals
	l.refuseLateProposals(r)
	stallLimit := math.MaxInt
	if committed := p.committed.GetItems(); len(committed) > 0 {
		e, oldest := &l.environment, &committed[0]
		stallLimit = admission.GetStallLimit(e.ElectionTimeout, e.Now-oldest.committedAt, int(oldest.usedBytes))
	}
	hasRoom := func() bool {
		return p.window.HasRoom() && p.window.GetUsedBytes() < stallLimit || l.mayHaveLostAttempts(r)
	}
	p.urgent.FilterWhile(hasRoom, dispatch)
	p.pending.FilterWhile(hasRoom, dispatch)
	p.isBlocked = p.hasPending() && !hasRoom()
}

// refuseLateProposals refuses the proposals of a backlog that could no longer finish before their deadline.
func (l *Loop) refuseLateProposals(r *replica) {
	p := &r.proposals
	latency := p.window.GetExpectedLatency()
	if latency == 0 {
		return
	}
	cutoff := l.getExpiryCutoff() + min(latency, l.environment.ElectionTimeout/2) + l.environment.ElectionTimeout/4
	for p.pending.GetLength() > 0 && p.pending.GetItems()[0].request.StartedAt <= cutoff {
		p.pending.GetItems()[0].request.Abort(request.ErrOverloaded)
		p.pending.Drop(1)
	}
}

// mayHaveLostAttempts reports whether the window of a follower holds only attempts that are a quarter of an election
// timeout old. A connection reset loses attempts silently, and only the commit of a later one shows that.
func (l *Loop) mayHaveLostAttempts(r *replica) bool {
	e, attempts := &l.environment, r.proposals.attempts.GetItems()
	return len(attempts) > 0 && e.Now-attempts[len(attempts)-1].dispatchedAt >= e.ElectionTimeout/4 &&
		r.proposals.committed.GetLength() == 0 && !r.raft.IsLeader()
}

// addAttempt records that call has been appended or forwarded in term.
func (l *Loop) addAttempt(r *replica, call *request.Request, sequence, term uint64) {
	size := request.GetSize(call.Data)
	r.proposals.attempts.Push(attempt{request: call, sequence: sequence, term: term, dispatch: dispatch{
		dispatchedAt: l.environment.Now, size: int32(size), usedBytes: int32(r.proposals.window.Take(size)),
	}})
}

// releaseAttempt drops a, which has not committed, and returns its call.
func (l *Loop) releaseAttempt(r *replica, a *attempt) *request.Request {
	call := a.request
	a.request = nil
	r.proposals.window.Release(int(a.size))
	return call
}

// releaseOvertaken frees the window of the attempts before the committed one with sequence. Their calls keep waiting.
func (p *proposals) releaseOvertaken(sequence uint64) {
	attempts := p.attempts.GetItems()
	for i := 0; i < len(attempts) && attempts[i].sequence < sequence; i++ {
		if a := &attempts[i]; a.request != nil {
			p.window.Release(int(a.size))
			a.size = 0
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

// releaseApplied drops the first count committed proposals, and lets the window measure the last of them.
func (l *Loop) releaseApplied(r *replica, count int) {
	if count == 0 {
		return
	}
	e, p := &l.environment, &r.proposals
	applied := p.committed.GetItems()[:count]
	for i := range applied {
		p.window.Release(int(applied[i].size))
	}
	last, sample := &applied[count-1], l.monitor.GetSample()
	networkTime := sample.BaseRoundTrip
	if leader := r.raft.GetLeaderLink(); leader != nil {
		networkTime += l.getPeer(leader).health.GetRoundTrip()
	}
	// An entry can arrive just after a write has begun, so it waits for two.
	p.window.Complete(e.Now, e.ElectionTimeout, admission.Completion{
		UsedBytes: int(last.usedBytes), CommitLatency: last.committedAt - last.dispatchedAt,
		ApplyLatency: e.Now - last.committedAt, HasBacklog: p.isBlocked,
		BaseLatency: networkTime + 2*sample.BaseWriteTime, FixedLatency: networkTime + 2*l.monitor.GetSyncTime(),
		IsUpperBound: !r.applier.isAwaited && r.raft.GetApplied() == r.applier.dispatched,
	})
	p.committed.Drop(count)
	r.group.Quota.SetLimit(p.window.GetQuotaLimit(e.ElectionTimeout))
}

func (l *Loop) maintainWindow(r *replica) {
	e, p := &l.environment, &r.proposals
	p.isBlocked = p.isBlocked && p.hasPending()
	p.window.Maintain(e.Now, e.ElectionTimeout, p.isBlocked)
	r.group.Quota.SetLimit(p.window.GetQuotaLimit(e.ElectionTimeout))
	l.refuseLateProposals(r)
}
