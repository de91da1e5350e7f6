package identity

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host id has one live process. Before a host accepts another process or address of a peer, it asks who runs at the
// addresses that it knows. See journal/clones-and-copies.md.

// Process identifies one run of a host.
type Process struct {
	ID      uint64 `json:"id,omitempty"`
	Address string `json:"address,omitempty"`
}

func (g *HandshakeInfo) getProcess() Process { return Process{ID: g.Process, Address: g.Address} }

// admitProcess fails if another process than the sender of g answers as host. A refusal or silence admits it, so that
// a machine can be replaced.
func (r *Registry) admitProcess(host wire.HostID, g *HandshakeInfo) error {
	conflictingProcess := g.getProcess()
	addresses, conflictingAddress := r.listConflictingAddresses(host, conflictingProcess)
	for _, answer := range r.fetchHandshakeInfos(host, addresses, catalogstate.EncodeJSON(&HandshakeInfo{ConflictingProcess: &conflictingProcess})) {
		// A clone that was admitted while its original was down must not keep that out.
		if answer.getProcess() != conflictingProcess && (!answer.IsClone || r.IsCopy()) {
			r.finishConflictCheck(host, conflictingAddress, true)
			refusal := describeDuplicate(host, answer.Address, conflictingProcess.Address)
			// A machine that has restarted empty is not the original of the volume that was taken from it.
			if answer.DirectoryToken == g.DirectoryToken {
				refusal.Code = wire.RefusalDuplicateID
			}
			return refusal
		}
	}
	r.finishConflictCheck(host, conflictingAddress, false)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.processes[host] = conflictingProcess
	return nil
}

// getRecordedAddress returns the address of host in this host's replica of the catalog, unless it is a copy, or "".
func (r *Registry) getRecordedAddress(host wire.HostID) string {
	if state := r.catalogState.Load(); state != nil && !r.IsCopy() && !r.IsAddressUnconfirmed() {
		return state.GetHost(host).Address
	}
	return ""
}

// listConflictingAddresses returns the addresses at which another process than conflicting process may run as host, and the
// PeerRecord.ConflictingAddress that they cover.
func (r *Registry) listConflictingAddresses(host wire.HostID, conflictingProcess Process) (addresses []string, conflictingAddress string) {
	recorded := r.getRecordedAddress(host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch conflictingAddress = r.getUsablePeer(host).ConflictingAddress; conflictingAddress {
	case "":
		return r.listEarlierAddresses(host, conflictingProcess, recorded), ""
	case conflictingProcess.Address:
		return nil, conflictingAddress
	}
	return []string{conflictingAddress}, conflictingAddress
}

// listEarlierAddresses returns the addresses to check if conflicting process is not the last process of host. The caller holds the mutex.
func (r *Registry) listEarlierAddresses(host wire.HostID, conflictingProcess Process, recorded string) []string {
	admitted, isKnown := r.processes[host]
	if isKnown && admitted == conflictingProcess {
		return nil
	}
	addresses := r.listAddresses(host)
	if len(addresses) == 0 && recorded != "" {
		addresses = []string{recorded}
	}
	if len(addresses) == 0 {
		return nil
	}
	if conflictingProcess.Address != "" && conflictingProcess.Address != cmp.Or(r.content.Peers[host].Announced, addresses[0]) {
		return slices.DeleteFunc(addresses, func(address string) bool { return address == conflictingProcess.Address })
	}
	if isKnown { // a restart, or a clone that announces the address of its original
		return addresses[:1]
	}
	return nil
}

func (r *Registry) isOwnProcess(p *Process) bool {
	return *p == Process{ID: r.config.Process, Address: r.config.Address}
}

// reportOwnDuplicate tells the program that a peer has met conflicting process, unless that is this process or its predecessor,
// whose last handshake the peer may check only after a restart.
func (r *Registry) reportOwnDuplicate(conflictingProcess *Process) {
	if r.previousProcess != 0 && *conflictingProcess == (Process{ID: r.previousProcess, Address: r.config.Address}) {
		return
	}
	if !r.isOwnProcess(conflictingProcess) && r.config.OnDuplicateID != nil && r.reportedDuplicate.Swap(conflictingProcess.ID) != conflictingProcess.ID {
		r.config.OnDuplicateID(describeDuplicate(r.config.Host, r.config.Address, conflictingProcess.Address))
	}
}

func describeDuplicate(host wire.HostID, address, newAddress string) wire.RefusalError {
	return wire.RefusalError{Text: fmt.Sprintf(
		"two processes have host id %d: one runs at %q, so the other, which announces %q, is refused until that has stopped",
		host, address, newAddress)}
}
