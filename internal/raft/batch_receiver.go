package raft

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/arraypool"
	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// batchReceiver holds the batches that a host has received, until they are durable, committed and applied. A record
// that continues its replica's log is deferred: it stays in its batch, and fast_path.go keeps track of it. Any other
// record is handled as an ordinary Append at once.
type batchReceiver struct {
	hotStates []hotState
	slots     map[wire.GroupID]int32 // indexes of hotStates
	freeSlots []int32

	// live holds every batch that is in use, and retainedBytes is the size of their data.
	live          fifo.Queue[*receivedBatch]
	retainedBytes int
	// collectAt is the length of live at which it is next searched for finished batches.
	collectAt int
	// uncommitted holds the batches that wait for a BatchCommitted, by number.
	uncommitted map[uint64]*receivedBatch
	// unwritten holds the batches that are not durable. The first writingCount of them are in the writes in flight.
	unwritten    fifo.Queue[*receivedBatch]
	writingCount int
	// unwrittenBytes is the size of the data of unwritten.
	unwrittenBytes int
	// writingReplicas lists the replicas that have taken over records of each write in flight.
	writingReplicas [MaxWritesInFlight][]*Replica
	spare           []*receivedBatch

	// The remaining fields are scratch space.
	batchDecoder, recordDecoder wire.Decoder
	committed                   []CommittedRecord
	excluded                    []byte
}

type writeStage uint8

const (
	stageQueued writeStage = iota
	stageWriting
	stageDurable
)

type commitStage uint8

const (
	commitUnknown commitStage = iota
	commitKnown               // commitRecords has yet to pass the record on
	commitPassed
)

type receivedBatch struct {
	from       *Link // nil for the deferred records of this host's own batch
	number     uint64
	receivedAt time.Duration
	stage      writeStage
	slot       writeSlot // in stageWriting
	// isClosed says that the batch has had its BatchCommitted, or has expired.
	isClosed bool
	// data is empty if the host had no room to defer records. Otherwise it is in array, which is from arraypool.
	data          []byte
	array         *[]byte
	records       []receivedRecord
	ownEntries    []wire.OwnEntry
	deferredCount int
	early         earlyCommit
	// dispatchedCount is the number of records that were passed to state machines. Those add to releasedCount.
	dispatchedCount int32
	releasedCount   atomic.Int32
}

type receivedRecord struct {
	// batch is set while the record is deferred, and next is then the following deferred record of its group.
	batch       *receivedBatch
	next        *receivedRecord
	group       wire.GroupID
	term        uint64
	first, last uint64
	start, end  uint32 // in receivedBatch.data
	slot        int32  // zero if the group is unknown
	commit      commitStage
	// isDispatched says that the state machine has been given the record.
	isDispatched bool
	// storedCount is the number of voters that are known to have acknowledged the record, and sealedCount a part of them.
	storedCount, sealedCount uint8
	// ownStart and ownEnd are the record's range in receivedBatch.ownEntries.
	ownStart, ownEnd uint32
}

func (b *receivedBatch) isOwn() bool { return b.from == nil }

func (r *receivedRecord) markCommitted() { r.commit = max(r.commit, commitKnown) }

// hasOwnEntry reports whether a call on this host may wait for r.
func (r *receivedRecord) hasOwnEntry() bool { return r.ownEnd > r.ownStart }

func (r *receivedRecord) getEncoding() []byte { return r.batch.data[r.start:r.end:r.end] }

// HandleBatch defers or handles each record of m. It stops at a malformed one, and reports false.
func (e *Environment) HandleBatch(from *Link, m wire.Batch) bool {
	x := &e.receiver
	if x.slots == nil || x.uncommitted[m.Number] != nil {
		return true
	}
	b := x.newBatch(from, m.Number, e.Now)
	canRetain := e.canRetain(len(m.Records))
	d := &x.batchDecoder
	for d.Reset(m.Records); d.Len() > 0; {
		start := len(m.Records) - d.Len()
		ownStart := len(b.ownEntries)
		var record wire.RecordSummary
		record, b.ownEntries = wire.ScanRecord(d, e.Boot, b.ownEntries)
		if d.Err() != nil || !isValidRecord(&record) {
			return false
		}
		b.records = append(b.records, receivedRecord{
			term: record.Term, first: record.First, last: record.Last,
			start: uint32(start), end: uint32(len(m.Records) - d.Len()), group: record.Group,
			ownStart: uint32(ownStart), ownEnd: uint32(len(b.ownEntries)),
		})
	}
	for i := range b.records { // in a loop of their own, the cache misses of the lookups overlap
		b.records[i].slot = x.slots[b.records[i].group]
	}
	from.batchAt = e.Now
	e.arrivalCount += max(len(b.records), len(b.ownEntries))
	x.live.Push(b)
	x.uncommitted[b.number] = b
	x.unwritten.Push(b)
	if canRetain {
		e.retainData(b, m.Records)
	}
	for i := range b.records {
		record := &b.records[i]
		if hot := &x.hotStates[record.slot]; canRetain && hot.canDeferRecord(from, record) {
			hot.deferRecord(b, record)
			hot.last = record.last
		} else if hot.replica != nil {
			e.Space.AwaitsResults = record.hasOwnEntry()
			hot.replica.handleRecord(from, record.term, m.Records[record.start:record.end])
		}
	}
	return true
}

