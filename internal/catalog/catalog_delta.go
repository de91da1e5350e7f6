package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A host that sees a newer stamp in a frame fetches the changes from the peer that sent it. It asks the catalog only
// if a change concerns itself, so a change for all hosts costs the catalog nothing for each of them.

// catalogDelta holds the changes that concern all hosts, from the epoch Since to Epoch.
type catalogDelta struct {
	Since              uint64                    `json:"since"`
	Epoch              uint64                    `json:"epoch"` // zero if the peer cannot tell
	MinProtocolVersion uint64                    `json:"min_protocol,omitempty"`
	KnownHosts         catalogstate.HostSet      `json:"known_hosts,omitempty"`
	Hosts              []catalogstate.HostRecord `json:"hosts,omitempty"`
	// DestroyedGroups holds the version of each record that names a destroyed lineage.
	DestroyedGroups map[wire.GroupID]uint64 `json:"destroyed,omitempty"`
	// HasNewLeaderZones says that the LeaderPreference of some group has changed.
	HasNewLeaderZones bool `json:"leader_zones,omitempty"`
}

// catalogDeltaLog is what the host needs, besides its registry and its host records, to tell the catalog delta after the epoch since.
type catalogDeltaLog struct {
	since, leaderZonesEpoch uint64
	destroyedGroups         map[wire.GroupID]uint64
}

func (l *catalogDeltaLog) addDestroyedGroup(id wire.GroupID, version uint64) {
	if version > l.since {
		l.destroyedGroups[id] = max(l.destroyedGroups[id], version)
	}
}

// logCatalogDelta keeps the part of an answer that other hosts may ask for.
func (a *Agent) logCatalogDelta(q *catalogstate.Query, received *catalogstate.Answer) {
	log := &a.client.catalogDeltaLog
	if q.Since == 0 {
		*log = catalogDeltaLog{since: q.HostsSince, destroyedGroups: map[wire.GroupID]uint64{}}
	}
	log.leaderZonesEpoch = received.LeaderZonesEpoch
	for _, record := range received.Groups {
		if len(record.DestroyedLineages) > 0 {
			log.addDestroyedGroup(record.ID, record.Version)
		}
	}
}

// hasAllCatalogDeltas reports whether the host has everything up to its epoch. During a fill, hosts need their own answers.
func (a *Agent) hasAllCatalogDeltas() bool {
	return a.client.version != 0 && !a.client.isCollectingHostReports
}

// fetchCatalogDelta asks peer, whose stamp is newer. Its answer also carries the catalog's members.
func (a *Agent) fetchCatalogDelta(peer wire.HostID) {
	if slices.Contains(a.stored.Catalog.Voters, peer) && a.isOneOfManyCallers() {
		return // its next answer or poll brings the catalog delta
	}
	request := surveyRequest{}
	if a.hasAllCatalogDeltas() {
		request.DeltaSince = new(a.stored.Epoch)
	} else {
		a.client.isSyncDue = true
	}
	a.sendSurvey(peer, request)
}

func (a *Agent) buildCatalogDelta(since uint64) *catalogDelta {
	c := &a.client
	if !a.hasAllCatalogDeltas() || since < c.catalogDeltaLog.since {
		return &catalogDelta{}
	}
	n := &catalogDelta{
		Since: since, Epoch: a.stored.Epoch, MinProtocolVersion: a.stored.MinProtocolVersion,
		KnownHosts: a.stored.KnownHosts, DestroyedGroups: maps.Clone(c.catalogDeltaLog.destroyedGroups),
		HasNewLeaderZones: c.catalogDeltaLog.leaderZonesEpoch > since,
	}
	maps.DeleteFunc(n.DestroyedGroups, func(_ wire.GroupID, version uint64) bool { return version <= since })
	for _, record := range c.hosts {
		if record.BroadcastVersion > since {
			n.Hosts = append(n.Hosts, record)
		}
	}
	slices.SortFunc(n.Hosts, func(x, y catalogstate.HostRecord) int { return cmp.Compare(x.ID, y.ID) })
	return n
}

// storeCatalogDelta takes the catalog delta of a peer that is bound to this host's catalog.
func (a *Agent) storeCatalogDelta(n *catalogDelta) {
	c := &a.client
	if n.Epoch != 0 && n.Epoch <= a.stored.Epoch {
		return
	}
	concernsHost := n.HasNewLeaderZones ||
		slices.ContainsFunc(n.Hosts, func(record catalogstate.HostRecord) bool { return record.ID == a.self })
	for id := range n.DestroyedGroups {
		concernsHost = concernsHost || a.replicas.byID[id] != nil
	}
	// The answer to an exchange in progress may be older than the catalog delta, and would replace it.
	if n.Epoch == 0 || n.Since > a.stored.Epoch || !a.hasAllCatalogDeltas() || c.current != nil || concernsHost {
		c.isSyncDue = true
		return
	}
	for _, record := range n.Hosts {
		if record.Version >= c.hosts[record.ID].Version {
			c.hosts[record.ID] = record
			a.storePeer(&record)
		}
	}
	for id, version := range n.DestroyedGroups {
		c.catalogDeltaLog.addDestroyedGroup(id, version)
	}
	a.resolveNewContacts(n.KnownHosts)
	a.registry.Update(func(content *identity.Content) {
		content.Epoch = n.Epoch
		content.MinProtocolVersion = max(content.MinProtocolVersion, n.MinProtocolVersion)
	})
}

// resolveNewContacts remembers hosts, and fetches the records of the new ones among this host's contacts, so that each
// address is stored on several hosts. The id of a member of the catalog is known before it has a record.
func (a *Agent) resolveNewContacts(hosts catalogstate.HostSet) {
	previous, peers := a.stored.KnownHosts, a.registry.GetPeers()
	a.rememberHostSet(hosts)
	contacts := catalogstate.SelectContacts(a.stored.KnownHosts.ListHosts(), a.self)
	a.resolveHosts(slices.DeleteFunc(contacts, func(host wire.HostID) bool {
		return peers[host].State != "" || previous.HasHost(host) && !a.stored.Catalog.HasHost(host)
	}))
}
