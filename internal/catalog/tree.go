package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Hosts reach the catalog through a tree, so that none of them has more than a few control connections, whatever the
// size of the cluster. Each host derives the tree from the ids that it knows. A forwarder always has a lower id than
// its caller, so hosts that know different ids form no cycle. See journal/control-traffic.md.

const (
	// DefaultFanout is the number of children of a host, and of hosts that call the catalog's members themselves.
	DefaultFanout = 16
	// substituteCount is the number of siblings that a host tries before it passes over a failed parent. They take over
	// that parent's children, so the grandparent gets no more connections than it had.
	substituteCount = 2
)

// hostTree numbers hosts in preorder. A subtree is a range of ids, so a rack of consecutive ids orphans few hosts.
type hostTree struct {
	hosts  catalogstate.HostSet
	fanout int
}

// listForwarders returns the hosts through which host can reach the catalog, in order of preference: its parent, its
// first siblings, and then the same for each ancestor. A host at the top of the tree has none.
func (t hostTree) listForwarders(host wire.HostID) (forwarders []wire.HostID) {
	rank, isListed := t.hosts.FindRank(host)
	if !isListed {
		return nil
	}
	subtreeSize := 1
	for hostCount := t.hosts.CountHosts(); subtreeSize*t.fanout < hostCount; {
		subtreeSize = subtreeSize*t.fanout + 1
	}
	for node := rank / subtreeSize * subtreeSize; node != rank; {
		level, firstChild := []wire.HostID{t.hosts.GetHost(node)}, node+1
		subtreeSize /= t.fanout
		childIndex := (rank - firstChild) / subtreeSize
		for i := range min(childIndex, substituteCount) {
			level = append(level, t.hosts.GetHost(firstChild+i*subtreeSize))
		}
		forwarders = append(level, forwarders...)
		node = firstChild + childIndex*subtreeSize
	}
	return forwarders
}

// treeCache holds the tree of the configured and the known hosts, without the decommissioned ones.
type treeCache struct {
	hostTree
	ownForwarders   []wire.HostID
	configuredHosts catalogstate.HostSet
	// latestHosts follows from knownHosts at epoch, and last changed at changedAt. The tree has lacked it since outdatedAt.
	latestHosts, knownHosts catalogstate.HostSet
	epoch                   uint64
	changedAt, outdatedAt   time.Duration
}

// A new id shifts the rank of every higher one, so hosts disagree about the tree while many register. The tree follows
// the ids once they have not changed for stableTimeouts election timeouts, and after maxOutdatedTimeouts in any case.
const stableTimeouts, maxOutdatedTimeouts = 4, 60

func (a *Agent) getTree() *treeCache {
	t, timeout := &a.tree, a.config.ElectionTimeout
	if t.hosts == nil {
		t.configuredHosts = catalogstate.NewHostSet(slices.AppendSeq([]wire.HostID{a.self}, maps.Keys(a.registry.GetConfig().Peers)))
	}
	if t.hosts == nil || t.epoch != a.stored.Epoch || !slices.Equal(t.knownHosts, a.stored.KnownHosts) {
		a.updateLatestHosts()
	}
	isDue := a.now >= min(t.changedAt+stableTimeouts*timeout, t.outdatedAt+maxOutdatedTimeouts*timeout)
	if t.hosts == nil || isDue && !slices.Equal(t.hosts, t.latestHosts) {
		t.hostTree = hostTree{hosts: t.latestHosts, fanout: a.config.Fanout}
		t.ownForwarders = t.listForwarders(a.self)
		a.resolveHosts(slices.DeleteFunc(slices.Clone(t.ownForwarders), a.hasAddress))
	}
	return t
}

func (a *Agent) updateLatestHosts() {
	t := &a.tree
	var decommissioned []wire.HostID
	for host, peer := range a.registry.GetPeers() {
		if peer.IsDecommissioned && host != a.self {
			decommissioned = append(decommissioned, host)
		}
	}
	t.epoch = a.stored.Epoch
	t.knownHosts = a.stored.KnownHosts
	hosts := catalogstate.MergeRanges(t.configuredHosts, t.knownHosts).Subtract(catalogstate.NewHostSet(decommissioned))
	if slices.Equal(t.hosts, t.latestHosts) {
		t.outdatedAt = a.now
	}
	if !slices.Equal(hosts, t.latestHosts) {
		t.latestHosts = hosts
		t.changedAt = a.now
	}
}

