package raft

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// hotState is all that a record touches of a replica in the steady state. It takes one cache line, in one array for
// the host, where a Replica with its queues takes dozens.
//
// While a replica is on the fast path, its log continues outside it:
//
//	Replica.log.last <= (bypassed records) <= bypassed < (deferred records) <= last
//
// Bypassed records are durable and committed, and have gone straight to the state machine. So have the first deferred ones,
// if they are committed. To the replica, both kinds
// are appends that are still on their way. Since the host has acknowledged them, the replica must take them over with
// leaveFastPath before it votes, campaigns, or changes its term, its id or its log. Votes and campaigns do so through
// getLastPosition, and assertFastPath checks the rest before anything is written.
type hotState struct {
	leader         *Link // nil unless the replica follows on the fast path
	term           uint64
	last, bypassed uint64
	oldest, newest *receivedRecord // of the deferred records
	replica        *Replica
	// bypassedBytes approximates the size of the entries that the replica has not adopted yet.
	bypassedBytes uint32
	// dispatchedCount is the number of entries in the deferred records that the state machine has been given.
	dispatchedCount uint16
	bypass          Bypass
}

// Bypass says which committed records may go straight to a state machine. Any but BypassNone requires that it has been
// given every earlier entry, and that no call needs a Flush at their commit.
type Bypass uint8

// The values of a Bypass.
const (
	BypassNone Bypass = iota
	BypassDurable
	BypassAll
)

// BypassedRecord is a record that goes from its batch to the state machine of the replica with Slot.
type BypassedRecord struct {
	Slot int
	Term uint64
	// OwnEntries is valid only during the call of Environment.ApplyRecord.
	OwnEntries []wire.OwnEntry
	// Encoding is that of a wire.Record. It is valid until any goroutine adds one to ReleasedCount.
	Encoding      []byte
	ReleasedCount *atomic.Int32
}

func (h *hotState) canDeferRecord(from *Link, record *receivedRecord) bool {
	return h.leader == from && h.term == record.term && h.last+1 == record.first
}

func (h *hotState) deferRecord(b *receivedBatch, record *receivedRecord) {
	record.batch = b
	b.deferredCount++
	if h.oldest == nil {
		h.oldest = record
	} else {
		h.newest.next = record
	}
	h.newest = record
}

// dispatchRecords gives the state machine the deferred records of hot up to committed. An earlier one may still lack its own
// quorum here, because an acknowledgement has overtaken its batch or has excluded it. It reports false, and does nothing, if
// hot cannot count that many entries.
func (e *Environment) dispatchRecords(hot *hotState, committed *receivedRecord) bool {
	if committed.last+1-hot.oldest.first > math.MaxUint16 {
		return false
	}
	for next := hot.oldest; !committed.isDispatched; {
		record, b := next, next.batch
		if next = record.next; record.isDispatched {
			continue
		}
		record.isDispatched, record.commit = true, commitPassed
		hot.dispatchedCount += uint16(record.last + 1 - record.first)
		b.dispatchedCount++
		e.ApplyRecord(BypassedRecord{
			Slot: int(record.slot), Term: record.term, OwnEntries: b.ownEntries[record.ownStart:record.ownEnd],
			Encoding: record.getEncoding(), ReleasedCount: &b.releasedCount,
		})
		if b.stage == stageDurable {
			hot.bypassOldest()
		}
	}
	return true
}

func (h *hotState) dropOldest() {
	record := h.oldest
	record.batch.deferredCount--
	record.batch = nil
	// A remaining pointer would keep the records of a finished batch in memory, and through them those of later ones.
	h.oldest, record.next = record.next, nil
	if h.oldest == nil {
		h.newest = nil
	}
}

func (h *hotState) bypassOldest() {
	record := h.oldest
	h.bypassed = record.last
	h.dispatchedCount -= uint16(record.last + 1 - record.first)
	h.bypassedBytes += record.end - record.start + uint32(record.last+1-record.first)*wire.EntryOverheadBytes
	h.dropOldest()
}

// GetSlot returns a small number that identifies the group in calls of Environment.ApplyRecord. Start assigns it.
func (r *Replica) GetSlot() int { return int(r.slot) }

func (r *Replica) assignSlot() {
	x := &r.environment.receiver
	if x.slots == nil {
		x.slots = make(map[wire.GroupID]int32)
		x.uncommitted = make(map[uint64]*receivedBatch)
		x.hotStates = make([]hotState, 1) // slot zero stands for every unknown group
	}
	if last := len(x.freeSlots) - 1; x.slots[r.group] == 0 && last >= 0 {
		x.slots[r.group], x.freeSlots = x.freeSlots[last], x.freeSlots[:last]
	} else if x.slots[r.group] == 0 {
		x.slots[r.group] = int32(len(x.hotStates))
		x.hotStates = append(x.hotStates, hotState{})
	}
	r.slot = x.slots[r.group]
	*r.getHotState() = hotState{replica: r}
}