// retainData gives b a copy of data.
func (e *Environment) retainData(b *receivedBatch, data []byte) {
	x := &e.receiver
	b.array = arraypool.Borrow(len(data))
	b.data = append(*b.array, data...)
	x.retainedBytes += len(data)
	x.unwrittenBytes += len(data)
}

func isValidRecord(record *wire.RecordSummary) bool {
	return record.First > 1 && record.First < maxIndex && record.Commit <= record.Last
}

func appendOwnEntries(own []wire.OwnEntry, entries []wire.Entry, boot wire.BootID) []wire.OwnEntry {
	for i := range entries {
		if entry := &entries[i]; entry.Origin.Boot == boot {
			own = append(own, wire.OwnEntry{Index: entry.Index, Sequence: entry.Origin.Sequence})
		}
	}
	return own
}

// canRetain reports whether memory and disk space are so plentiful that size bytes need no check for each group.
func (e *Environment) canRetain(size int) bool {
	hasMemory := e.receiver.retainedBytes+size <= e.Limits.MemoryBytes/8
	return hasMemory && e.hasSpaceFor(int64(size)+2*e.Space.FollowerOvercommitBytes)
}

// decodeRecord returns a record that is valid until the next call.
func (x *batchReceiver) decodeRecord(encoded []byte) wire.Record {
	x.recordDecoder.Reset(encoded)
	return wire.DecodeRecord(&x.recordDecoder)
}

func (x *batchReceiver) newBatch(from *Link, number uint64, now time.Duration) *receivedBatch {
	if x.live.GetLength() >= x.collectAt {
		x.collectBatches()
	}
	b := takeSpare(&x.spare)
	*b = receivedBatch{
		from: from, number: number, receivedAt: now,
		records: b.records[:0], ownEntries: b.ownEntries[:0],
		early: earlyCommit{origins: b.early.origins[:0], reporters: b.early.reporters[:0]},
	}
	return b
}

// collectBatches makes the finished batches spare ones.
func (x *batchReceiver) collectBatches() {
	x.live.Filter(func(element **receivedBatch) bool {
		b := *element
		if !b.isClosed || b.stage != stageDurable || b.deferredCount > 0 || b.releasedCount.Load() < b.dispatchedCount {
			return true
		}
		x.retainedBytes -= len(b.data)
		if b.array != nil {
			arraypool.Return(b.array)
			b.data, b.array = nil, nil
		}
		x.spare = append(x.spare, b)
		return false
	})
	x.collectAt = x.live.GetLength() * 5 / 4
}

// HasBatchWrite reports whether a received batch waits for the next write.
func (e *Environment) HasBatchWrite() bool {
	return e.receiver.unwritten.GetLength() > e.receiver.writingCount
}

// TakeBatchWrite passes the deferred records of the oldest received batches to store: those of at least one batch, and
// of further ones up to maxBytes. It is the last call for each write.
func (e *Environment) TakeBatchWrite(maxBytes int, store func(encodedRecord []byte)) {
	x := &e.receiver
	slot := e.encodingSlot
	e.encodingSlot = slot.getNext()
	for _, b := range x.unwritten.GetItems()[x.writingCount:] {
		b.stage, b.slot = stageWriting, slot
		x.writingCount++
		for i := range b.records {
			if record := &b.records[i]; record.batch != nil {
				store(record.getEncoding())
			}
		}
		if maxBytes -= len(b.data); maxBytes <= 0 {
			return
		}
	}
}

