package sim

import (
	"math/rand/v2"
	"time"
)

// trigger is a protocol event at which a fault may be injected. These states last about one round trip, so faults at
// random times almost never hit them.
type trigger uint8

const (
	triggerCampaign trigger = iota
	triggerVote
	triggerElection
	triggerCommit
	triggerMembership
	triggerTransfer
	triggerChunk
	triggerRestore
	triggerStart
	triggerFirstEntry
	triggerCount
)

// maxRate is lower for the events that occur more often.
var triggers = [triggerCount]struct {
	name    string
	maxRate float64
}{
	triggerCampaign: {"campaign", 0.2}, triggerVote: {"vote", 0.3}, triggerElection: {"election", 0.7},
	triggerCommit: {"commit", 0.03}, triggerMembership: {"membership", 0.7}, triggerTransfer: {"transfer", 0.7},
	triggerChunk: {"chunk", 0.2}, triggerRestore: {"restore", 0.3}, triggerStart: {"start", 0.2},
	triggerFirstEntry: {"first entry", 0.3},
}

const maxTriggeredFaults = 25

var triggeredFaultKinds = []faultKind{
	{name: "partial cut that loses frames in flight", inject: injectLossyCut},
	{name: "isolation that loses frames in flight", inject: func(h *host, duration time.Duration) {
		h.isolate(duration)
		h.resetConnections()
	}},
	{name: "hung disk, then power loss", inject: func(h *host, duration time.Duration) {
		h.stallDisk(duration / 16)
		h.world.schedule(duration/16, func() {
			if h.world.canInjectFault() {
				h.restart(true, h.world.drawDuration(duration/4))
			}
		})
	}},
	{name: "short power loss", inject: func(h *host, duration time.Duration) { h.restart(true, duration/64) }},
	{name: "pause", inject: onProcess((*process).pause)},
	{name: "membership change", inject: onReplica(injectMembershipChange)},
}

func drawTriggerRates(random *rand.Rand) (rates [triggerCount]float64) {
	if random.IntN(3) > 0 {
		for i := range rates {
			rates[i] = triggers[i].maxRate * pick(random, 0, 0, 0.3, 1)
		}
	}
	return rates
}

func (w *world) canInjectFault() bool { return !w.faults.isStopped && w.now >= w.faults.suspendedUntil }

// fireTrigger may inject a fault on h, right after the current event.
func (w *world) fireTrigger(kind trigger, h *host) {
	s := &w.settings
	if w.faults.triggeredCount >= maxTriggeredFaults || !w.drawChance(s.triggerRates[kind]) {
		return
	}
	w.faults.triggeredCount++
	w.schedule(pick(w.random, 0, 0, w.drawDuration(s.networkDelay+s.diskDelay)), func() {
		if !w.canInjectFault() {
			return
		}
		w.count("trigger: " + triggers[kind].name)
		if len(s.faultKinds) > 0 && w.drawChance(0.3) {
			h.injectFault(pick(w.random, s.faultKinds...))
		} else {
			h.injectFault(pick(w.random, s.triggeredFaultKinds...))
		}
	})
}

// injectLossyCut lets what h has just sent reach only some of its peers.
func injectLossyCut(h *host, duration time.Duration) {
	h.forEachRoute(func(out, in *route) {
		if h.world.drawChance(0.65) {
			out.cutUntil, in.cutUntil, out.resetCount = h.world.now+duration, h.world.now+duration, out.resetCount+1
		}
	})
}
