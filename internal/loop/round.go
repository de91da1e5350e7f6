package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Holds lets the work of several steps share one write, and one frame for each peer. To the protocol, a hold is a slower
// disk or network. The driver must soon run a step without it.
type Holds struct {
	// Frames keeps the open batches, and the messages of the data lane. See holdsData for the exceptions.
	Frames bool
	// Write starts no write.
	Write bool
}

// Demand is what a driver needs to choose its Holds.
type Demand struct {
	hold.Load
	// HasSentData says that the step has a frame on a data lane.
	HasSentData bool
}

// holdState holds the Holds of the latest step, and the times since which each has been in force.
type holdState struct {
	Holds
	framesSince, writeSince time.Duration
	// round counts the steps that have not held their frames.
	round uint64
}

// setHolds begins a step with holds. It measures those that end, so that admission does not take them for a queue.
func (l *Loop) setHolds(holds Holds) {
	h := &l.holds
	l.measureHold(h.Frames, holds.Frames, &h.framesSince)
	l.measureHold(h.Write, holds.Write, &h.writeSince)
	if h.Holds = holds; !holds.Frames {
		h.round++
	}
}

func (l *Loop) measureHold(wasHeld, isHeld bool, since *time.Duration) {
	if now := l.environment.Now; !wasHeld {
		*since = now
	} else if !isHeld {
		l.monitor.RecordHold(now - *since)
	}
}

// holdsData reports whether the data lane's messages to link wait for a later step. A full frame gains nothing by that,
// and entries on the bulk lane would overtake the held ones before them. A read has been held on its own host already, so
// its result leaves at once, unless the peer has had its frame of this round.
func (l *Loop) holdsData(link *raft.Link) bool {
	hasLargeFrame := len(link.Full[wire.LaneData])+len(link.Full[wire.LaneBulk])+len(link.Buffers[wire.LaneBulk]) > 0
	isResultDue := link.HasReadResult && link.SentRound != l.holds.round
	return l.holds.Frames && !hasLargeFrame && !isResultDue
}

// reportDemand sets Output.Demand and Output.IsWriteHeld. It follows finishFrames.
func (l *Loop) reportDemand() {
	l.output.Demand = Demand{}
	l.output.IsWriteHeld = l.holds.Write && l.canStartWrite()
	l.output.WriteCount = l.disk.writeCount
	if l.holds.Frames {
		return
	}
	e := &l.environment
	l.output.Demand.CallCount = e.TakeCallCount()
	l.output.Demand.RoundCost = min(l.monitor.GetSample().RoundCost, maxRoundCost.ToDuration(e.ElectionTimeout))
	l.output.Demand.MaxInterval = 2 * maxRoundCost.ToDuration(e.ElectionTimeout)
	l.output.Demand.RoundTrip = l.monitor.GetSample().NearestRoundTrip
	l.output.Demand.QueueDelay = l.getQueueDelay()
	for i := range l.output.Frames {
		l.output.Demand.HasSentData = l.output.Demand.HasSentData || l.output.Frames[i].Lane == wire.LaneData
	}
}
