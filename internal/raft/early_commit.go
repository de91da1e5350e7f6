package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host that has forwarded an entry need not wait for the leader to learn that it is committed. The leader names such
// origins after the batch. Each follower sends them a copy of its acknowledgement, and the leader reports its own write. An
// origin commits a record once a majority has sealed it, or all voters have stored it. That takes three message delays
// instead of four.
//
// It is the leader's own commit rule. A follower acknowledges a record only if its log ends just before it, in the
// record's term, and if the membership in that log lists its replica id. The leader sends records only while that
// membership is committed and not joint. So all acknowledgements come from distinct voters of one membership and term.
//
// An entry can thus have a result before its leader knows. See readQueue.exposed for what that means to reads, and
// journal/early-commit.md.

// earlyCommit is a received batch's part of this.
type earlyCommit struct {
	// origins lists the other hosts that get the batch's acknowledgement.
	origins []*Link
	// quorum is that of wire.BatchOrigins if this host is an origin, and zero otherwise.
	quorum int
	// reporters lists the hosts whose acknowledgement has been counted.
	reporters []*Link
}

// announceOrigins tells the recipients of b, which has just been sent, which of them may commit it.
func (e *Environment) announceOrigins(b *sentBatch) {
	// The recipients must be enough for a majority, since the leader does not always report its own write.
	if e.DisableEarlyCommit || b.awaitedBy == 0 || b.quorumCount >= len(b.links) {
		return
	}
	if b.quorumCount > 1 && !e.IsProtocol7Finalized { // an origin of protocol version 6 would commit with four unsealed voters of five
		return
	}
	m := wire.BatchOrigins{Number: b.number, Quorum: uint8(b.quorumCount + 1), Hosts: e.sender.origins[:0]}
	for i, link := range b.links {
		if b.awaitedBy&(1<<i) != 0 {
			m.Hosts = append(m.Hosts, link.Host)
		}
	}
	for i := range b.records {
		reads := &b.records[i].leadership.reads
		reads.exposed = max(reads.exposed, b.records[i].last)
	}
	for _, link := range b.links {
		Send(e, link, wire.LaneData, &wire.Envelope{}, m)
	}
	e.sender.origins = m.Hosts
	if e.IsProtocol6Finalized && !e.reportOwnWrite(b) {
		e.sender.unwritten.Push(b.number)
	}
}

// reportOwnWrite sends the origins of b the leader's own acknowledgement. It reports false if that has to wait.
func (e *Environment) reportOwnWrite(b *sentBatch) bool {
	if slices.ContainsFunc(b.records, sentRecord.isUnwritten) {
		return false
	}
	m := wire.BatchStored{BatchReport: wire.BatchReport{Number: b.number, Excluded: e.sender.excluded[:0]}, IsUnsealed: e.HasUnsealedWrite()}
	for i := range b.records {
		if record := &b.records[i]; !record.isKnownWritten && (!record.isCurrent() || !record.replica.IsVoter()) {
			m.Exclude(i)
		}
	}
	for i, link := range b.links {
		if b.awaitedBy&(1<<i) != 0 {
			Send(e, link, wire.LaneData, &wire.Envelope{}, m)
		}
	}
	e.sender.excluded = m.Excluded
	return true
}

// reportOwnWrites follows each write, and drops the batches that no longer need a report.
func (e *Environment) reportOwnWrites() {
	e.sender.unwritten.Filter(func(number *uint64) bool {
		b := e.sender.findBatch(*number)
		return b != nil && !b.isReported && !e.reportOwnWrite(b)
	})
}

// HandleBatchOrigins notes who waits for a received batch.
func (e *Environment) HandleBatchOrigins(from *Link, m wire.BatchOrigins) {
	b := e.receiver.uncommitted[m.Number]
	if b == nil || b.from != from {
		return
	}
	b.early.origins = b.early.origins[:0]
	for _, host := range m.Hosts {
		if host == e.Host {
			b.early.quorum = int(m.Quorum)
		} else if link := e.linksByHost[host]; link != nil {
			b.early.origins = append(b.early.origins, link)
		}
	}
}

// shareAcknowledgement passes this host's acknowledgement of b to the origins, which may include itself.
func (e *Environment) shareAcknowledgement(b *receivedBatch, report wire.BatchStored) {
	for _, link := range b.early.origins {
		Send(e, link, wire.LaneData, &wire.Envelope{}, report)
	}
	e.countAcknowledgement(b, &report)
}

// HandleBatchStored counts another voter's acknowledgement. One that overtakes its batch is dropped, and the
// leader's BatchCommitted then ends the wait.
func (e *Environment) HandleBatchStored(from *Link, m wire.BatchStored) {
	b := e.receiver.uncommitted[m.Number]
	if b == nil || slices.Contains(b.early.reporters, from) {
		return
	}
	b.early.reporters = append(b.early.reporters, from)
	if e.countAcknowledgement(b, &m) {
		e.commitRecords(b)
	}
}

// countAcknowledgement reports whether report has completed the quorum of a record.
func (e *Environment) countAcknowledgement(b *receivedBatch, report *wire.BatchStored) (hasCommitted bool) {
	for i := 0; i < len(b.records) && b.early.quorum > 0; i++ {
		if record := &b.records[i]; report.Includes(i) && (!b.isOwn() || record.batch != nil) {
			if record.storedCount++; !report.IsUnsealed {
				record.sealedCount++
			}
			if int(record.sealedCount) == b.early.quorum || int(record.storedCount) == getFastQuorumSize(b.early.quorum) {
				record.markCommitted()
				hasCommitted = true
				if b.isOwn() {
					e.recordOwnCommit(b, i)
				}
			}
		}
	}
	return hasCommitted
}
