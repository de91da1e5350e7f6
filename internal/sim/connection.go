package sim

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// connection identifies a finished handshake. It lasts until either process ends or the route is reset.
type connection struct {
	dialer, acceptor *process
	resetCount       int
}

// ensureConnection exchanges handshake info unless the processes are connected, and reports whether both accept.
func (w *world) ensureConnection(dialer, acceptor *process) bool {
	path := w.getRoute(dialer.host.id, acceptor.host.id)
	expected := connection{dialer: dialer, acceptor: acceptor, resetCount: path.resetCount}
	if path.connection == expected {
		return true
	}
	err := acceptor.runner.registry.CheckHandshakeInfo(dialer.host.id, dialer.runner.registry.GetHandshakeInfo())
	isAccepted := err == nil
	if isAccepted {
		err = dialer.runner.registry.CheckHandshakeInfo(acceptor.host.id, acceptor.runner.registry.GetHandshakeInfo())
	}
	if err != nil {
		w.log("h%d>h%d refused: %v", dialer.host.id, acceptor.host.id, err)
		w.count("refused handshake")
		refusal := wire.NewRefusal(err)
		if isAccepted {
			refusal.Code = wire.RefusalOther
		}
		dialer.runner.reportUnreachable(acceptor.host.id, refusal)
		return false
	}
	if dialer.incarnation != acceptor.incarnation && dialer.incarnation != 0 && acceptor.incarnation != 0 &&
		dialer.runner.observations.Host == nil && acceptor.runner.observations.Host == nil {
		w.fail("incarnation", "hosts %d and %d connect across incarnations", dialer.host.id, acceptor.host.id)
	}
	path.connection = expected
	return true
}

// resolveAddress reports whether dialer has a connection to peer or can dial it. If not, it tells the agent.
func (w *world) resolveAddress(dialer *process, peer wire.HostID) bool {
	if w.getRoute(dialer.host.id, peer).connection.dialer == dialer ||
		len(dialer.runner.registry.GetAddresses(peer)) > 0 {
		return true
	}
	dialer.runner.reportUnreachable(peer, wire.RefusalError{})
	return false
}

// isSilent reports whether a dial of target gets no answer at all.
func (w *world) isSilent(dialer, target *host) bool {
	return target.isSilent || w.now < w.getRoute(dialer.id, target.id).cutUntil ||
		w.now < w.getRoute(target.id, dialer.id).cutUntil
}

// refuseConnection tells dialer that target has no process, if a refusal can reach it.
func (w *world) refuseConnection(dialer, target *host) {
	if p := dialer.process; p != nil && !w.isSilent(dialer, target) {
		p.schedule(w.drawDuration(w.settings.networkDelay), func() {
			p.PostEvent(loop.PeerDown{Peer: target.id})
			p.runner.reportUnreachable(target.id, wire.RefusalError{})
		})
	}
}

// startDialTimeout reports target as unreachable if it is still silent after one election timeout.
func (w *world) startDialTimeout(dialer *process, target *host) {
	if path := w.getRoute(dialer.host.id, target.id); w.now >= path.dialingUntil {
		path.dialingUntil = w.now + w.settings.electionTimeout
		dialer.schedule(w.settings.electionTimeout, func() {
			if w.isSilent(dialer.host, target) {
				dialer.runner.reportUnreachable(target.id, wire.RefusalError{})
			}
		})
	}
}
