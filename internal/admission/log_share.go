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
	// These count the window's proposals since sampledAt, and their size in the log.
	proposalCount, proposalBytes int
	sampledAt                    time.Duration
	sampledIndex                 uint64
	sampledLogBytes              int
	// These are decaying sums of the bytes of the window, its group and its host.
	windowBytes, groupBytes, hostBytes float64
	// leastLatency is the least commit latency since the last proposal that the window has not queued behind others. The
	// host's estimates of the base latency would not do, because a flood raises them. If the base has really risen, the
	// window shrinks until it has measured it again.
	leastLatency time.Duration
}

// countProposal takes the argument of Window.Take.
func (s *logShare) countProposal(size int) {
	s.proposalCount++
	s.proposalBytes += max(size-request.GetSize(nil), 0) + entryHeaderBytes
}

// limitGainByShare returns gain, or a lower one if the window causes most of its host's log. It sets queueFactor.
func (w *Window) limitGainByShare(now, electionTimeout time.Duration, c *Completion, gain float64) float64 {
	w.queueFactor = 1
	target := w.logShare.computeTarget(now, electionTimeout, c, w.Host.LogBytes)
	if target == 0 {
		return gain
	}
	usualDelay := float64(electionTimeout / queueingDelayDivisor)
	// A short pause of any host exceeds the target many times, so it only halves the window.
	shortGain := max(float64(target)/float64(c.CommitLatency+1), 0.5)
	if shortGain < 1 {
		w.shrunkAt = now
	} else if now-w.shrunkAt < electionTimeout/burstDurationDivisor {
		// Near the capacity, a jump after one quick commit would fill the queues for the next ones.
		limit := float64(w.getLimit()) * (1 + float64(now-w.completedAt)/usualDelay)
		shortGain = min(shortGain, limit/float64(max(c.Usage.WindowBytes, 1)))
	}
	if shortGain < gain {
		w.queueFactor = max(usualDelay/float64(target+c.ApplyLatency), 1)
	}
	return min(gain, shortGain)
}

// computeTarget returns the commit latency that the window should aim for, or zero if the usual target suffices. All
// groups wait in the queues before the commit, whereas the wait for Apply is the group's own.
func (s *logShare) computeTarget(now, electionTimeout time.Duration, c *Completion, logBytes int) time.Duration {
	if int(c.Usage.WindowBytes) <= max(unqueuedBytes, c.Size) || c.CommitLatency < s.leastLatency {
		s.leastLatency = c.CommitLatency
	}
	usualDelay := electionTimeout / queueingDelayDivisor
	weight := s.computeWeight(now, electionTimeout, c.Index, logBytes)
	// On long links and slow disks, the usual delay adds little, and a burst needs the usual growth of its window.
	if weight == 1 || !c.HasOtherGroups || s.leastLatency > usualDelay/2 {
		return 0
	}
	// A proposal that just misses a write takes over twice the least latency, without any queue.
	return s.leastLatency + max(time.Duration(weight*float64(usualDelay)), s.leastLatency*3/2)
}

// computeWeight returns the multiple of the usual queueing delay, at most 1, that the window may cause before the commit.
// index is that of the group's latest applied proposal, and logBytes is HostLoad.LogBytes.
func (s *logShare) computeWeight(now, electionTimeout time.Duration, index uint64, logBytes int) float64 {
	if s.proposalCount > 0 {
		elapsed, duration := float64(now-s.sampledAt), float64(electionTimeout/shareDurationDivisor)
		decay := duration / (duration + elapsed)
		entryCount := float64(index - min(s.sampledIndex, index))
		s.windowBytes = (s.windowBytes + float64(s.proposalBytes)) * decay
		s.groupBytes = (s.groupBytes + entryCount*float64(s.proposalBytes)/float64(s.proposalCount)) * decay
		s.hostBytes = (s.hostBytes + float64(logBytes-s.sampledLogBytes)) * decay
		s.proposalCount, s.proposalBytes, s.sampledAt, s.sampledIndex, s.sampledLogBytes = 0, 0, now, index, logBytes
	}
	ownBytes := min(max(s.groupBytes, s.windowBytes), maxOriginCount*s.windowBytes)
	if ownBytes <= ordinaryShare*s.hostBytes || s.hostBytes == 0 {
		return 1
	}
	ratio := ordinaryShare * s.hostBytes / ownBytes
	return max(ratio*ratio, minWeight)
}
