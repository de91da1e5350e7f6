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
}

type pendingRead struct {
	requester *follower // nil for the leader's own host
	// requesterID is the requester's replica id when it asked. Its request was sent in this term and after the read
	// began, so it confirms the leadership as a response would.
	requesterID wire.ReplicaID
	id        wire.AttemptID
	round     uint64 // the first round sent after the request arrived
}

// RequestRead asks the leader, which must be known, for a read index. The answer appears in ConfirmedRead.
func (r *Replica) RequestRead(id wire.AttemptID) {
	if r.leadership != nil {
		r.queueRead(nil, id)
	} else {
		SendToLeader(r, wire.LaneData, wire.ReadRequest{ID: id})
	}
}

func (r *Replica) queueRead(requester *follower, id wire.AttemptID) {
	if q := &r.leadership.reads; len(q.pending) < maxQueuedReads {
		read := pendingRead{requester: requester, id: id, round: q.round + 1}
		if requester != nil {
			read.requesterID = requester.replica
		}
		q.pending = append(q.pending, read)
	}
}

func (r *Replica) handleReadResponse(m wire.ReadResponse) {
	r.followCommit(m.Index)
	r.ConfirmedRead = m
}

// flushReads answers the requests that a quorum has confirmed, and starts one round for the other new ones.
func (r *Replica) flushReads() {
	l := r.leadership
	q := &l.reads
	if len(q.pending) == 0 {
		return
	}
	// Until the term's first entry commits, the commit index may lack entries that earlier leaders committed.
	if r.commit >= l.firstIndex {
		q.pending = slices.DeleteFunc(q.pending, r.answerIfConfirmed)
	}
	if len(q.pending) > 0 && q.pending[len(q.pending)-1].round > q.round {
		q.round++
		for _, f := range l.followers {
			SendTo(r, f.link, f.replica, wire.LaneData, wire.Heartbeat{Commit: r.commit, Round: q.round, ForRead: true})
		}
	}
}

// answerIfConfirmed reports whether a quorum has confirmed the leadership since read began, and answers it if so.
func (r *Replica) answerIfConfirmed(read pendingRead) bool {
	isConfirmed := hasQuorum(r.membership, func(voter wire.Member) bool {
		f := r.leadership.findVoter(voter)
		if f == nil {
			return voter == r.getSelf()
		}
		return f.round >= read.round || f == read.requester && voter.Replica == read.requesterID
	})
	if !isConfirmed {
		return false
	}
	response := wire.ReadResponse{ID: read.id, Index: r.commit}
	if f := read.requester; f != nil {
		SendTo(r, f.link, f.replica, wire.LaneData, response)
	} else {
		r.ConfirmedRead = response
	}
	return true
}