func (r *Replica) getHotState() *hotState { return &r.environment.receiver.hotStates[r.slot] }

// EnterFastPath lets the host defer the replica's records, if it is in the steady state. bypass says which entries its
// state machine, which has been given the committed ones, may get without a Flush.
func (r *Replica) EnterFastPath(bypass Bypass) {
	if !r.isOnFastPath && !r.canEnterFastPath() {
		return
	}
	hot := r.getHotState()
	if !r.isOnFastPath {
		r.isOnFastPath = true
		*hot = hotState{leader: r.following.leader, term: r.state.Term, last: r.log.last, replica: r}
	}
	if hot.bypass = bypass; r.commit != r.log.last {
		hot.bypass = BypassNone
	}
}

// LeaveFastPath makes the replica hold its current state.
func (r *Replica) LeaveFastPath() { r.leaveFastPath() }

// IsOnFastPath reports whether the replica's commands need no Flush.
func (r *Replica) IsOnFastPath() bool { return r.isOnFastPath }

// checkFastPath leaves the fast path if one of its conditions has ended.
func (r *Replica) checkFastPath() {
	if r.isOnFastPath && !r.canStayOnFastPath() {
		r.leaveFastPath()
	}
}

func (r *Replica) canEnterFastPath() bool {
	// Deferred records are written and acknowledged without the replica, so nothing of it may have to precede them.
	hasNothingToWrite := r.log.submitted == r.log.last && r.IsStateDurable()
	if r.leadership != nil {
		return hasNothingToWrite && !r.ExceedsEvictionThreshold() && r.canLeaderEnterFastPath() && r.IsVoter()
	}
	return r.canStayOnFastPath() && hasNothingToWrite && r.log.lastTerm == r.state.Term && r.campaign == nil &&
		r.following.refusedBytes == 0 && r.IsVoter()
}

func (r *Replica) canStayOnFastPath() bool {
	return (r.following.leader != nil || r.leadership != nil && r.canLeaderStayOnFastPath()) && !r.ExceedsEvictionThreshold()
}

// StopBypass makes further entries pass through the log, until the next EnterFastPath.
func (r *Replica) StopBypass() {
	if r.isOnFastPath {
		r.getHotState().bypass = BypassNone
	}
}

// TakeBypassed returns the last index that has bypassed the replica since the previous call, or zero.
func (r *Replica) TakeBypassed() uint64 {
	r.adoptBypassed()
	index := r.bypassed
	r.bypassed = 0
	return index
}

// adoptBypassed extends the log over the records that the state machine has been given.
func (r *Replica) adoptBypassed() {
	if !r.isOnFastPath {
		return
	}
	hot := r.getHotState()
	if hot.bypassed > r.log.last {
		r.bypassed = hot.bypassed
		r.log.skipTo(hot.bypassed, int(hot.bypassedBytes))
		hot.bypassedBytes = 0
		r.following.acknowledged = r.log.last
		r.recordRecordCommit(r.log.last)
	}
	if hot.dispatchedCount > 0 {
		r.bypassed = hot.oldest.first + uint64(hot.dispatchedCount) - 1
		hot.dispatchedCount = 0
		r.expandRecords(r.bypassed)
	} else if r.leadership != nil {
		r.updateFollowers()
	}
}

// recordRecordCommit raises the commit index to last, which ends a record that the log has taken over.
func (r *Replica) recordRecordCommit(last uint64) {
	if r.leadership != nil {
		r.raiseCommit(last)
		return
	}
	r.recordLeaderCommit(last)
	r.recordLeaderContact(r.getHotState().leader.batchAt)
}

// GetStreamedIndexes returns the last index and the commit index, with the records that the replica has yet to adopt.
func (r *Replica) GetStreamedIndexes() (last, commit uint64) {
	if !r.isOnFastPath {
		return r.log.last, r.commit
	}
	hot := r.getHotState()
	commit = max(hot.bypassed, r.commit)
	if hot.dispatchedCount > 0 {
		commit = hot.oldest.first + uint64(hot.dispatchedCount) - 1
	}
	if r.leadership != nil {
		commit = max(commit, r.leadership.path.commit)
	}
	return hot.last, commit
}

