package catalog

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// buildRegistration returns the host's registration. During a fill it names every host that may store a group: those
// of the address book, of the stored memberships, and of the earlier catalogs.
func (a *Agent) buildRegistration() *catalogstate.Registration {
	r := &catalogstate.Registration{HostSettings: a.config.Settings, JoinedAt: a.stored.JoinedAt, Version: a.client.version}
	if !a.client.isCollectingHostReports {
		return r
	}
	peers, hosts := a.registry.GetPeers(), a.listKnownHosts()
	for _, host := range a.stored.KnownHosts.ListHosts() {
		if host != a.self {
			hosts = append(hosts, host)
		}
	}
	for _, host := range catalogstate.SortHosts(append(hosts, a.revokedHosts...)) {
		named := catalogstate.HostRecord{ID: host, State: catalogstate.HostAwaited, Exclusion: peers[host].Exclusion}
		named.Address = a.registry.GetSharedAddress(host)
		// A host that an earlier catalog listed as lost may have rejoined since, so it is awaited.
		if slices.Contains(a.revokedHosts, host) && !a.stored.Recovery.IsRefusedFor(host) {
			named.State = catalogstate.HostLost
		}
		// Otherwise every host would write every other one to the catalog's log.
		known, isKnown := a.client.hosts[host]
		isRedundant := isKnown && (known.Address != "" || named.Address == "") &&
			named.State == catalogstate.HostAwaited && named.Exclusion == known.Exclusion
		if !isRedundant {
			r.Named = append(r.Named, named)
		}
	}
	return r
}

// rememberHosts makes buildRegistration name hosts from now on.
func (a *Agent) rememberHosts(hosts []wire.HostID) { a.rememberHostSet(catalogstate.NewHostSet(hosts)) }

func (a *Agent) rememberHostSet(hosts catalogstate.HostSet) {
	if merged := catalogstate.MergeRanges(a.stored.KnownHosts, hosts); !slices.Equal(merged, a.stored.KnownHosts) {
		a.registry.Update(func(content *identity.Content) { content.KnownHosts = merged })
	}
}

// storeHosts keeps the host-level part of an answer.
func (a *Agent) storeHosts(received *catalogstate.Answer, hasRegistered bool) {
	c := &a.client
	a.rememberHostSet(received.KnownHosts)
	for _, record := range received.Hosts {
		c.hosts[record.ID] = record
		a.storePeer(&record)
	}
	own := c.hosts[a.self]
	isOwnDirectory := !a.stored.IsNew && own.JoinedAt == a.stored.JoinedAt
	if own.State == catalogstate.HostAwaited || own.State == catalogstate.HostActive && !isOwnDirectory {
		c.registeredRevision = 0
	}
	// A registration also tells the catalog of a finalization that only this directory has.
	isCurrent := own.IsEqualTo(&a.config.Settings) && received.MinProtocolVersion >= a.getVersioning().FinalizedVersion
	// The catalog ignores a registration from before its last round, so only the record proves success.
	isRegistered := own.IsDecommissioned ||
		own.State == catalogstate.HostActive && isOwnDirectory && (hasRegistered || isCurrent)
	isNewlyRegistered := isRegistered && c.registeredRevision == 0
	isJoining := a.stored.IsNew && a.mayJoinCatalog()
	if received.Epoch == a.stored.Epoch && !isJoining && !isNewlyRegistered {
		return
	}
	revision := a.registry.Update(func(content *identity.Content) {
		content.Epoch = received.Epoch
		content.MinProtocolVersion = max(content.MinProtocolVersion, received.MinProtocolVersion)
		if isJoining {
			content.IsNew = false
			content.IsFromFormat1 = false
			content.JoinedAt = a.stampVersion(received.Version)
		}
	})
	if c.isCollectingHostReports {
		c.requiredRevision = revision
	}
	if isNewlyRegistered {
		c.registeredRevision = revision
	}
}

func (a *Agent) storePeer(record *catalogstate.HostRecord) {
	if record.State == catalogstate.HostActive {
		a.revokedHosts = slices.DeleteFunc(a.revokedHosts, func(host wire.HostID) bool { return host == record.ID })
	}
	var hasNewAddress, hasNewExclusion bool
	a.registry.UpdatePeer(record.ID, func(peer *identity.PeerRecord) {
		hasNewAddress = record.Address != "" && record.Address != peer.Registered
		if hasNewAddress {
			peer.Registered = record.Address
		}
		// A catalog that is being filled may not have been told of an exclusion yet.
		previous := peer.Exclusion
		peer.Merge(record.Exclusion)
		hasNewExclusion = peer.Exclusion != previous
		peer.State = record.State
	})
	if !a.registry.IsCopy() {
		a.checkReportedAddress(record.ID, record.Address, true)
	}
	if hasNewExclusion {
		a.environment.Disconnect(record.ID)
	} else if hasNewAddress {
		a.environment.Redial(record.ID)
	}
}

// canEnroll reports whether the catalog would create a group for this host now.
func (a *Agent) canEnroll() bool {
	c := &a.client
	return c.registeredRevision != 0 && a.host.DurableRevision >= c.registeredRevision && !c.isCollectingHostReports
}

// describeFill returns what the fill of the catalog is waiting for, or nil.
func (a *Agent) describeFill() error {
	if !a.client.isCollectingHostReports {
		return nil
	}
	return fmt.Errorf("no group is created until hosts %v have told the new catalog which groups they store; "+
		"check that they run with their earlier data directories and are reachable, or declare them lost",
		catalogstate.ListAwaitedHosts(a.client.hosts))
}

// resolveMemberAddresses fetches the addresses of new group peers. Otherwise a follower would first miss one during an
// election, when it has to reach the other followers.
func (a *Agent) resolveMemberAddresses() {
	if hosts := a.listMemberHosts(); !slices.Equal(hosts, a.client.resolvedMemberHosts) {
		a.client.resolvedMemberHosts = hosts
		a.resolveHosts(slices.DeleteFunc(slices.Clone(hosts), a.hasAddress))
	}
}
