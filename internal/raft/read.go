package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxQueuedReads bounds the read requests that a leader without a quorum collects. Requesters ask again.
const maxQueuedReads = 4096

// readQueue holds the read requests that wait for a quorum to confirm the leadership.
type readQueue struct {
	round   uint64 // the latest round sent
	pending []pendingRead
	// exposed is the last entry that a follower may commit before the leader does. A read waits for it, because an origin
	// can return that entry's result, and its caller then read here, before the acknowledgements have arrived.
	exposed uint64
}

type pendingRead struct {
	requester *follower // nil for the leader's own host
	id        wire.AttemptID
	round     uint64 // the first round sent after the request arrived
	exposed   uint64 // readQueue.exposed at that time
}

// ConfirmedRead gives an index that covers every entry that had a result before the request with ID. The index may be
// uncommitted. Once an entry of a term after Term has committed, that entry covers them as well.
type ConfirmedRead struct {
	ID          wire.AttemptID
	Index, Term uint64
}

// RequestRead asks the leader, which must be known, for a read index. The answer appears in TakeConfirmedRead.
func (r *Replica) RequestRead(id wire.AttemptID) {
	if r.leadership != nil {
		r.queueRead(nil, id)
	} else {
		SendToLeader(r, wire.LaneData, wire.ReadRequest{ID: id})
		r.AwaitLeader()
	}
}

// RequestReadAndPin is RequestRead with a request to pin the leader. A follower sends both in one frame, so the
// answer to the read proves that the leader has received the other.
func (r *Replica) RequestReadAndPin(id wire.AttemptID) {
	if link := r.following.leader; r.leadership != nil {
		r.RequestTransfer(r.environment.Host)
	} else {
		if len(link.Buffers[wire.LaneData]) > 0 {
			r.environment.closeFrame(link, wire.LaneData, nil)
		}
		SendToLeader(r, wire.LaneData, wire.TransferRequest{Target: link.Host, LeaderZones: r.discovery.leaderZones})
	}
	r.RequestRead(id)
}

func (r *Replica) queueRead(requester *follower, id wire.AttemptID) {
	if q := &r.leadership.reads; len(q.pending) < maxQueuedReads {
		q.pending = append(q.pending, pendingRead{requester: requester, id: id, round: q.round + 1, exposed: q.exposed})
		r.environment.readCount++
	}
}

func (r *Replica) handleReadResponse(m wire.ReadResponse) {
	if r.assertTermStarts(m.Starts) && r.followReadCommit(m.Index) {
		r.confirmRead(ConfirmedRead{ID: m.ID, Index: m.Index, Term: r.state.Term})
	}
}

// followReadCommit takes the commit index of a leader that has committed in its term. It reports false after a halt.
func (r *Replica) followReadCommit(commit uint64) bool {
	isCompatible := r.assertCompatible(wire.Position{Index: commit, Term: r.state.Term})
	if isCompatible {
		r.followCommit(commit)
	}
	if !isCompatible || r.commit > r.checked.commit {
		r.requestFlush()
	}
	return isCompatible
}

// confirmRead keeps the confirmation of the latest request, which serves the reads of the earlier ones too.
func (r *Replica) confirmRead(read ConfirmedRead) {
	if last := r.confirmedRead.ID; read.ID.Boot != last.Boot || read.ID.Sequence > last.Sequence {
		r.confirmedRead = read
	}
}

// startRound asks every follower to confirm the leadership.
func (r *Replica) startRound() {
	q := &r.leadership.reads
	q.round++
	for _, f := range r.leadership.followers {
		SendTo(r, f.link, f.replica, wire.LaneData, wire.Heartbeat{
			Commit: r.commit, Round: q.round, ForRead: true, Starts: r.listTermStarts(f, r.state.Term),
			IsForFormerMember: r.isFormerMember(f),
		})
	}
}

// getAnsweredRound returns the latest round in which voter has confirmed the leadership.
func (r *Replica) getAnsweredRound(voter wire.Member) uint64 {
	if voter == r.getSelf() {
		return r.leadership.reads.round
	}
	if f := r.leadership.findVoter(voter); f != nil {
		return f.round
	}
	return 0
}

// flushReads starts one round for all new requests, and answers those that a quorum has confirmed.
func (r *Replica) flushReads() {
	l := r.leadership
	q := &l.reads
	if len(q.pending) == 0 || l.isDestroying || l.transfer.delaysPin {
		return
	}
	if q.pending[len(q.pending)-1].round > q.round {
		r.startRound()
	}
	// Until the term's first entry commits, the commit index may lack entries that earlier leaders committed.
	if r.commit < l.firstIndex {
		return
	}
	confirmedRound := computeQuorumValue(r.membership, r.getAnsweredRound)
	count := 0
	for ; count < len(q.pending) && q.pending[count].round <= confirmedRound; count++ {
		read := &q.pending[count]
		if read.exposed > r.commit {
			break
		}
		if f := read.requester; f != nil {
			response := wire.ReadResponse{ID: read.id, Index: r.commit, Starts: r.listTermStarts(f, r.state.Term)}
			SendTo(r, f.link, f.replica, wire.LaneData, response)
		} else {
			r.confirmRead(ConfirmedRead{ID: read.id, Index: r.commit, Term: r.state.Term})
		}
	}
	r.environment.readCount -= count
	q.pending = slices.Delete(q.pending, 0, count)
}
