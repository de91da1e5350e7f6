package identity

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host of a large cluster stores few addresses, so it may have none to check when a peer first dials it. It admits that
// process, since a handshake must work without the catalog, and then looks up the address of its id. If that differs,
// the peer needs a new handshake, which checks it.

// storeAnnouncedAddress keeps the address of a peer that has been admitted with g. Only a new process is looked up, because
// a lookup causes handshakes itself.
func (r *Registry) storeAnnouncedAddress(host wire.HostID, g *HandshakeInfo, isNewProcess bool) {
	if g.Address == "" {
		return
	}
	recorded := r.getRecordedAddress(host)
	r.UpdatePeer(host, func(peer *PeerRecord) {
		peer.IsUnchecked = peer.IsUnchecked || recorded == "" && len(r.listAddresses(host)) == 0
		peer.Announced = g.Address
		if peer.IsUnchecked && isNewProcess {
			r.uncheckedHosts = append(r.uncheckedHosts, host)
			r.config.OnChange()
		}
	})
}

// TakeUncheckedHosts returns the unchecked peers that have had a handshake since the last call.
func (r *Registry) TakeUncheckedHosts() []wire.HostID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hosts := catalogstate.SortHosts(r.uncheckedHosts)
	r.uncheckedHosts = nil
	return hosts
}

// HasAdmitted reports whether p is the process of host that was last admitted.
func (r *Registry) HasAdmitted(host wire.HostID, p Process) bool {
	return r.GetAdmittedProcess(host) == p
}

// GetAdmittedProcess returns the process of host that was last admitted, or the zero value.
func (r *Registry) GetAdmittedProcess(host wire.HostID) Process {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.processes[host]
}

// finishConflictCheck ends the check of host against conflictingAddress, at which isConflictingProcessRunning says that another process answers.
func (r *Registry) finishConflictCheck(host wire.HostID, conflictingAddress string, isConflictingProcessRunning bool) {
	r.UpdatePeer(host, func(peer *PeerRecord) {
		if conflictingAddress != "" && peer.ConflictingAddress == conflictingAddress {
			peer.IsUnchecked, peer.ConflictingAddress = false, ""
			if isConflictingProcessRunning {
				peer.Announced = conflictingAddress
				delete(r.processes, host)
			}
		}
	})
}
