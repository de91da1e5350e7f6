package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// lookUpUncheckedHosts asks for the addresses of the peers that were admitted without a check.
func (a *Agent) lookUpUncheckedHosts() {
	hosts := a.registry.TakeUncheckedHosts()
	if !a.registry.IsCopy() {
		a.resolveHosts(hosts)
		return
	}
	for _, host := range hosts {
		for _, voter := range a.stored.Catalog.Voters {
			a.sendSurvey(voter, surveyRequest{AddressOf: host})
		}
	}
}

// checkReportedAddress compares the address of an unchecked peer with the one that another host has reported. That host
// may have admitted the same process, so only the catalog's record confirms it.
func (a *Agent) checkReportedAddress(host wire.HostID, address string, isFromCatalog bool) {
	var hasConflictingProcess bool
	a.registry.UpdatePeer(host, func(peer *identity.PeerRecord) {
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

// storeReportedAddress handles the address of host in a message of another agent.
func (a *Agent) storeReportedAddress(host wire.HostID, address string) {
	if a.hasAddress(host) {
		a.checkReportedAddress(host, address, false)
	} else if !a.registry.IsAddressUnconfirmed() {
		a.registry.UpdatePeer(host, func(peer *identity.PeerRecord) { peer.Announced = address })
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
	return recorded == "" || recorded == r.Address || a.registry.GetSharedAddress(host) == r.Address
}