// expandRecords moves the deferred records that start at or before index into the log.
func (r *Replica) expandRecords(index uint64) {
	if !r.isOnFastPath {
		return
	}
	r.adoptBypassed()
	hot := r.getHotState()
	if hot.oldest == nil || hot.oldest.first > index {
		return
	}
	hot.bypass = BypassNone
	if r.leadership == nil {
		r.recordLeaderContact(hot.leader.batchAt)
	}
	// Once the replica has entries to write, later records must not reach the disk ahead of them.
	for hot.oldest != nil && (hot.oldest.first <= index || r.log.submitted < r.log.last) {
		r.expandRecord(hot.oldest)
		hot.dropOldest()
	}
	if r.leadership != nil {
		r.leadership.path.hasNewAnswers = true
		r.updateFollowers()
	}
	if r.log.submitted < r.log.last {
		r.leaveFastPath()
	}
	r.requestFlush()
}

func (r *Replica) expandRecord(record *receivedRecord) {
	e := r.environment
	entries := e.receiver.decodeRecord(record.getEncoding()).Entries
	e.cloneUncopiedData(entries)
	for i := range entries {
		r.log.append(&entries[i])
	}
	f := &r.following
	f.verified = r.log.last
	switch record.batch.stage {
	case stageQueued:
	case stageWriting:
		slot := record.batch.slot
		r.log.submitted, r.log.writeEnds[slot] = r.log.last, r.log.last
		e.receiver.writingReplicas[slot] = append(e.receiver.writingReplicas[slot], r)
	case stageDurable:
		r.log.submitted = r.log.last
		r.log.durable = r.log.last
		f.acknowledged = r.log.last
	}
	if record.commit != commitUnknown {
		r.recordRecordCommit(record.last)
	}
}

// leaveFastPath makes the replica's own state complete.
func (r *Replica) leaveFastPath() {
	// The expansion may itself leave the fast path.
	if r.expandRecords(maxIndex); !r.isOnFastPath {
		return
	}
	if r.leadership != nil {
		r.leadership.path.hasNewAnswers = true
		r.updateFollowers()
	}
	r.isOnFastPath = false
	*r.getHotState() = hotState{replica: r}
	if r.leadership != nil {
		r.leaveLeaderPath(r.takeWaitingEntries())
	}
}

// getLastPosition returns the end of the whole log. It is the only way to compare logs, so that no vote or campaign can
// miss an acknowledged record.
func (r *Replica) getLastPosition() wire.Position {
	r.leaveFastPath()
	return wire.Position{Index: r.log.last, Term: r.log.lastTerm}
}

// assertFastPath checks that the replica is still the follower or the leader for which its records were deferred, and that they still
// continue its log.
func (r *Replica) assertFastPath() bool {
	if !r.isOnFastPath {
		return true
	}
	hot := r.getHotState()
	next := r.getNextRecordIndex()
	if hot.oldest != nil {
		next = hot.oldest.first
	}
	isSameVoter := hot.term == r.state.Term && r.IsVoter() && r.campaign == nil && (r.leadership == nil) == (hot.leader != nil)
	if isSameVoter && r.log.lastTerm == hot.term && max(r.log.last, hot.bypassed)+1 == next {
		return true
	}
	cause := fmt.Errorf("the records of term %d from index %d do not continue the replica's term %d and last index %d",
		hot.term, next, r.state.Term, r.log.last)
	// The halt would take them over.
	r.takeWaitingEntries()
	for hot.oldest != nil {
		hot.dropOldest()
	}
	r.isOnFastPath = false
	*hot = hotState{replica: r}
	r.haltWithCause(cause)
	return false
}

// handleRecord handles the Append that the encoded record stands for. A replica that cannot tell that it is the
// intended voter of a leader that it knows drops the record, like a lost message.
func (r *Replica) handleRecord(from *Link, term uint64, encoded []byte) {
	f := &r.following
	sender := r.getRecordSender(from)
	if term != r.state.Term || sender == 0 || !r.IsVoter() {
		return
	}
	r.leaveFastPath()
	r.requestFlush()
	if r.acceptLeader(from, &wire.Envelope{Term: term, From: sender, Lineage: f.lineage}) {
		record := r.environment.receiver.decodeRecord(encoded)
		r.handleAppend(&wire.Append{
			Epoch: f.epoch, Previous: wire.Position{Index: record.Entries[0].Index - 1, Term: term},
			Commit: record.Commit, Entries: record.Entries,
		})
	}
}

// getRecordSender returns the replica id that a record of the current term from the host of link stands for, or zero
// if that is unknown. Another host than the leader's is thus a second leader, as it is in an Append.
func (r *Replica) getRecordSender(link *Link) wire.ReplicaID {
	f := &r.following
	if f.leaderID == 0 || f.leaderHost == link.Host {
		return f.leaderID
	}
	for _, voter := range r.membership.Voters {
		if voter.Host == link.Host {
			return voter.Replica
		}
	}
	return 0
}

func (r *Replica) handleRecordCommit(from *Link, record *receivedRecord) {
	if r.following.leader == from && r.state.Term == record.term && r.commit < record.last {
		r.followCommit(record.last)
		r.requestFlush()
	}
}
