package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host of a large cluster stores few addresses, so it may have none to check when a peer first dials it. It admits that
// process, since a handshake must work without the catalog, and then looks up the address of its id. If that differs,
// the peer needs a new handshake, which checks it.

// storeAnnouncedAddress keeps the address of a peer that has been admitted with g. Only a new process is looked up, because
// a lookup causes handshakes itself.
func (r *Registry) storeAnnouncedAddress(host wire.HostID, g *handshakeInfo, isNewProcess bool) {
	if g.Address == "" {
		return
	}
	recorded := r.getRecordedAddress(host)
	r.updatePeer(host, func(peer *peerRecord) {
		peer.IsUnchecked = peer.IsUnchecked || recorded == "" && len(r.listAddresses(host)) == 0
		peer.Announced = g.Address
		if peer.IsUnchecked && isNewProcess {
			r.uncheckedHosts = append(r.uncheckedHosts, host)
			r.config.OnChange()
		}
	})
}

// lookUpUncheckedHosts asks for the addresses of the peers that were admitted without a check.
func (a *Agent) lookUpUncheckedHosts() {
	r := a.registry
	r.mutex.Lock()
	hosts := catalogstate.SortHosts(r.uncheckedHosts)
	r.uncheckedHosts = nil
	r.mutex.Unlock()
	if !r.IsCopy() {
		a.resolveHosts(hosts)
		return
	}
	for _, host := range hosts {
		for _, voter := range a.stored.Catalog.Voters {
			a.sendSurvey(voter, surveyRequest{AddressOf: host})
		}
	}
}

func (r *Registry) hasAdmitted(host wire.HostID, p process) bool {
	return r.getAdmittedProcess(host) == p
}

func (r *Registry) getAdmittedProcess(host wire.HostID) process {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.processes[host]
}

// checkReportedAddress compares the address of an unchecked peer with the one that another host has reported. That host
// may have admitted the same process, so only the catalog's record confirms it.
func (a *Agent) checkReportedAddress(host wire.HostID, address string, isFromCatalog bool) {
	var hasConflictingProcess bool
	a.registry.updatePeer(host, func(peer *peerRecord) {
		switch {
		case !peer.IsUnchecked || address == "" || peer.ConflictingAddress != "":
		case address != peer.Announced:
			peer.ConflictingAddress, hasConflictingProcess = address, true
		case isFromCatalog:
			peer.IsUnchecked = false
		}
	})
	if hasConflictingProcess {
		a.environment.Disconnect(host)
	}
}

// finishConflictCheck ends the check of host against conflictingAddress, at which isConflictingProcessRunning says that another process answers.
func (r *Registry) finishConflictCheck(host wire.HostID, conflictingAddress string, isConflictingProcessRunning bool) {
	r.updatePeer(host, func(peer *peerRecord) {
		if conflictingAddress != "" && peer.ConflictingAddress == conflictingAddress {
			peer.IsUnchecked, peer.ConflictingAddress = false, ""
			if isConflictingProcessRunning {
				peer.Announced = conflictingAddress
				delete(r.processes, host)
			}
		}
	})
}

// storeReportedAddress handles the address of host in a message of another agent.
func (a *Agent) storeReportedAddress(host wire.HostID, address string) {
	if a.hasAddress(host) {
		a.checkReportedAddress(host, address, false)
	} else if !a.registry.IsAddressUnconfirmed() {
		a.registry.updatePeer(host, func(peer *peerRecord) { peer.Announced = address })
		a.environment.Redial(host)
	}
}

// requestAddress asks other hosts for the address of host.
func (a *Agent) requestAddress(host wire.HostID) {
	peers := a.listMemberHosts()
	// A restored host has no catalog to ask until it has reached every voter, and a copy ignores the catalog's addresses.
	if isCopy := a.registry.IsCopy(); isCopy || !a.host.IsVerified {
		peers = append(a.registry.ListContacts(), peers...)
		if isCopy {
			peers = append(peers, a.stored.Catalog.Voters...)
		}
	}
	for _, peer := range catalogstate.SortHosts(peers) {
		a.sendSurvey(peer, surveyRequest{AddressOf: host})
	}
}

// checkForwardedRegistration reports whether a member may serve the request from sender. A new address needs a
// handshake with the member, because the forwarder may not know at which one another process has the same id.
func (a *Agent) checkForwardedRegistration(sender wire.HostID, received forwardedRequest) (isAccepted bool) {
	host, r := received.Host, received.Request.Command.Registration
	if r == nil || host == sender {
		return true
	}
	if a.registry.IsCopy() && r.Address != "" && !a.hasAddress(host) {
		a.storeReportedAddress(host, r.Address) // the other copies ask the members for it
		return true
	}
	recorded := a.server.state.GetHost(host).Address
	return recorded == "" || recorded == r.Address || a.registry.getSharedAddress(host) == r.Address
}
