package raft

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// batchSender holds the batches that a host has sent, until their recipients have answered. Forgetting one is like
// losing its acknowledgements, which tickReplication repairs.
type batchSender struct {
	streams map[string]*stream
	// opened lists the streams that have opened a batch in the current step.
	opened []*stream
	// chained lists the streams with waiting entries.
	chained []*stream
	// sent holds consecutive batches, up to the one before nextNumber. A finished one is nil.
	sent       fifo.Queue[*sentBatch]
	nextNumber uint64
	// undecidedCount is the number of records in the batches of sent that have no BatchCommitted yet.
	undecidedCount int
	// answered lists the batches that have a BatchDurable, and no BatchCommitted yet.
	answered fifo.Queue[*sentBatch]
	// unwritten lists the numbers of the batches whose origins wait for this host's own write.
	unwritten fifo.Queue[uint64]
	// postponed lists the links on which a BatchCommitted may wait for another message to share its packet.
	postponed []*Link
	spare     []*sentBatch
	// The remaining fields are scratch space.
	excluded     []byte
	origins      []wire.HostID
	chainEntries []wire.Entry
}

type sentBatch struct {
	number  uint64
	links   []*Link
	sentAt  time.Duration
	records []sentRecord
	// answers has one bit for each of links. quorumCount of them, and the leader's own write, should commit all records.
	answers     uint64
	quorumCount int
	// hasUnsealedAnswer says that a fast quorum may be needed. majorityAt starts the wait for it, or for the seals that
	// replace it.
	hasUnsealedAnswer bool
	majorityAt        time.Duration
	// awaitedBy has the bit of each of links that has forwarded one of the entries.
	awaitedBy uint64
	// committedCount is the number of leading records that are known to be committed.
	committedCount int
	isReported     bool
	// own holds the deferred records until the batch is reported. windowBytes, their size, is charged to each link that
	// has not answered.
	own               *receivedBatch
	windowBytes       int
	isOwnBatchWritten bool
}

type sentRecord struct {
	replica    *Replica
	leadership *leadership
	last       uint64
	// wasDeferred says that the record was sent on the fast path, in the leaderPath.epoch epoch. The two other flags are set
	// only while it is deferred. They remain true if its leadership ends.
	epoch                                         uint32
	wasDeferred, isKnownCommitted, isKnownWritten bool
}

// isCurrent reports whether the leadership that sent s continues.
func (s *sentRecord) isCurrent() bool { return s.replica.leadership == s.leadership }

// isCommitted is false after a step-down, since another leader's entry may have committed at the index of s.
func (s *sentRecord) isCommitted() bool {
	return s.isKnownCommitted || s.isCurrent() && max(s.replica.commit, s.leadership.path.commit) >= s.last
}

func (s *batchSender) openBatch(target *stream, now time.Duration) *sentBatch {
	b := takeSpare(&s.spare)
	*b = sentBatch{number: s.nextNumber, links: target.links, sentAt: now, records: b.records[:0]}
	s.nextNumber++
	s.sent.Push(b)
	s.opened = append(s.opened, target)
	return b
}

// takeSpare returns the most recently used value of spare, or a new one.
func takeSpare[T any](spare *[]*T) *T {
	count := len(*spare)
	if count == 0 {
		return new(T)
	}
	value := (*spare)[count-1]
	*spare = slices.Delete(*spare, count-1, count)
	return value
}

// findSlot returns the element of sent for number, or nil.
func (s *batchSender) findSlot(number uint64) **sentBatch {
	sent := s.sent.GetItems()
	if age := s.nextNumber - 1 - number; age < uint64(len(sent)) {
		return &sent[len(sent)-1-int(age)]
	}
	return nil
}

// findBatch returns the unfinished batch with number, or nil.
func (s *batchSender) findBatch(number uint64) *sentBatch {
	if slot := s.findSlot(number); slot != nil {
		return *slot
	}
	return nil
}

// HandleBatchDurable gives each replica the AppendResponse that m stands for.
func (e *Environment) HandleBatchDurable(from *Link, m wire.BatchDurable) {
	b := e.sender.findBatch(m.Number)
	if b == nil || !slices.Contains(b.links, from) {
		return
	}
	if b.answers == 0 {
		e.sender.answered.Push(b)
	}
	linkIndex := slices.Index(b.links, from)
	isFirstAnswer := b.answers&(1<<linkIndex) == 0
	b.answers |= 1 << linkIndex
	from.answeredAt = e.Now
	b.hasUnsealedAnswer = b.hasUnsealedAnswer || m.IsUnsealed
	for i := range b.records {
		record := &b.records[i]
		if !m.Includes(i) {
			continue
		}
		if path := &record.leadership.path; record.wasDeferred && record.epoch == path.epoch {
			path.recordAnswer(linkIndex, record.last, m.IsUnsealed)
			continue
		}
		f := record.leadership.findFollower(from.Host)
		if !record.isCurrent() || f == nil || b.number < f.firstBatch {
			continue
		}
		f.contactAt = e.Now
		response := wire.AppendResponse{Match: record.last, CanApply: f.canApply, IsUnsealed: m.IsUnsealed}
		if r := record.replica; r.handleAppendResponse(f, response) {
			r.requestFlush()
		}
	}
	if isFirstAnswer && b.windowBytes > 0 {
		e.releaseWindow(&from.window, b.windowBytes)
		if e.countOwnAnswer(b, (*wire.BatchStored)(&m)) {
			e.commitRecords(b.own)
		}
	}
	e.sender.releaseIfFinished(b)
}

