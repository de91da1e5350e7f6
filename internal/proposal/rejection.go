package proposal

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Within one term, a host's commands commit in the order of their calls. So no command passes one that the leader has
// rejected, and that one is not repeated if the leader has accepted a later one.

// rejection names the latest rejected attempt of a command.
type rejection struct{ sequence, term uint64 }

// getFirstSequence returns attempt.firstSequence for the attempt with sequence. It is zero for a membership change,
// which may be rejected for long, and delays no command.
func (item *pendingProposal) getFirstSequence(sequence uint64) uint64 {
	if item.firstSequence != 0 || item.request.EntryKind == wire.EntryMembership {
		return item.firstSequence
	}
	return sequence
}

// requeueRejected makes call, whose attempt a was rejected, pending again.
func (p *proposals) requeueRejected(call *request.Request, a *attempt) {
	p.urgent.Push(pendingProposal{request: call, rejectedTerm: a.term, firstSequence: a.firstSequence, attemptTerm: a.term})
	if a.firstSequence == 0 {
		return
	}
	if a.term >= p.rejected.term {
		p.rejected = rejection{sequence: a.sequence, term: a.term}
	}
	items := p.urgent.GetItems()
	for i := len(items) - 1; i > 0; i-- {
		if previous := items[i-1].firstSequence; previous != 0 && previous < a.firstSequence {
			return
		}
		items[i-1], items[i] = items[i], items[i-1]
	}
}

// canForward reports whether a command may be forwarded now. After a rejection only one at a time is, until one commits.
func (t *Tracker) canForward() bool {
	p, e := &t.proposals, t.host.Environment
	if p.rejected.term != t.raft.GetTerm() {
		return true
	}
	for _, a := range slices.Backward(p.attempts.GetItems()) {
		if a.request == nil || a.firstSequence == 0 || a.term != p.rejected.term {
			continue
		}
		// If a was lost with a connection, only the commit of a later attempt shows that.
		if e.Now-a.dispatchedAt < lostAttemptTimeout.ToDuration(e.ElectionTimeout) {
			return false
		}
		p.abortRejectedBefore(&a)
		break
	}
	return true
}

// handleAccepted takes note that a, of the term of the latest rejection, has committed.
func (p *proposals) handleAccepted(a *attempt) {
	p.abortRejectedBefore(a)
	if a.firstSequence != 0 && a.sequence > p.rejected.sequence {
		p.rejected = rejection{}
	}
}

// abortRejectedBefore ends the commands that precede later, and were rejected in its term.
func (p *proposals) abortRejectedBefore(later *attempt) {
	isBefore := true
	p.urgent.FilterWhile(func() bool { return isBefore }, func(item *pendingProposal) bool {
		isBefore = item.firstSequence != 0 && item.firstSequence < later.firstSequence
		if isBefore && item.attemptTerm == later.term {
			item.request.Abort(request.ErrForwardLost)
			return false
		}
		return true
	})
}
