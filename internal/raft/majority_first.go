package raft

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// While its packets have a backlog, a leader sends most batches at once only to the followers that it needs for a
// majority. The others get several batches in one frame, and so spend one sync and one acknowledgement on them. To the
// protocol that is a slower link: the order of the messages does not change. See journal/packets.md.

const (
	// PostponedDelay is the longest wait of a congested host's postponed messages, and the interval between a stream's
	// batches to all followers. With the default election timeout it is just below TCP's delay of an acknowledgement, so
	// the frame replaces a packet without data.
	PostponedDelay = timing.ET / 32
	// lateCommitAge is the age of an uncommitted batch at which the leader no longer relies on the fastest followers.
	lateCommitAge = timing.ET / 128
	// maxMajorityDelay bounds the gap before a batch, and the time in which the fastest followers have answered. Without
	// a next batch to reveal a late commit, or on a slow link, a fault would cost more than the packets.
	maxMajorityDelay = timing.ET / 64
	// A batch above this fraction of Limits.AppendBytes costs more in bytes than in packets, and is not postponed.
	smallBatchDivisor = 16
	// postponedBytesDivisor bounds the postponed messages of a link by a fraction of Limits.AppendBytes, so that they
	// fill no window.
	postponedBytesDivisor = 4
)

// allLinks selects every link of a stream.
const allLinks = ^uint64(0)

// majority is a stream's choice of followers.
type majority struct {
	// fastest has the bits of the links that were first to answer a recent batch to all, or is zero.
	fastest uint64
	// sentAt is when the last batch was sent, and measuredAt the last to all.
	sentAt, measuredAt time.Duration
}

// selectUrgentLinks returns the bits of the links to which the open batch of s must leave now. An origin needs more
// acknowledgements than the leader, so a batch with a forwarded entry goes to all.
func (e *Environment) selectUrgentLinks(s *stream) uint64 {
	m := &s.majority
	isRecent := m.fastest != 0 && e.Now-m.measuredAt < PostponedDelay.ToDuration(e.ElectionTimeout)
	isFrequent := e.Now-m.sentAt < maxMajorityDelay.ToDuration(e.ElectionTimeout)
	m.sentAt = e.Now
	isSmall := len(s.encoded) < e.Limits.AppendBytes/smallBatchDivisor
	if e.HasPacketBacklog && isRecent && isFrequent && isSmall && s.open.awaitedBy == 0 && !e.isCommitLate() {
		return m.fastest
	}
	m.measuredAt = e.Now
	s.open.measuredMajority = m
	return allLinks
}

// isCommitLate reports whether the latest batch that is older than lateCommitAge still waits for its commit.
func (e *Environment) isCommitLate() bool {
	cutoff := e.Now - lateCommitAge.ToDuration(e.ElectionTimeout)
	for _, b := range slices.Backward(e.sender.sent.GetItems()) {
		if b != nil && b.sentAt < cutoff {
			return !b.isReported
		}
	}
	return false
}

// recordAnswer notes that the link at index has acknowledged b.
func (e *Environment) recordAnswer(b *sentBatch, index int) {
	b.answers |= 1 << index
	if b.measuredMajority == nil || bits.OnesCount64(b.answers) != b.quorumCount {
		return
	}
	b.measuredMajority.fastest = 0
	if e.Now-b.sentAt < maxMajorityDelay.ToDuration(e.ElectionTimeout) {
		b.measuredMajority.fastest = b.answers
	}
}

// sendBatchMessage adds body to the data lane of link. Unless isUrgent is set, it waits there for another message or for
// SendPostponedMessages.
func sendBatchMessage[B wire.Body](e *Environment, link *Link, body B, isUrgent bool) {
	wasEmpty := len(link.Buffers[wire.LaneData]) == 0
	addMessage(e, link, wire.LaneData, &wire.Envelope{}, body)
	isFull := len(link.Buffers[wire.LaneData]) > e.Limits.AppendBytes/postponedBytesDivisor || len(link.Full[wire.LaneData]) > 0
	if isUrgent || isFull {
		e.Enqueue(link)
	} else if wasEmpty {
		e.sender.postponed = append(e.sender.postponed, link)
	}
}