func (s *batchSender) releaseIfFinished(b *sentBatch) {
	if !b.isReported || bits.OnesCount64(b.answers) < len(b.links) {
		return
	}
	*s.findSlot(b.number) = nil
	s.spare = append(s.spare, b)
	for s.sent.GetLength() > 0 && s.sent.GetItems()[0] == nil {
		s.sent.Drop(1)
	}
}

// isUnwritten reports whether the leader has yet to store s itself.
func (s sentRecord) isUnwritten() bool {
	return !s.isKnownWritten && s.isCurrent() && s.replica.log.durable < s.last
}

// isDecided reports whether b has committed, or has all that it should need for that. So no group holds up another.
func (e *Environment) isDecided(b *sentBatch) bool {
	for b.committedCount < len(b.records) && b.records[b.committedCount].isCommitted() {
		b.committedCount++
	}
	if b.committedCount == len(b.records) {
		return true
	}
	answerCount := bits.OnesCount64(b.answers)
	if answerCount >= b.quorumCount && !slices.ContainsFunc(b.records[b.committedCount:], sentRecord.isUnwritten) {
		answerCount++
	}
	if answerCount <= b.quorumCount {
		return false
	}
	b.majorityAt = cmp.Or(b.majorityAt, e.Now)
	needsFastQuorum := b.hasUnsealedAnswer || e.HasUnsealedWrite()
	return !needsFastQuorum || answerCount >= getFastQuorumSize(b.quorumCount+1) || e.Now >= b.majorityAt+lateSealingFactor*e.FastQuorumTimeout
}

// ReportCommits sends the commit reports that are due. It follows the flushes of every step.
func (e *Environment) ReportCommits() {
	e.sender.answered.Filter(func(b **sentBatch) bool {
		if !e.isDecided(*b) {
			return true
		}
		e.reportCommit(*b)
		return false
	})
}

func (e *Environment) reportCommit(b *sentBatch) {
	b.closeOwnBatch()
	report := wire.BatchReport{Number: b.number, Excluded: e.sender.excluded[:0]}
	for i := b.committedCount; i < len(b.records); i++ {
		if record := &b.records[i]; !record.isCommitted() {
			report.Exclude(i)
			for _, f := range record.leadership.followers {
				f.sentCommit = min(f.sentCommit, record.replica.commit)
			}
		}
	}
	for i, link := range b.links {
		link.HasReadResult = link.HasReadResult || b.number < link.awaitedBatchEnd
		e.sendCommitReport(link, report, b.awaitedBy&(1<<i) != 0 || b.number < link.awaitedBatchEnd)
	}
	e.sender.excluded = report.Excluded
	b.isReported = true
	e.sender.undecidedCount -= len(b.records)
	e.sender.releaseIfFinished(b)
}

// sendCommitReport adds report to the data lane of link. Unless isAwaited is set, it waits there for another message or
// for SendPostponedMessages.
func (e *Environment) sendCommitReport(link *Link, report wire.BatchReport, isAwaited bool) {
	wasEmpty := len(link.Buffers[wire.LaneData]) == 0
	addMessage(e, link, wire.LaneData, &wire.Envelope{}, wire.BatchCommitted{BatchReport: report})
	if isAwaited || len(link.Full[wire.LaneData]) > 0 {
		e.Enqueue(link)
	} else if wasEmpty {
		e.sender.postponed = append(e.sender.postponed, link)
	}
}

// HasPostponedMessages reports whether SendPostponedMessages is needed.
func (e *Environment) HasPostponedMessages() bool { return len(e.sender.postponed) > 0 }

// SendPostponedMessages sends the commit reports that no call waits for, and that no frame has carried yet.
func (e *Environment) SendPostponedMessages() {
	for _, link := range e.sender.postponed {
		if len(link.Buffers[wire.LaneData]) > 0 {
			e.Enqueue(link)
		}
	}
	e.sender.postponed = e.sender.postponed[:0]
}

func (e *Environment) expireSentBatches(cutoff time.Duration) {
	s := &e.sender
	isExpired := func(b *sentBatch) bool { return b == nil || b.sentAt < cutoff }
	for s.sent.GetLength() > 0 && isExpired(s.sent.GetItems()[0]) {
		if b := s.sent.GetItems()[0]; b != nil {
			e.abandonBatch(b)
		}
		s.sent.Drop(1)
	}
	s.answered.Filter(func(b **sentBatch) bool { return !isExpired(*b) })
	s.spare = slices.DeleteFunc(s.spare, isExpired)
	s.sent.Shrink()
}

// abandonBatch stops waiting for the answers to b.
func (e *Environment) abandonBatch(b *sentBatch) {
	if !b.isReported {
		e.sender.undecidedCount -= len(b.records)
	}
	b.closeOwnBatch()
	for i, link := range b.links {
		if b.answers&(1<<i) == 0 {
			e.releaseWindow(&link.window, b.windowBytes)
		}
	}
}
