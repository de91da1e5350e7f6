package raft

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A leader sends each new entry once, in a batch that it shares with the other groups of its host, to all voters that
// have been sent every earlier entry. Any other follower gets ordinary appends until it has caught up. Batches are
// only an encoding: stream_commit.go turns their reports back into the messages of single groups, and batch_receiver.go
// is the followers' side. See journal/streams.md.

// stream collects the records for one set of hosts.
type stream struct {
	links []*Link
	// open is the batch that is being filled, or nil. encoded holds its records.
	open    *sentBatch
	encoded []byte
	waiting waitingEntries
	// peakBytes is the size of the largest batch since the last tick.
	peakBytes int
	// isRetired says that the stream is no longer in batchSender.streams.
	isRetired bool
}

// followerSet has one bit for each index of leadership.followers. It cannot hold those beyond the 64th.
type followerSet uint64

func (s followerSet) getFirst() int { return bits.TrailingZeros64(uint64(s)) }

func (s followerSet) dropFirst() followerSet { return s & (s - 1) }

// streaming is a leadership's use of streams.
type streaming struct {
	// offered is the last entry that a Flush has either added to a stream or left to ordinary appends.
	offered uint64
	// voters holds the followers that the membership lists, and recipients those of stream.
	voters, recipients followerSet
	stream             *stream
}

// maxRecordBytes bounds a record of several entries, since reading one entry from the log reads its whole record.
const maxRecordBytes = 64 << 10

// isStreamable reports whether a follower can store and apply entry without looking at it.
func isStreamable(entry *wire.Entry) bool {
	return entry.Kind == wire.EntryCommand || entry.Kind == wire.EntrySession
}

// refreshStreaming must follow every change of the followers or of their ids.
//
// A record names no replica id. It is meant for the voter that the membership before its entries lists, on which the
// leader and a follower with a matching log agree.
func (r *Replica) refreshStreaming() {
	l := r.leadership
	r.sealStream()
	l.streaming = streaming{offered: l.streaming.offered}
	isStable := l.committedMembership == r.membership && !r.membership.IsJoint()
	if !isStable || r.group == wire.CatalogGroup || r.environment.ApplyRecord == nil {
		return
	}
	for i, f := range l.followers {
		if r.membership.HasVoter(wire.Member{Host: f.link.Host, Replica: f.replica}) {
			l.streaming.voters |= 1 << i
		}
	}
}

// streamEntries adds the entries since the previous Flush to a stream, up to the first one that needs an Append.
func (r *Replica) streamEntries() {
	s := &r.leadership.streaming
	limits := &r.environment.Limits
	first := max(s.offered+1, r.log.getFirstInMemory())
	s.offered = r.log.last
	for first <= r.log.last && !r.isRefusingCommands() {
		entries, size := limitEntries(r.log.getTail(first), min(limits.AppendBytes, maxRecordBytes))
		recipients := r.selectRecipients(first)
		if recipients == 0 || limits.IsLarge(entries[0].Size()) || !areStreamable(entries) {
			return
		}
		if recipients != s.recipients || s.stream.isRetired {
			r.selectStream(recipients)
		}
		r.addRecord(entries, size)
		first += uint64(len(entries))
	}
}

func areStreamable(entries []wire.Entry) bool {
	for i := range entries {
		if !isStreamable(&entries[i]) || entries[i].Term != entries[0].Term {
			return false
		}
	}
	return true
}

// selectRecipients returns the voters to which an Append from the index first would say no more than a record.
func (r *Replica) selectRecipients(first uint64) (recipients followerSet) {
	l := r.leadership
	for set := l.streaming.voters; set != 0; set = set.dropFirst() {
		f := l.followers[set.getFirst()]
		hasMatchedTerm := f.match >= l.firstIndex && f.canApply // see listTermStarts
		if hasMatchedTerm && f.mode == modeReplicate && f.next == first && r.hasWindow(f) && !r.isFull(&f.link.window) &&
			f.getLane() == wire.LaneData {
			recipients |= 1 << set.getFirst()
		}
	}
	return recipients
}

