package loop

import "github.com/lorimer-scheduling/termraft/internal/wire"

// FalseSuspicion makes the host suspect Peer without evidence, until Peer next answers. It is for the simulator.
type FalseSuspicion struct{ Peer wire.HostID }

func (event FalseSuspicion) handle(l *Loop) {
	for p := range l.peers.ListRecentPeers {
		if p.Link.Host == event.Peer {
			p.Health.ForceSuspicion(l.environment.Now)
			l.publishSuspicion(p) // an answer in the same step would otherwise end it unseen
			l.timers.linkCheckAt = l.environment.Now
		}
	}
}
