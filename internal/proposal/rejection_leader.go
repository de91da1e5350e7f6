package proposal

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// firstRejection is the start of a leader's uninterrupted rejections of one follower's attempts.
type firstRejection struct {
	term   uint64
	sentAt time.Duration
}

// HandleForward is Host.HandleForward for a running replica.
//
// A follower forwards further commands until the first rejection reaches it. If the leader accepted one of those because
// its transfer has ended meanwhile, the rejected ones could not be repeated in order. So it rejects those too.
func (t *Tracker) HandleForward(from *raft.Link, envelope *wire.Envelope, m wire.Forward) {
	e, r, term := t.host.Environment, t.raft, t.raft.GetTerm()
	switch first := t.firstRejections[from.Host]; {
	case !r.IsLeader() || envelope.Term != term:
	case first.term == term && e.Now-first.sentAt < lostAttemptTimeout.ToDuration(e.ElectionTimeout):
		r = nil
	case r.CheckAdmission(term, 0) != wire.RejectionRetry:
		delete(t.firstRejections, from.Host)
	case first.term != term:
		if t.firstRejections == nil {
			t.firstRejections = map[wire.HostID]firstRejection{}
		}
		t.firstRejections[from.Host] = firstRejection{term: term, sentAt: e.Now}
	}
	t.host.HandleForward(r, from, envelope, m)
}