func (r *Replica) selectStream(recipients followerSet) {
	l := r.leadership
	sender := &r.environment.sender
	r.sealStream()
	var links []*Link
	for set := recipients; set != 0; set = set.dropFirst() {
		links = append(links, l.followers[set.getFirst()].link)
	}
	slices.SortFunc(links, func(a, b *Link) int { return a.Index - b.Index })
	// A group that needs more answers would delay the commit report of the others.
	key := []byte{byte(min(l.voterCount/2, len(links)))}
	for _, link := range links {
		key = wire.AppendUvarint(key, link.Host)
	}
	if sender.streams == nil {
		sender.streams = make(map[string]*stream)
		sender.nextNumber = r.environment.DrawID() >> 1
	}
	if sender.streams[string(key)] == nil {
		sender.streams[string(key)] = &stream{links: links}
	}
	l.streaming.recipients = recipients
	l.streaming.stream = sender.streams[string(key)]
}

func (r *Replica) addRecord(entries []wire.Entry, size int) {
	e := r.environment
	l := r.leadership
	s := l.streaming.stream
	last := entries[len(entries)-1].Index
	if s.open == nil {
		s.open = e.sender.openBatch(s, e.Now)
	}
	s.open.records = append(s.open.records, sentRecord{replica: r, leadership: l, last: last})
	e.sender.undecidedCount++
	s.open.quorumCount = min(l.voterCount/2, len(s.links))
	s.encoded = wire.Record{Group: r.group, Commit: min(r.commit, last), Entries: entries}.AppendTo(s.encoded)
	for set := l.streaming.recipients; set != 0; set = set.dropFirst() {
		f := l.followers[set.getFirst()]
		r.recordSent(f, len(entries), inflightAppend{size: size, lane: wire.LaneData})
		f.sentCommit = last // the batch's BatchCommitted replaces a notice
		if f.awaitedCommit >= entries[0].Index {
			s.open.awaitedBy |= 1 << slices.Index(s.links, f.link)
		}
	}
	if len(s.encoded) >= e.Limits.AppendBytes {
		e.sealBatch(s)
	}
}

// sealStream sends the leader's records that wait in an open batch, so that its next message does not overtake them.
func (r *Replica) sealStream() {
	if s := r.leadership.streaming.stream; s != nil {
		r.environment.sealBatch(s)
	}
}

// sealStreamTo is sealStream for a message to f.
func (r *Replica) sealStreamTo(f *follower) {
	if s := r.leadership.streaming.stream; s != nil && s.open != nil && slices.Contains(s.links, f.link) {
		r.environment.sealBatch(s)
	}
}

func (e *Environment) sealBatch(s *stream) {
	if s.open == nil {
		return
	}
	for _, link := range s.links {
		Send(e, link, wire.LaneData, &wire.Envelope{}, wire.Batch{Number: s.open.number, Records: s.encoded})
	}
	e.announceOrigins(s.open)
	s.open = nil
	s.peakBytes = max(s.peakBytes, len(s.encoded))
	s.encoded = s.encoded[:0]
}

// SealBatches sends the open batches.
func (e *Environment) SealBatches() {
	for _, s := range e.sender.chained {
		e.sealWaitingEntries(s)
	}
	e.sender.chained = e.sender.chained[:0]
	for _, s := range e.sender.opened {
		e.sealBatch(s)
	}
	e.sender.opened = e.sender.opened[:0]
}

// TickBatches drops the batches that have waited for a report for an election timeout, and frees unused memory.
func (e *Environment) TickBatches() {
	for _, s := range e.sender.opened {
		if s.open != nil && s.open.sentAt < e.Now-e.ElectionTimeout {
			e.sealBatch(s) // a record that joined it after its expiry would stay in undecidedCount
		}
	}
	e.expireSentBatches(e.Now - e.ElectionTimeout)
	e.reportOwnWrites()
	e.receiver.expireBatches(e.Now - e.ElectionTimeout)
	e.buffers.dropUnused()
	e.sealing.watches.Shrink()
	maps.DeleteFunc(e.sender.streams, func(_ string, s *stream) bool {
		s.isRetired = s.peakBytes == 0 && s.open == nil && len(s.waiting.entries) == 0
		if s.isRetired {
			s.encoded, s.waiting, e.sender.chainEntries = nil, waitingEntries{}, nil
		}
		s.peakBytes = 0
		return s.isRetired
	})
}
