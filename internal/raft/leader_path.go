package raft

import (
	"math/bits"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A leader in the steady state is on the fast path too. Its new commands wait in their stream, chained by group, and are
// encoded once when the batch is sealed. The host then treats that batch like a received one whose origin it is: it writes
// the same bytes, commits the records by the rule of early_commit.go, and passes them to the state machines.
//
// The Replica meanwhile holds an earlier state of the same leader. That state may send heartbeats and finish its own
// appends, but anything else must follow leaveFastPath. Reads rely on readQueue.exposed, which is always current.
// See journal/batch-path.md.

// maxPathFollowers is the number of followers of seven voters.
const maxPathFollowers = 6

// leaderPath is what a leadership keeps beside its hotState.
type leaderPath struct {
	// epoch counts the departures from the fast path. It tells a sentRecord whether answers still applies to it.
	epoch uint32
	// chain is one more than the index in stream.chains of the entries that wait for a batch, or zero.
	chain int32
	// origins has the bit of each of stream.links that has forwarded an entry which the log does not hold yet.
	origins       uint8
	hasNewAnswers bool
	// unchargedBytes is the size of the entries that the log does not hold yet. They must fit into windowBytes, the least
	// free space in the windows of the recipients at the last updateFollowers.
	unchargedBytes, windowBytes int
	// commit is the last entry that the host has committed on the fast path.
	commit uint64
	// answers holds the progress of each of stream.links, until updateFollowers passes it on.
	answers [maxPathFollowers]pathAnswer
}

type pathAnswer struct{ match, sealedMatch uint64 }

// waitingEntries holds the commands of a stream that no record has yet. Limits.AppendBytes bounds them.
type waitingEntries struct {
	chains  []entryChain
	entries []chainedEntry
	data    []byte
	// origins has the bit of each of stream.links that has forwarded one of them.
	origins uint64
}

// entryChain is one group's part of waitingEntries. replica is nil once it has taken them back.
type entryChain struct {
	replica     *Replica
	first, last int32
}

type chainedEntry struct {
	wire.Entry
	next int32 // zero at the end of the chain
}

// canLeaderEnterFastPath also selects the stream of the leader's records.
func (r *Replica) canLeaderEnterFastPath() bool {
	l := r.leadership
	s := &l.streaming
	// With an even number of voters, getFastQuorumSize is more than all of them.
	if s.offered != r.log.last || s.voters == 0 || l.voterCount%2 == 0 || !r.IsServingLeader() {
		return false
	}
	recipients := r.selectRecipients(r.log.last + 1)
	if count := bits.OnesCount64(uint64(recipients)); count < l.voterCount/2 || count > maxPathFollowers {
		return false
	}
	if recipients != s.recipients {
		r.selectStream(recipients)
	}
	return r.canLeaderStayOnFastPath()
}

// canLeaderStayOnFastPath reports whether nothing but commands is in progress, and no follower needs ordinary appends.
func (r *Replica) canLeaderStayOnFastPath() bool {
	l := r.leadership
	for i, f := range l.followers {
		isRecipient := l.streaming.recipients&(1<<i) != 0
		if isRecipient != (f.mode == modeReplicate) || isRecipient && !f.canApply || !isRecipient && r.isResponsive(f) {
			return false
		}
	}
	return l.transfer.deadline == 0 && len(l.reads.pending)+len(l.checks) == 0 && !l.limitsCommands() &&
		!r.isSnapshotTooLarge
}

// HasOverdueRecord reports whether a deferred record is half a heartbeat interval old. A busy group has younger ones at every tick.
func (r *Replica) HasOverdueRecord() bool {
	if !r.isOnFastPath {
		return false
	}
	e, oldest := r.environment, r.getHotState().oldest
	return oldest != nil && e.Now-oldest.batch.receivedAt >= e.GetHeartbeatInterval()/2
}

// DeferEntry appends a copy of entry in term, on the fast path. If it reports false, the caller must check and Propose the
// entry instead. from is the link to the host that has forwarded it, or nil.
func (r *Replica) DeferEntry(entry *wire.Entry, term uint64, from *Link) bool {
	e, l := r.environment, r.leadership
	size := entry.Size()
	if !r.isOnFastPath || l == nil || !isStreamable(entry) || size > min(maxRecordBytes, e.Limits.AppendBytes) || e.Limits.IsLarge(size) {
		return false
	}
	if p := &l.path; p.unchargedBytes >= p.windowBytes {
		p.hasNewAnswers = true
		if r.adoptBypassed(); !r.isOnFastPath || p.unchargedBytes >= p.windowBytes {
			return false
		}
	}
	if l.streaming.stream.isRetired {
		r.selectStream(l.streaming.recipients)
	}
	s, hot := l.streaming.stream, r.getHotState()
	w := &s.waiting
	originIndex := slices.Index(s.links, from)
	if term != hot.term || from != nil && originIndex < 0 || !r.canDeferTo(s, size) {
		return false
	}
	if from != nil {
		e.CountNewCall()
		l.path.origins |= 1 << originIndex
		w.origins |= 1 << originIndex
	}
	position := int32(len(w.entries))
	if position == 0 {
		e.sender.chained = append(e.sender.chained, s)
	}
	if l.path.chain == 0 {
		w.chains = append(w.chains, entryChain{replica: r, first: position, last: position})
		l.path.chain = int32(len(w.chains))
	} else {
		chain := &w.chains[l.path.chain-1]
		w.entries[chain.last].next, chain.last = position, position
	}
	hot.last++
	l.path.unchargedBytes += size
	w.data = append(w.data, entry.Data...)
	w.entries = append(w.entries, chainedEntry{Entry: wire.Entry{
		Index: hot.last, Term: term, Origin: entry.Origin, Kind: entry.Kind, Data: w.data[len(w.data)-len(entry.Data):],
	}})
	if w.getSize()+len(s.encoded) >= e.Limits.AppendBytes {
		e.sealWaitingEntries(s)
	}
	return true
}

func (w *waitingEntries) getSize() int { return len(w.data) + len(w.entries)*wire.EntryOverheadBytes }

// CountBatchBytes returns the size of the retained batches, and of the entries that wait for one.
func (e *Environment) CountBatchBytes() int {
	size := e.receiver.retainedBytes
	for _, s := range e.sender.chained {
		size += s.waiting.getSize()
	}
	return size
}

// canDeferTo reports whether memory, disk space and the links' windows are so plentiful that an entry of size bytes needs
// no check of its group.
func (r *Replica) canDeferTo(s *stream, size int) bool {
	e := r.environment
	isFull := func(link *Link) bool { return r.isFull(&link.window) }
	return !e.Space.IsFull && e.Space.fullLinkCount == 0 && e.canRetain(s.waiting.getSize()+size) &&
		(len(s.waiting.entries) > 0 || !slices.ContainsFunc(s.links, isFull))
}

// listChain returns the entries of chain. They are valid until the next call.
func (e *Environment) listChain(w *waitingEntries, chain *entryChain) []wire.Entry {
	entries := append(e.sender.chainEntries[:0], w.entries[chain.first].Entry)
	for i := w.entries[chain.first].next; i != 0; i = w.entries[i].next {
		entries = append(entries, w.entries[i].Entry)
	}
	e.sender.chainEntries = entries
	return entries
}

// takeWaitingEntries removes the leader's entries that have no record yet from their stream.
func (r *Replica) takeWaitingEntries() []wire.Entry {
	l := r.leadership
	if l == nil || l.path.chain == 0 {
		return nil
	}
	w := &l.streaming.stream.waiting
	chain := &w.chains[l.path.chain-1]
	chain.replica, l.path.chain = nil, 0
	return r.environment.listChain(w, chain)
}

// getNextRecordIndex returns the first entry on the fast path that has no record yet.
func (r *Replica) getNextRecordIndex() uint64 {
	if l := r.leadership; l != nil && l.path.chain != 0 {
		w := &l.streaming.stream.waiting
		return w.entries[w.chains[l.path.chain-1].first].Index
	}
	return r.getHotState().last + 1
}

// sealWaitingEntries completes the open batch of s with a deferred record for each chain, and sends it.
func (e *Environment) sealWaitingEntries(s *stream) {
	w := &s.waiting
	var own *receivedBatch
	start := len(s.encoded)
	for i := range w.chains {
		chain := &w.chains[i]
		if chain.replica == nil {
			continue
		}
		if own == nil {
			own = e.openOwnBatch(s, chain.replica.leadership.voterCount/2)
		}
		chain.replica.addDeferredRecords(own, e.listChain(w, chain), start)
	}
	if own != nil {
		s.open.awaitedBy |= w.origins
		e.deferOwnBatch(own, s.open, s.encoded[start:])
	}
	clear(w.chains)
	*w = waitingEntries{chains: w.chains[:0], entries: w.entries[:0], data: w.data[:0]}
	e.sealBatch(s)
}

// openOwnBatch returns this host's own view of the open batch of s. The records of both have the same indexes.
func (e *Environment) openOwnBatch(s *stream, quorumCount int) *receivedBatch {
	if s.open == nil {
		s.open = e.sender.openBatch(s, e.Now)
	}
	own := e.receiver.newBatch(nil, s.open.number, e.Now)
	own.early.quorum = quorumCount + 1
	s.open.own, s.open.quorumCount = own, quorumCount
	for range s.open.records {
		own.records = append(own.records, receivedRecord{commit: commitPassed})
	}
	return own
}

// addDeferredRecords encodes entries into the open batch. The data of own begins at dataStart in stream.encoded.
func (r *Replica) addDeferredRecords(own *receivedBatch, entries []wire.Entry, dataStart int) {
	e, l := r.environment, r.leadership
	s := l.streaming.stream
	l.path.chain = 0
	for len(entries) > 0 {
		part, _ := limitEntries(entries, maxRecordBytes)
		entries = entries[len(part):]
		last, start, ownStart := part[len(part)-1].Index, len(s.encoded), len(own.ownEntries)
		s.encoded = wire.Record{Group: r.group, Commit: max(r.commit, l.path.commit), Entries: part}.AppendTo(s.encoded)
		own.ownEntries = appendOwnEntries(own.ownEntries, part, e.Boot)
		own.records = append(own.records, receivedRecord{
			group: r.group, term: part[0].Term, first: part[0].Index, last: last, slot: r.slot,
			start: uint32(start - dataStart), end: uint32(len(s.encoded) - dataStart),
			ownStart: uint32(ownStart), ownEnd: uint32(len(own.ownEntries)),
		})
		s.open.records = append(s.open.records, sentRecord{replica: r, leadership: l, last: last, wasDeferred: true, epoch: l.path.epoch})
		e.sender.undecidedCount++
	}
}

// deferOwnBatch queues own, whose records have the encoding data, for the next write.
func (e *Environment) deferOwnBatch(own *receivedBatch, sent *sentBatch, data []byte) {
	x := &e.receiver
	x.live.Push(own)
	x.unwritten.Push(own)
	e.retainData(own, data)
	for i := range own.records {
		if record := &own.records[i]; record.slot != 0 {
			x.hotStates[record.slot].deferRecord(own, record)
		}
	}
	sent.windowBytes = len(data)
	for _, link := range sent.links {
		link.window.bytes += len(data)
	}
}

// recordAnswer notes that the host at linkIndex of the stream has stored the entries up to last.
func (p *leaderPath) recordAnswer(linkIndex int, last uint64, isUnsealed bool) {
	answer := &p.answers[linkIndex]
	if answer.match = max(answer.match, last); !isUnsealed {
		answer.sealedMatch = max(answer.sealedMatch, last)
	}
	p.hasNewAnswers = true
}

// getMatchWithPath returns f.match, with the answers that updateFollowers has yet to pass on.
func (r *Replica) getMatchWithPath(f *follower) uint64 {
	if l := r.leadership; r.isOnFastPath {
		if i := slices.Index(l.streaming.stream.links, f.link); i >= 0 {
			return max(f.match, l.path.answers[i].match)
		}
	}
	return f.match
}

// updateFollowers gives the recipients the appends and the responses that the fast path stands for, as far as the log
// has taken over their entries.
func (r *Replica) updateFollowers() {
	l := r.leadership
	s, p, last := &l.streaming, &l.path, r.log.last
	if s.offered == last && !p.hasNewAnswers {
		return
	}
	hotLast := r.getHotState().last
	size := p.unchargedBytes * int(last-s.offered) / int(max(hotLast-s.offered, 1))
	p.unchargedBytes -= size
	p.windowBytes = r.environment.Limits.GroupWindowBytes
	for set := s.recipients; set != 0; set = set.dropFirst() {
		f := l.followers[set.getFirst()]
		linkIndex := slices.Index(s.stream.links, f.link)
		if p.origins&(1<<linkIndex) != 0 {
			f.awaitedCommit, f.forwarding.lastIndex = hotLast, hotLast
		}
		if f.mode == modeReplicate && f.next == s.offered+1 && s.offered < last {
			r.recordSent(f, int(last-s.offered), inflightAppend{size: size, lane: wire.LaneData})
			f.sentCommit = last
		}
		answer := &p.answers[linkIndex]
		f.sealedMatch = max(f.sealedMatch, min(answer.sealedMatch, last))
		if match := min(answer.match, last); match > f.match {
			f.contactAt = max(f.contactAt, f.link.answeredAt)
			r.handleAppendResponse(f, wire.AppendResponse{Match: match, CanApply: f.canApply, IsUnsealed: true})
		}
		p.windowBytes = min(p.windowBytes, r.environment.Limits.GroupWindowBytes-int(f.inflightBytes+f.withheldBytes))
	}
	s.offered, p.origins, p.hasNewAnswers = last, 0, false
}

// leaveLeaderPath follows the expansion of all deferred records. waiting holds the entries after those.
func (r *Replica) leaveLeaderPath(waiting []wire.Entry) {
	l := r.leadership
	l.path = leaderPath{epoch: l.path.epoch + 1}
	if r.recordOwnMatch() || len(waiting) > 0 {
		r.requestFlush()
	}
	r.environment.cloneUncopiedData(waiting)
	for i := range waiting {
		r.log.append(&waiting[i])
	}
	r.streamEntries()
}

// recordOwnCommit notes that the record at index of own, which is deferred, has committed.
func (e *Environment) recordOwnCommit(own *receivedBatch, index int) {
	record := &e.sender.findBatch(own.number).records[index]
	l := record.leadership
	record.isKnownCommitted = true
	l.path.commit = max(l.path.commit, record.last)
	l.reads.exposed = max(l.reads.exposed, record.last)
}

// handleOwnBatchWritten counts the host's own write of own.
func (e *Environment) handleOwnBatchWritten(own *receivedBatch) {
	sent := e.sender.findBatch(own.number)
	if sent == nil {
		return
	}
	for i := range own.records {
		sent.records[i].isKnownWritten = own.records[i].batch != nil
	}
	sent.isOwnBatchWritten = true
	e.countOwnAnswer(sent, &wire.BatchStored{IsUnsealed: e.HasUnsealedWrite()})
}

// countOwnAnswer counts a voter's first acknowledgement of b, which has deferred records, and reports whether one of
// those has committed.
func (e *Environment) countOwnAnswer(b *sentBatch, report *wire.BatchStored) bool {
	if b.countCopies() == b.quorumCount+1 {
		e.sealing.watches.Push(quorumWatch{batchNumber: b.number, since: e.Now})
	}
	return b.own != nil && e.countAcknowledgement(b.own, report)
}

// countCopies returns the number of voters that have stored b, which has deferred records.
func (b *sentBatch) countCopies() int {
	if b.isOwnBatchWritten {
		return bits.OnesCount64(b.answers) + 1
	}
	return bits.OnesCount64(b.answers)
}

// requestBatchSeals hands the deferred records of b, whose fast quorum is overdue, to their replicas. One committed record
// stands for all of those, since a request makes its recipient seal every write.
func (b *sentBatch) requestBatchSeals() {
	hasRequested := false
	for i := range b.records {
		record := &b.records[i]
		if record.wasDeferred && record.isCurrent() && (!hasRequested || !record.isKnownCommitted) {
			hasRequested = true
			record.replica.leaveFastPath()
			record.replica.requestSeals(record.last)
		}
	}
}

// closeOwnBatch ends the counting of b's acknowledgements. The replicas take over the records that have not committed.
func (b *sentBatch) closeOwnBatch() {
	if b.own == nil {
		return
	}
	for i := range b.own.records {
		if record := &b.own.records[i]; record.batch != nil && record.commit == commitUnknown {
			b.records[i].replica.leaveFastPath()
		}
	}
	b.own.isClosed, b.own = true, nil
}
