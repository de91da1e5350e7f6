package identity

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host whose address is unconfirmed opens no connection to a stored address, so it would depend on its Peers alone. It
// sends probes there instead: handshakes that admit no process and store no address. Stored addresses lead to originals,
// so a probe confirms its receiver, which then probes the sender's address. See journal/clones-and-copies.md.

// ErrAddressUnconfirmed says why a host with Registry.IsAddressUnconfirmed reaches no peer.
var ErrAddressUnconfirmed = errors.New("this host ignores its stored addresses, because none of its Peers is at one and no " +
	"host has reached it at its own; start the other hosts, or add the address that one of them announces to --peers " +
	"(Config.Peers); if it is a copy, instead give it its own --advertise-address (Config.AdvertiseAddr)")

// ProbeStoredAddresses asks up to maxContactCount stored peers to confirm this host's address. Consecutive values of
// round cover all peers. It waits for RegistryConfig.FetchHandshakeInfos.
func (r *Registry) ProbeStoredAddresses(round int) {
	peers := r.GetPeers()
	delete(peers, r.config.Host)
	batches := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(peers)), catalogstate.MaxContactCount))
	if len(batches) == 0 {
		return
	}
	var probes sync.WaitGroup
	for _, host := range batches[round%len(batches)] {
		probes.Go(func() { r.sendAddressProbe(host, "", true) })
	}
	probes.Wait()
}

// sendAddressProbe dials the stored addresses of host, or fallbackAddress if there is none.
func (r *Registry) sendAddressProbe(host wire.HostID, fallbackAddress string, requestsProbe bool) {
	r.mutex.Lock()
	peer := r.content.getUncopiedPeer(host)
	r.mutex.Unlock()
	announced := cmp.Or(peer.Announced, peer.Registered, fallbackAddress)
	if announced == "" || peer.IsRemoved || peer.IsDecommissioned {
		return
	}
	addresses := []string{announced}
	if peer.Override != "" && !peer.IsOverrideUnconfirmed {
		addresses = append(addresses, peer.Override)
	}
	// An earlier release answers a handshake info with an empty ConflictingProcess, and neither admits nor reports its sender.
	probe := r.buildHandshakeInfo()
	probe.ConflictingProcess, probe.ProbedAddress, probe.IsAddressUnconfirmed = &Process{}, announced, requestsProbe
	r.fetchHandshakeInfos(host, addresses, catalogstate.EncodeJSON(probe))
}

func (g *HandshakeInfo) isAddressProbe() bool {
	return g.ConflictingProcess != nil && *g.ConflictingProcess == Process{} && g.ProbedAddress != ""
}

// handleAddressProbe handles the probe g from host.
func (r *Registry) handleAddressProbe(host wire.HostID, g *HandshakeInfo) {
	if r.CheckAdmission(host, g) != nil {
		return
	}
	if g.ProbedAddress == r.config.Address {
		r.confirmAddress(g.ProbedAddress)
	}
	if g.IsAddressUnconfirmed {
		r.sendAddressProbe(host, g.Address, false)
	}
}
