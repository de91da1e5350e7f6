package catalog

import (
	"cmp"
	"encoding/json"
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
	if addresses := r.listConflictingAddresses(host, newcomer); len(addresses) > 0 && r.config.FetchGreetings != nil {
		for _, data := range r.config.FetchGreetings(host, addresses, encodeJSON(&greeting{Newcomer: &newcomer})) {
			var answer greeting
			// A process that is refused anyway, such as another cluster's, is no original of which newcomer could be a copy.
			isValid := json.Unmarshal(data, &answer) == nil && r.checkAdmission(host, &answer) == nil
			// A clone that was admitted while its original was down must not keep that out.
			if isValid && answer.getProcess() != newcomer && (!answer.IsClone || r.IsCopy()) {
				refusal := describeDuplicate(host, answer.Address, newcomer.Address)
				// A machine that has restarted empty is not the original of the volume that was taken from it.
				if answer.DirectoryToken == g.DirectoryToken {
					refusal.Code = wire.RefusalDuplicateID
				}
				return refusal
			}
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processes[host] = newcomer
	return nil
}

// listConflictingAddresses returns the addresses at which another process than newcomer may run as host.
func (r *Registry) listConflictingAddresses(host wire.HostID, newcomer process) []string {
	var recorded string
	if state := r.catalogState.Load(); state != nil {
		recorded = state.getHostAddress(host)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	admitted, isKnown := r.processes[host]
	if isKnown && admitted == newcomer {
		return nil
	}
	addresses := r.listAddresses(host)
	if len(addresses) == 0 && recorded != "" && !r.content.IsCopy {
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

// reportOwnDuplicate tells the program that a peer has met newcomer, unless that is this process.
func (r *Registry) reportOwnDuplicate(newcomer *process) {
	isOwn := *newcomer == process{ID: r.config.Process, Address: r.config.Address}
	if !isOwn && r.config.OnDuplicateID != nil && r.reportedDuplicate.Swap(newcomer.ID) != newcomer.ID {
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
