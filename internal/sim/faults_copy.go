package sim

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The simulated network has one process for each host id. So a second one is only its registry, which decides whom it
// dials and what it says in a handshake. No frame may follow.

func (w *world) countProcess() uint64 {
	w.faults.processCount++
	return w.faults.processCount
}

// answers reports whether h would answer a handshake of dialer at once.
func (h *host) answers(dialer *host) bool {
	return h.process != nil && h.world.now >= h.process.pausedUntil && !h.world.isSilent(dialer, h)
}

// fetchHandshakeInfos implements catalog.RegistryConfig.FetchHandshakeInfos.
func (h *host) fetchHandshakeInfos(peer wire.HostID, addresses []string, handshakeInfo []byte) [][]byte {
	target := h.world.hosts[peer-1]
	if !slices.Contains(addresses, formatAddress(peer)) || !target.answers(h) ||
		target.process.runner.registry.CheckHandshakeInfo(h.id, handshakeInfo) != nil {
		return nil
	}
	return [][]byte{target.process.runner.registry.GetHandshakeInfo()}
}

// readImageState returns the host state in an image of the volume of h, or nil.
func (h *host) readImageState() *wire.HostState {
	options := h.getLogOptions()
	options.FS = h.disk.memory.Clone()
	_, stored, err := wal.Open(options)
	if err != nil {
		return nil
	}
	stored.Migrate()
	return &stored.State
}

// needsAdoption reports whether an image of h is initialized, and holds no adoption that h has yet to clear on its disk.
func (h *host) needsAdoption() bool {
	state := h.readImageState()
	registry := state.Registry
	return identity.AdoptDirectory(state) && !slices.Equal(state.Registry, registry)
}

// openImage returns the registry of a process that starts on an image of the volume of h, or nil.
// isAdopted says that the operator has declared the image to be the host's only directory.
func (h *host) openImage(address string, peers map[wire.HostID]string, isAdopted bool) *identity.Registry {
	state := h.readImageState()
	if state == nil {
		return nil
	}
	if isAdopted {
		identity.AdoptDirectory(state)
	}
	return h.world.newRegistry(h.id, address, peers, state)
}

func (w *world) newRegistry(
	id wire.HostID, address string, peers map[wire.HostID]string, state *wire.HostState,
) *identity.Registry {
	registry, err := identity.NewRegistry(identity.RegistryConfig{
		Host: id, Address: address, Peers: peers, OnChange: func() {}, Process: w.countProcess(),
	}, state)
	if err != nil {
		w.fail("recovery", "a copy of host %d cannot read its registry: %v", id, err)
	}
	return registry
}

// injectClone lets a clone of h dial the peers that reach h. One that announces the address of h is recognized only by
// a peer that has met h.
func injectClone(h *host, _ time.Duration) {
	w := h.world
	address := pick(w.random, "clone", formatAddress(h.id))
	clone := h.openImage(address, h.peers, address != formatAddress(h.id))
	for _, peer := range w.hosts {
		connected := w.getRoute(h.id, peer.id).connection
		isRecognizable := address != formatAddress(h.id) || connected.dialer == h.process && connected.acceptor == peer.process
		if clone == nil || peer == h || peer.process == nil || !h.answers(peer) || !isRecognizable ||
			len(peer.process.runner.registry.GetAddresses(h.id)) == 0 {
			continue
		}
		if own, other := h.process.incarnation, peer.process.incarnation; own != other && own != 0 && other != 0 {
			continue // a host of another cluster is no original for peer, which may admit an uninitialized image
		}
		if peer.process.runner.registry.CheckHandshakeInfo(h.id, clone.GetHandshakeInfo()) == nil {
			w.fail("clone", "host %d accepts a clone of host %d, which answers", peer.id, h.id)
		}
		w.count("refused clone")
	}
}

// injectCopiedVolume adopts an image of h for a test cluster, lets an empty host join it, and checks whom it would dial.
func injectCopiedVolume(h *host, _ time.Duration) {
	w := h.world
	peers := map[wire.HostID]string{}
	for _, i := range w.random.Perm(len(w.hosts))[:w.random.IntN(len(w.hosts))] {
		peers[w.hosts[i].id] = "copy-" + formatAddress(w.hosts[i].id)
	}
	copied := h.openImage("copy-"+formatAddress(h.id), peers, true)
	if copied == nil {
		return
	}
	emptyID := wire.HostID(len(w.hosts) + 1)
	empty := w.newRegistry(emptyID, "empty", nil, &wire.HostState{})
	if copied.CheckHandshakeInfo(emptyID, empty.GetHandshakeInfo()) != nil || empty.CheckHandshakeInfo(h.id, copied.GetHandshakeInfo()) != nil {
		w.fail("copy", "an empty host cannot join the copy of host %d", h.id)
	}
	for _, other := range w.hosts {
		if other != h && slices.Contains(copied.GetAddresses(other.id), formatAddress(other.id)) {
			w.fail("copy", "the copy of host %d would dial the original host %d", h.id, other.id)
		}
	}
	if copied.IsCopy() {
		w.count("copy with stored addresses")
		if !empty.IsCopy() {
			w.fail("copy", "an empty host that joins the copy of host %d would use the catalog's addresses", h.id)
		}
		unadopted := h.openImage("copy-"+formatAddress(h.id), peers, false)
		if h.needsAdoption() && unadopted.CheckHandshakeInfo(emptyID, empty.GetHandshakeInfo()) == nil {
			w.fail("copy", "the copy of host %d admits an empty host without an adoption", h.id)
		}
	}
}