func (a *Agent) hasAddress(host wire.HostID) bool { return len(a.registry.GetAddresses(host)) > 0 }

// listOwnForwarders returns the forwarders that this host can use.
func (a *Agent) listOwnForwarders() []wire.HostID {
	if slices.Contains(a.stored.Catalog.Voters, a.self) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.getTree().ownForwarders), func(host wire.HostID) bool {
		return !a.hasAddress(host)
	})
}

// sendToHosts sends each message down the tree. The caller must be a member of the catalog, whose records say which
// hosts can relay. Like any message, these may be lost.
func (a *Agent) sendToHosts(messages map[wire.HostID]*message) {
	direct, envelopes := map[wire.HostID]*message{}, maps.Clone(messages)
	for pending := slices.Sorted(maps.Keys(messages)); len(pending) > 0; pending = pending[1:] {
		host := pending[0]
		relay := a.findRelay(host)
		if relay == 0 {
			direct[host] = envelopes[host]
			continue
		}
		if envelopes[relay] == nil {
			envelopes[relay] = &message{}
			pending = append(pending, relay)
		}
		envelopes[relay].addRelayed(host, a.findRegisteredAddress(host), envelopes[host])
	}
	for _, host := range slices.Sorted(maps.Keys(direct)) {
		a.ensureAddress(host)
		a.send(host, direct[host])
	}
}

// sendNotices tells hosts that the catalog has catalog delta for them.
func (a *Agent) sendNotices(hosts []wire.HostID) {
	messages := map[wire.HostID]*message{}
	for _, host := range hosts {
		messages[host] = &message{IsNotice: true}
	}
	a.sendToHosts(messages)
}

// findRelay returns the first forwarder of host that is not known to have failed, or zero if this host is to send.
func (a *Agent) findRelay(host wire.HostID) wire.HostID {
	if host == a.self || a.server.state == nil {
		return 0
	}
	for _, relay := range a.getTree().listForwarders(host) {
		record, c := a.server.state.GetHost(relay), a.surveys.contacts[relay]
		switch {
		case relay == a.self:
			return 0
		case c != nil && c.unreachableAt > c.heardAt && a.now < c.unreachableAt+routeReviewTimeouts*a.config.ElectionTimeout:
		case record.State == catalogstate.HostActive && record.Availability != placement.Silent && record.Availability != placement.Dead:
			return relay
		}
	}
	return 0
}

// findRegisteredAddress returns an address that other hosts may be told, so on a copy none of the original.
func (a *Agent) findRegisteredAddress(host wire.HostID) string {
	if a.server.state != nil {
		if address := a.server.state.GetHost(host).Address; address != "" && !a.registry.MayLeadToOriginal(host, address) {
			return address
		}
	}
	return a.registry.GetSharedAddress(host)
}

// ensureAddress takes the address of host from this host's replica of the catalog, unless the registry has one.
func (a *Agent) ensureAddress(host wire.HostID) {
	if host != a.self && !a.hasAddress(host) {
		address := a.findRegisteredAddress(host)
		a.registry.UpdatePeer(host, func(peer *identity.PeerRecord) { peer.Registered = address })
	}
}

func (m *message) addRelayed(host wire.HostID, address string, relayed *message) {
	if m.Relayed == nil {
		m.Relayed = map[wire.HostID]*message{}
	}
	m.Relayed[host] = relayed
	m.addAddress(host, address)
}

// relayMessages passes on what m holds for other hosts. They take it to come from the catalog that this host knows.
func (a *Agent) relayMessages(m *message) {
	if m.Catalog.Lineage != a.stored.Catalog.Lineage {
		return
	}
	for _, host := range slices.Sorted(maps.Keys(m.Relayed)) {
		if relayed := m.Relayed[host]; relayed != nil {
			a.send(host, relayed)
		}
	}
}
