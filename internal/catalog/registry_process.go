package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host id has one live process. Before a host accepts another process or address of a peer, it asks who runs at the
// addresses that it knows. See journal/clones-and-copies.md.

// process identifies one run of a host.
type process struct {
	ID      uint64 `json:"id,omitempty"`
	Address string `json:"address,omitempty"`
}

func (g *greeting) getProcess() process { return process{ID: g.Process, Address: g.Address} }

// admitProcess fails if another process than the sender of g answers as host. A refusal or silence admits it, so that
// a machine can be replaced.
func (r *Registry) admitProcess(host wire.HostID, g *greeting) error {
	newcomer := g.getProcess()
	addresses, rivalAddress := r.listConflictingAddresses(host, newcomer)
	for _, answer := range r.fetchGreetings(host, addresses, encodeJSON(&greeting{Newcomer: &newcomer})) {
		// A clone that was admitted while its original was down must not keep that out.
		if answer.getProcess() != newcomer && (!answer.IsClone || r.IsCopy()) {
			r.finishRivalCheck(host, rivalAddress, true)
			refusal := describeDuplicate(host, answer.Address, newcomer.Address)
			// A machine that has restarted empty is not the original of the volume that was taken from it.
			if answer.DirectoryToken == g.DirectoryToken {
				refusal.Code = wire.RefusalDuplicateID
			}
			return refusal
		}
	}
	r.finishRivalCheck(host, rivalAddress, false)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processes[host] = newcomer
	return nil
}

// getRecordedAddress returns the address of host in this host's replica of the catalog, unless it is a copy, or "".
func (r *Registry) getRecordedAddress(host wire.HostID) string {
	if state := r.catalogState.Load(); state != nil && !r.IsCopy() && !r.IsAddressUnconfirmed() {
		return state.getHostAddress(host)
	}
	return ""
}

// listConflictingAddresses returns the addresses at which another process than newcomer may run as host, and the
// peerRecord.RivalAddress that they cover.
func (r *Registry) listConflictingAddresses(host wire.HostID, newcomer process) (addresses []string, rivalAddress string) {
	recorded := r.getRecordedAddress(host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch rivalAddress = r.getUsablePeer(host).RivalAddress; rivalAddress {
	case "":
		return r.listEarlierAddresses(host, newcomer, recorded), ""
	case newcomer.Address:
		return nil, rivalAddress
	}
	return []string{rivalAddress}, rivalAddress
}

// listEarlierAddresses returns the addresses to check if newcomer is not the last process of host. The caller holds the mutex.
func (r *Registry) listEarlierAddresses(host wire.HostID, newcomer process, recorded string) []string {
	admitted, isKnown := r.processes[host]
	if isKnown && admitted == newcomer {
		return nil
	}
	addresses := r.listAddresses(host)
	if len(addresses) == 0 && recorded != "" {
		addresses = []string{recorded}
	}
	if len(addresses) == 0 {
		return nil
	}
	if newcomer.Address != "" && newcomer.Address != cmp.Or(r.content.Peers[host].Announced, addresses[0]) {
		return slices.DeleteFunc(addresses, func(address string) bool { return address == newcomer.Address })
	}
	if isKnown { // a restart, or a clone that announces the address of its original
		return addresses[:1]
	}
	return nil
}

func (r *Registry) isOwnProcess(p *process) bool {
	return *p == process{ID: r.config.Process, Address: r.config.Address}
}

// reportOwnDuplicate tells the program that a peer has met newcomer, unless that is this process or its predecessor,
// whose last handshake the peer may check only after a restart.
func (r *Registry) reportOwnDuplicate(newcomer *process) {
	if r.previousProcess != 0 && *newcomer == (process{ID: r.previousProcess, Address: r.config.Address}) {
		return
	}
	if !r.isOwnProcess(newcomer) && r.config.OnDuplicateID != nil && r.reportedDuplicate.Swap(newcomer.ID) != newcomer.ID {
		r.config.OnDuplicateID(describeDuplicate(r.config.Host, r.config.Address, newcomer.Address))
	}
}

func describeDuplicate(host wire.HostID, address, newAddress string) wire.RefusalError {
	return wire.RefusalError{Text: fmt.Sprintf(
		"two processes have host id %d: one runs at %q, so the other, which announces %q, is refused until that has stopped",
		host, address, newAddress)}
}

func (s *State) getHostAddress(host wire.HostID) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Hosts[host].Address
}