// HandleBatchesWritten acknowledges the result of the oldest TakeBatchWrite, which is durable. A record that is no longer
// deferred is excluded, because its replica may have voted, truncated its log or changed its id, and answers itself.
func (e *Environment) HandleBatchesWritten() {
	x := &e.receiver
	slot, writtenCount := e.oldestSlot, 0
	for _, r := range x.writingReplicas[slot] {
		// A state machine with a database gets committed entries only once they are durable.
		if isAwaited := r.commit > r.log.durable; r.HandleWritten() || isAwaited {
			r.requestFlush()
		}
	}
	x.writingReplicas[slot] = x.writingReplicas[slot][:0]
	for _, b := range x.unwritten.GetItems()[:x.writingCount] {
		if b.slot != slot {
			break
		}
		writtenCount++
		x.finishWrite(b)
		if b.isOwn() {
			e.handleOwnBatchWritten(b)
		} else {
			e.acknowledgeBatch(b)
		}
		for i := 0; i < len(b.records) && b.dispatchedCount > 0; i++ {
			if record := &b.records[i]; record.isDispatched && record.batch != nil {
				x.hotStates[record.slot].bypassOldest()
			}
		}
		if b.isClosed || b.early.quorum > 0 {
			e.commitRecords(b)
		}
	}
	x.unwritten.Drop(writtenCount)
	x.writingCount -= writtenCount
	e.oldestSlot = slot.getNext()
	e.reportOwnWrites()
}

func (e *Environment) acknowledgeBatch(b *receivedBatch) {
	x := &e.receiver
	report := wire.BatchReport{Number: b.number, Excluded: x.excluded[:0]}
	for i := 0; i < len(b.records) && b.deferredCount < len(b.records); i++ {
		if b.records[i].batch == nil {
			report.Exclude(i)
		}
	}
	acknowledgement := wire.BatchDurable{BatchReport: report, IsUnsealed: e.HasUnsealedWrite()}
	Send(e, b.from, wire.LaneData, &wire.Envelope{}, acknowledgement)
	x.excluded = report.Excluded
	e.shareAcknowledgement(b, wire.BatchStored(acknowledgement))
}

func (x *batchReceiver) finishWrite(b *receivedBatch) {
	b.stage = stageDurable
	x.unwrittenBytes -= len(b.data)
}

// HandleBatchCommitted gives each replica the CommitNotice that m stands for.
func (e *Environment) HandleBatchCommitted(from *Link, m wire.BatchCommitted) {
	x := &e.receiver
	b := x.uncommitted[m.Number]
	if b == nil || b.from != from {
		return
	}
	delete(x.uncommitted, m.Number)
	b.isClosed = true
	for i := range b.records {
		if m.Includes(i) {
			b.records[i].markCommitted()
		}
	}
	e.commitRecords(b)
}

// commitRecords passes the committed records of b on. A call's result must not depend on this host's disk, so only a
// state machine with a database waits until b is durable.
func (e *Environment) commitRecords(b *receivedBatch) {
	e.prefetchCommitted(b)
	isDurable := b.stage == stageDurable
	for i := range b.records {
		record := &b.records[i]
		if record.commit != commitKnown {
			continue
		}
		hot := &e.receiver.hotStates[record.slot]
		switch canBypass := hot.bypass != BypassNone && record.batch != nil; {
		case canBypass && hot.bypass == BypassDurable && !isDurable:
			continue
		case canBypass && e.dispatchRecords(hot, record):
		case b.isOwn() && record.batch != nil:
			hot.replica.expandRecords(record.last)
		case !b.isOwn() && hot.replica != nil:
			hot.replica.handleRecordCommit(b.from, record)
		}
		record.commit = commitPassed
	}
}

// expireBatches stops waiting for the BatchCommitted of the batches that were received before cutoff, and hands their
// deferred records to the replicas.
func (x *batchReceiver) expireBatches(cutoff time.Duration) {
	isExpired := func(b *receivedBatch) bool { return b.receivedAt < cutoff }
	for _, b := range x.live.GetItems() {
		if !isExpired(b) {
			break
		}
		if x.uncommitted[b.number] == b {
			delete(x.uncommitted, b.number)
		}
		b.isClosed = true
		for i := 0; b.deferredCount > 0; i++ {
			if record := &b.records[i]; record.batch != nil {
				x.hotStates[record.slot].replica.leaveFastPath()
			}
		}
	}
	// While the disk hangs, nothing else bounds the queue. The replicas have taken over all records of these batches.
	x.unwritten.Filter(func(element **receivedBatch) bool {
		if b := *element; isExpired(b) && b.stage == stageQueued {
			x.finishWrite(b)
		}
		return (*element).stage != stageDurable
	})
	x.collectBatches()
	x.spare = slices.DeleteFunc(x.spare, isExpired)
	x.live.Shrink()
	x.unwritten.Shrink()
}
