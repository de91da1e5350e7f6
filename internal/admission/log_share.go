package admission

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

const (
	// A window that causes more than ordinaryShare of its host's log aims for a shorter queue, down to minWeight times
	// the usual one.
	ordinaryShare, minWeight = 1.0 / 4, 1.0 / 8
	// maxOriginCount bounds the multiple of a window's own bytes for which it answers, when other hosts propose in its
	// group too. A host with few proposals is thus not limited for the flood of another.
	maxOriginCount = 8
	// shareDurationDivisor gives the part of the election timeout over which a share is averaged.
	shareDurationDivisor = 32
	// entryHeaderBytes is about what the log adds to the data of an entry.
	entryHeaderBytes = 12
)

// logShare estimates the part of the host's log that one window causes. The log has the entries of all groups and
// origins, so that is also the window's part of the work on the disks, the links and the loops of its group's hosts.
type logShare struct {
	// These count the window's proposals since sampledAt, their bytes in the log, and their size in the window.
	proposalCount, proposalBytes, proposalSize int
	sampledAt                                  time.Duration
	sampledIndex                               uint64
	sampledLogBytes                            int
	// These are decaying sums of the bytes of the window, its group and its host.
	windowBytes, groupBytes, hostBytes float64
	// takenBytes is such a sum of proposalSize.
	takenBytes float64
	least      leastLatency
	// limitBytes is the last limit of limitByShare, or zero if it has set none.
	limitBytes int
}

// countProposal takes the argument of Window.Take.
func (s *logShare) countProposal(size int) {
	s.proposalCount++
	s.proposalSize += size
	s.proposalBytes += max(size-request.GetSize(nil), 0) + entryHeaderBytes
}

// limitByShare returns limitBytes, or less if the window causes most of its host's log. It sets queueBytes.
//
// That lower limit is what the window has recently dispatched within its target. It grows while the mean latency is below
// the target. A limit from single latencies would swing by a factor of 100, and the other groups would wait for its peaks.
func (w *Window) limitByShare(now, electionTimeout time.Duration, c *Completion, limitBytes int) int {
	s, floorBytes := &w.logShare, max(unqueuedBytes, c.Size)
	isUnqueued := int(c.Usage.WindowBytes) <= floorBytes+c.Size && s.limitBytes <= floorBytes
	s.least.recordCommit(now, electionTimeout, c, isUnqueued)
	w.queueBytes, s.limitBytes = 0, 0
	usualDelay := electionTimeout / queueingDelayDivisor
	weight := s.computeWeight(now, electionTimeout, c.Index, w.Host.LogBytes)
	// On long links and slow disks, the usual delay adds little, and a burst needs the usual growth of its window.
	if weight == 1 || !c.HasOtherGroups || s.least.value > usualDelay/2 {
		return limitBytes
	}
	// A proposal that just misses a write takes over twice the least latency, without any queue.
	target := s.least.value + max(time.Duration(weight*float64(usualDelay)), s.least.value*3/2)
	// Proposals that wait for a slow state machine are in the window too, but no longer in a queue that other groups share.
	if !c.IsUpperBound {
		target += max(c.ApplyLatency-2*c.CommitLatency, 0)
	}
	bytesPerNanosecond := s.takenBytes / float64(electionTimeout/shareDurationDivisor)
	s.limitBytes = max(int(bytesPerNanosecond*float64(target)), floorBytes)
	w.queueBytes = int(bytesPerNanosecond * float64(usualDelay))
	return min(limitBytes, s.limitBytes)
}

// computeWeight returns the multiple of the usual queueing delay, at most 1, that the window may cause.
// index is that of the group's latest applied proposal, and logBytes is HostLoad.LogBytes.
func (s *logShare) computeWeight(now, electionTimeout time.Duration, index uint64, logBytes int) float64 {
	if s.proposalCount > 0 {
		elapsed, duration := float64(now-s.sampledAt), float64(electionTimeout/shareDurationDivisor)
		decay := duration / (duration + elapsed)
		entryCount := float64(index - min(s.sampledIndex, index))
		s.windowBytes = (s.windowBytes + float64(s.proposalBytes)) * decay
		s.groupBytes = (s.groupBytes + entryCount*float64(s.proposalBytes)/float64(s.proposalCount)) * decay
		s.hostBytes = (s.hostBytes + float64(logBytes-s.sampledLogBytes)) * decay
		s.takenBytes = (s.takenBytes + float64(s.proposalSize)) * decay
		s.proposalCount, s.proposalBytes, s.proposalSize = 0, 0, 0
		s.sampledAt, s.sampledIndex, s.sampledLogBytes = now, index, logBytes
	}
	ownBytes := min(max(s.groupBytes, s.windowBytes), maxOriginCount*s.windowBytes)
	if ownBytes <= ordinaryShare*s.hostBytes || s.hostBytes == 0 {
		return 1
	}
	ratio := ordinaryShare * s.hostBytes / ownBytes
	return max(ratio*ratio, minWeight)
}
