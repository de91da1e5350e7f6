package admission

import (
	"testing"
	"time"
)

// sharedQueueHost passes the proposals of all its windows through one queue, like a host that is short of CPU time. Its estimate
// of the base latency includes that queue.
type sharedQueueHost struct {
	load    HostLoad
	windows [100]Window
	// waitingCounts holds the number of each window's proposals that have not been dispatched.
	waitingCounts [100]int
	inFlight      []queuedProposal
	hasHighCalls  bool
	linkDelay     time.Duration
	now, freeAt   time.Duration
	arrivalCount  int
}

type queuedProposal struct {
	windowIndex          int
	usage                Usage
	dispatchedAt, doneAt time.Duration
}

const (
	queuedProposalBytes = 500
	// capacityPerMillisecond is the number of proposals that pass the queue of a sharedQueueHost.
	capacityPerMillisecond = 50
)

// runFor returns the longest latency in duration, and the mean number of completions in a millisecond.
func (h *sharedQueueHost) runFor(duration time.Duration, arrivalsPerMillisecond int) (maxLatency time.Duration, rate int) {
	for end := h.now + duration; h.now < end; {
		h.now += time.Millisecond
		for ; len(h.inFlight) > 0 && h.inFlight[0].doneAt <= h.now; h.inFlight = h.inFlight[1:] {
			p := h.inFlight[0]
			w, latency := &h.windows[p.windowIndex], h.now-p.dispatchedAt
			w.Release(queuedProposalBytes)
			w.Complete(h.now, time.Second, Completion{
				Usage: p.usage, Size: queuedProposalBytes, CommitLatency: latency, BaseLatency: latency, HasBacklog: h.waitingCounts[p.windowIndex] > 0,
			})
			maxLatency, rate = max(maxLatency, latency), rate+1
		}
		for range arrivalsPerMillisecond {
			h.waitingCounts[h.arrivalCount%len(h.windows)]++
			h.load.BacklogBytes += queuedProposalBytes
			h.arrivalCount++
		}
		h.dispatchProposals()
	}
	return maxLatency, rate / int(duration.Milliseconds())
}

func (h *sharedQueueHost) dispatchProposals() {
	for index := range h.windows {
		w := &h.windows[index]
		if w.Host = &h.load; h.hasHighCalls {
			w.AddHighBytes(0)
		}
		for ; h.waitingCounts[index] > 0 && w.HasRoom() && w.IsBelowCeiling(); h.waitingCounts[index]-- {
			h.load.BacklogBytes -= queuedProposalBytes
			h.freeAt = max(h.freeAt, h.now) + time.Millisecond/capacityPerMillisecond
			h.inFlight = append(h.inFlight, queuedProposal{index, w.Take(queuedProposalBytes), h.now, h.freeAt + h.linkDelay})
		}
	}
}

func TestFloodOfManyGroupsKeepsTheSharedQueueShortForHighCalls(t *testing.T) {
	for _, hasHighCalls := range []bool{true, false} {
		h := sharedQueueHost{hasHighCalls: hasHighCalls, linkDelay: 4 * time.Millisecond}
		h.runFor(5*time.Second, 5)
		h.runFor(time.Second, 5*capacityPerMillisecond)
		latency, rate := h.runFor(10*time.Second, 5*capacityPerMillisecond)
		if isShort := latency < 60*time.Millisecond; isShort != hasHighCalls || rate < capacityPerMillisecond*9/10 {
			t.Errorf("with hasHighCalls = %t, the latency is up to %v at %d proposals a millisecond; expected under 60ms only with those, and %d",
				hasHighCalls, latency, rate, capacityPerMillisecond)
		}
		h.waitingCounts, h.load.BacklogBytes = [100]int{}, 0
		if h.runFor(3*time.Second, 5); h.load.GetCeiling() != 0 {
			t.Errorf("the ceiling is %d bytes after the flood, expected none", h.load.GetCeiling())
		}
	}
}

func TestCeilingLetsTheUsualLoadPassSlowerLinks(t *testing.T) {
	const rate = capacityPerMillisecond / 2
	h := sharedQueueHost{hasHighCalls: true, linkDelay: 4 * time.Millisecond}
	h.runFor(5*time.Second, rate)
	h.linkDelay = 100 * time.Millisecond
	for range 10 {
		if h.runFor(500*time.Millisecond, rate); h.load.BacklogBytes > 100*rate*queuedProposalBytes {
			t.Fatalf("%d proposals wait at %v, expected at most those of one round trip", h.load.BacklogBytes/queuedProposalBytes, h.now)
		}
	}
}
