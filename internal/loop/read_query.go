package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// minReadQueryTimeout exceeds the usual delay of the threads' wake-ups in a round trip.
const minReadQueryTimeout = 2 * time.Millisecond

// tickReadQueries updates the measurements by which a query chooses its recipients, and expires old queries.
func (l *Loop) tickReadQueries() {
	e := &l.environment
	for p := range l.peers.ListRecentPeers {
		p.Link.RoundTrip = p.Health.GetRoundTrip()
	}
	timeout := 2 * (l.monitor.GetSample().HoldTime + l.getQueueDelay())
	e.ReadQueryTimeout = min(max(timeout, minReadQueryTimeout), e.GetHeartbeatInterval())
	e.ExpireReadQueries()
}

// handleReadQueryMessage processes the ReadQuery or the ReadAnswer in l.decoder.
func (l *Loop) handleReadQueryMessage(from *raft.Link) {
	e, body := &l.environment, &l.decoder
	isWellFormed := true
	if l.envelope.Kind == wire.KindReadQuery {
		wire.Dispatch(body, wire.DecodeReadQuery, func(m wire.ReadQuery) {
			isWellFormed = e.HandleReadQuery(from, m, l.findRunningRaft)
		})
	} else {
		wire.Dispatch(body, wire.DecodeReadAnswer, func(m wire.ReadAnswer) { isWellFormed = e.HandleReadAnswer(from, m) })
	}
	if !isWellFormed {
		body.Fail()
	}
}

// findRunningRaft returns the protocol state of the running replica of group id, or nil.
func (l *Loop) findRunningRaft(id wire.GroupID) *raft.Replica {
	if r := l.replicas[id]; r != nil && r.group != nil {
		return &r.raft
	}
	return nil
}
