package raft

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host seals a write by syncing a second record of it, which also covers all earlier writes. Damage to an unsealed
// write can look like a torn one after a power loss, so that its host forgets an acknowledgement and keeps its votes.
//
// An entry therefore commits once a majority has sealed it, or once a fast quorum, which is all voters, has stored it. Every
// majority then has a voter that keeps the entry, whichever minority forgets its unsealed writes. The two counts are never mixed.
// While fast quorums answer in time, hosts seal only a few writes a second. Otherwise the leader asks its voters to seal every
// write for a while. Safety depends only on the flag in each acknowledgement, and not on those requests. See
// journal/fast-quorum-of-all-voters.md and spec/commit.pml.

// sealing is a host's part of this.
type sealing struct {
	// hasUnsealedWrite says that the last durable write is unsealed.
	hasUnsealedWrite bool
	// Every write that starts before requiredUntil is sealed.
	requiredUntil time.Duration
	// soleVoterCount is the number of replicas with isSoleVoter. No other host could replace what they lose.
	soleVoterCount int
	// waiting lists the replicas with awaitsSeal.
	waiting []*Replica
	// watches holds, oldest first, the entries that a majority has stored before a fast quorum has. Each is a distinct
	// entry of a leader from within the last FastQuorumTimeout.
	watches fifo.Queue[quorumWatch]
}

type quorumWatch struct {
	sentRecord
	// batchNumber is set instead of sentRecord for the deferred records of a batch.
	batchNumber uint64
	since       time.Duration
}

// leaderSealing is a leadership's part.
type leaderSealing struct {
	// sealedIndex is the last entry that the leader's own host is known to have sealed.
	sealedIndex uint64
	// fastIndex is the last known entry with a fast quorum, and watchedIndex the last one with a quorumWatch.
	fastIndex, watchedIndex uint64
	// lateIndex has been overdue since lateSince, unless it has a fast quorum by now.
	lateIndex uint64
	lateSince time.Duration
}

// lateSealingFactor is the time for which hosts seal after a late acknowledgement, in multiples of FastQuorumTimeout.
const lateSealingFactor = 4

// MustSeal reports whether the next write must be sealed, whatever it holds.
func (e *Environment) MustSeal() bool {
	s := &e.sealing
	return e.NeedsCopies() || e.Now < s.requiredUntil || e.IsSealAwaited()
}

// NeedsCopies reports whether the host seals whatever its leaders ask, and should be able to repair its last write itself.
// A leader of protocol version 6 takes four of five voters for a fast quorum.
func (e *Environment) NeedsCopies() bool {
	return !e.IsProtocol6Finalized || !e.IsProtocol7Finalized || e.sealing.soleVoterCount > 0
}

// IsSealAwaited reports whether a commit waits for a sealed write.
func (e *Environment) IsSealAwaited() bool { return len(e.sealing.waiting) > 0 }

// HasUnsealedWrite reports whether the last durable write is unsealed.
func (e *Environment) HasUnsealedWrite() bool { return e.sealing.hasUnsealedWrite }

// RecordWrite must precede every other call that reports a durable write.
func (e *Environment) RecordWrite(isUnsealed bool) {
	s := &e.sealing
	if s.hasUnsealedWrite = isUnsealed; isUnsealed {
		return
	}
	for _, r := range s.waiting {
		r.awaitsSeal = false
		r.reportSeal()
	}
	s.waiting = slices.Delete(s.waiting, 0, len(s.waiting))
}

func (e *Environment) requireSeals(duration time.Duration) {
	e.sealing.requiredUntil = max(e.sealing.requiredUntil, e.Now+min(duration, e.ElectionTimeout))
}

func (r *Replica) setSoleVoter(isSoleVoter bool) {
	if s := &r.environment.sealing; isSoleVoter && !r.isSoleVoter {
		s.soleVoterCount++
	} else if !isSoleVoter && r.isSoleVoter {
		s.soleVoterCount--
	}
	r.isSoleVoter = isSoleVoter
}

// sealDurableEntries calls reportSeal once the durable entries are sealed.
func (r *Replica) sealDurableEntries() {
	if s := &r.environment.sealing; !s.hasUnsealedWrite {
		r.reportSeal()
	} else if !r.awaitsSeal {
		r.awaitsSeal = true
		s.waiting = append(s.waiting, r)
	}
}

// reportSeal lets the leader, which may be r itself, count the durable entries as sealed.
func (r *Replica) reportSeal() {
	if r.leadership != nil {
		if r.recordOwnMatch() {
			r.requestFlush()
		}
	} else if r.following.leader != nil && r.haltErr == nil && r.IsStateDurable() {
		r.sendAppendResponse(r.getMatch())
	}
}

