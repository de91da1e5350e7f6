package sim

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// injectFalseSuspicions makes some or all hosts suspect h, at random moments within duration.
func injectFalseSuspicions(h *host, duration time.Duration) {
	w := h.world
	rate := pick(w.random, 0.3, 0.7, 1)
	for range 1 + w.random.IntN(8) {
		w.schedule(w.drawDuration(duration), func() {
			for _, peer := range w.hosts {
				if peer != h && peer.process != nil && !w.faults.isStopped && w.drawChance(rate) {
					peer.process.suspectHost(h, w.drawDuration(w.settings.electionTimeout/10))
				}
			}
		})
	}
}

// suspectHost makes p suspect h at once. The answer that ends the suspicion takes at least duration.
func (p *process) suspectHost(h *host, duration time.Duration) {
	p.PostEvent(loop.FalseSuspicion{Peer: h.id})
	h.world.getRoute(h.id, p.host.id).stallDataLane(h.world.now + duration)
}

// injectDataLaneStall delays the entries from h, to h or both, while heartbeats pass.
func injectDataLaneStall(h *host, duration time.Duration) {
	w := h.world
	isOutbound := w.drawChance(0.7)
	isInbound := !isOutbound || w.drawChance(0.5)
	h.forEachRoute(func(out, in *route) {
		if isOutbound {
			out.stallDataLane(w.now + duration)
		}
		if isInbound {
			in.stallDataLane(w.now + duration)
		}
	})
}

func (p *route) stallDataLane(until time.Duration) {
	p.arrivalAt[wire.LaneData] = max(p.arrivalAt[wire.LaneData], until)
}