func (r *Replica) handleSealRequest(m wire.SealRequest) {
	r.environment.requireSeals(m.Duration)
	if m.Index != 0 {
		r.expandRecords(m.Index)
		r.sealDurableEntries()
	}
}

// watchFastQuorum starts the timeout for the entries that a majority has stored, and a fast quorum has not.
func (r *Replica) watchFastQuorum(indexes *quorumIndexes) {
	e, l := r.environment, r.leadership
	l.sealing.fastIndex = indexes.fast
	if indexes.majority > max(indexes.fast, l.sealing.watchedIndex) && !r.isSoleVoter {
		l.sealing.watchedIndex = indexes.majority
		e.sealing.watches.Push(quorumWatch{sentRecord: sentRecord{replica: r, leadership: l, last: indexes.majority}, since: e.Now})
	}
}

// CheckFastQuorums asks for seals where a fast quorum is overdue. It follows the flushes of every step.
func (e *Environment) CheckFastQuorums() {
	for watches := &e.sealing.watches; watches.GetLength() > 0; watches.Drop(1) {
		switch w := &watches.GetItems()[0]; {
		case !e.lacksFastQuorum(w):
		case e.Now < w.since+e.FastQuorumTimeout:
			return
		case w.replica == nil:
			e.sender.findBatch(w.batchNumber).requestBatchSeals()
		default:
			w.replica.requestSeals(w.last)
		}
	}
}

func (e *Environment) lacksFastQuorum(w *quorumWatch) bool {
	if w.replica == nil {
		b := e.sender.findBatch(w.batchNumber)
		return b != nil && b.countCopies() < getFastQuorumSize(b.quorumCount+1)
	}
	return w.isCurrent() && w.leadership.sealing.fastIndex < w.last && w.replica.computeQuorumIndexes().fast < w.last
}

// GetFastQuorumDeadline returns the time at which CheckFastQuorums must run.
func (e *Environment) GetFastQuorumDeadline() time.Duration {
	if watches := e.sealing.watches.GetItems(); len(watches) > 0 {
		return watches[0].since + e.FastQuorumTimeout
	}
	return Never
}

// requestSeals makes the voters seal the entry at index, unless it has committed, and their next writes.
func (r *Replica) requestSeals(index uint64) {
	e, l := r.environment, r.leadership
	duration := r.selectSealDuration(index)
	e.requireSeals(duration)
	if index > r.commit && l.sealing.sealedIndex < r.log.durable {
		r.sealDurableEntries()
	}
	for _, f := range l.followers {
		m := wire.SealRequest{Duration: duration}
		if index > r.commit && f.match > max(r.commit, f.sealedMatch) {
			m.Index = f.match
		}
		isExpiring := f.link.sealsUntil < e.Now+duration/2 && r.isResponsive(f) && findVoterID(r.membership, f.link.Host) != 0
		if m.Index != 0 || isExpiring && e.IsProtocol6Finalized {
			f.link.sealsUntil = max(f.link.sealsUntil, e.Now+duration)
			SendTo(r, f.link, f.replica, wire.LaneData, m)
		}
	}
}

// selectSealDuration returns for how long hosts seal because the entry at index is overdue. That is short after one late
// write, and long for a lasting fault, under which each of infrequent calls would otherwise wait for the timeout.
func (r *Replica) selectSealDuration(index uint64) time.Duration {
	e, s := r.environment, &r.leadership.sealing
	if !r.canReachFastQuorum() {
		return e.ElectionTimeout
	}
	if r.computeQuorumIndexes().fast >= s.lateIndex {
		s.lateIndex, s.lateSince = index, e.Now
	}
	return min(lateSealingFactor*e.FastQuorumTimeout+2*(e.Now-s.lateSince), e.ElectionTimeout)
}

// repeatSealRequests recovers from the loss of a request or of its response.
func (r *Replica) repeatSealRequests() {
	if index := r.leadership.sealing.watchedIndex; index > r.commit && r.commit == r.leadership.commitAtTick {
		r.requestSeals(index)
	}
}

// canReachFastQuorum reports whether all voters get the leader's entries as they are appended.
func (r *Replica) canReachFastQuorum() bool {
	return computeQuorumIndexes(r.membership, func(voter wire.Member) (stored, sealed uint64) {
		f := r.leadership.findVoter(voter)
		if voter == r.getSelf() || f != nil && f.mode == modeReplicate && f.link.isAnswering() && r.isResponsive(f) {
			return 1, 0
		}
		return 0, 0
	}).fast != 0
}
