package peer

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// An incarnation separates clusters that have the same cluster id. A host without one is uninitialized: it stores no
// entry from a peer, and exchanges no watermark, so that a start without its volume leaves no trace on other hosts.
// See journal/catalog.md.

// GetIncarnation returns the incarnation of this host, or zero.
func (t *Table) GetIncarnation() uint64 { return t.identity.state.Incarnation }

// IsForeignIncarnation reports whether a frame with incarnation comes from another cluster.
func (t *Table) IsForeignIncarnation(incarnation uint64) bool {
	return incarnation != t.GetIncarnation() && incarnation != 0 && t.GetIncarnation() != 0
}

// SharesIncarnation reports whether the latest frame of p came from this host's cluster.
func (t *Table) SharesIncarnation(p *Peer) bool {
	return p.incarnation == t.GetIncarnation() && p.incarnation != 0
}

// AdmitUninitialized reports whether the message with envelope is to be processed, although its sender p or this host
// has no incarnation. It takes the incarnation of p if the message is evidence for it. lineage is that of this host's
// replica of the group, or zero.
func (t *Table) AdmitUninitialized(p *Peer, envelope *wire.Envelope, lineage uint64) bool {
	// An incarnation is the lineage of a first entry that has committed, even if p lacks that entry.
	hasFirstEntry := envelope.Group == wire.CatalogGroup && lineage == p.incarnation
	if hasFirstEntry || envelope.Lineage != 0 && envelope.Lineage == lineage {
		t.BindIncarnation(p.incarnation)
	} else if envelope.Kind == wire.KindHeartbeat {
		t.ConsiderIncarnation(p, envelope.Group == wire.CatalogGroup)
	}
	switch {
	case t.SharesIncarnation(p):
		return true
	case envelope.Kind == wire.KindVoteRequest, envelope.Kind == wire.KindVoteResponse,
		envelope.Kind == wire.KindIdentity:
		return true // a vote counts only for a candidate that knows the voter's random id
	}
	return p.incarnation == t.GetIncarnation() && envelope.Group == wire.CatalogGroup // an initialization
}

// joinEvidence is what an uninitialized host has learned from one peer about the cluster with incarnation.
type joinEvidence struct {
	incarnation uint64
	// hasQuorum says that the peer has led a group. isCatalogServing says that it has led the catalog, or has passed on its answer.
	hasQuorum, isCatalogServing bool
	// hasListedLostHosts says that lostHosts holds the hosts that the cluster has declared lost.
	hasListedLostHosts bool
	lostHosts          []wire.HostID
}

// getJoinEvidence returns the evidence for the incarnation that p has now.
func (p *Peer) getJoinEvidence() *joinEvidence {
	if p.evidence == nil || p.evidence.incarnation != p.incarnation {
		p.evidence = &joinEvidence{incarnation: p.incarnation}
	}
	return p.evidence
}

// SetConfiguredPeers sets the other hosts that the configuration names, or a sample of them.
func (t *Table) SetConfiguredPeers(hosts []wire.HostID) { t.configuredPeers = hosts }

// ConsiderIncarnation handles the evidence that a group of the cluster of p has a quorum, and isCatalog says that this is
// the catalog. A retired cluster can have one too, so the configured peers decide whether the host joins it.
// See journal/bugs/retired-sole-voter.md.
func (t *Table) ConsiderIncarnation(p *Peer, isCatalog bool) {
	if t.GetIncarnation() == 0 {
		evidence := p.getJoinEvidence()
		evidence.hasQuorum, evidence.isCatalogServing = true, evidence.isCatalogServing || isCatalog
		t.joinIfConfigured(p.incarnation)
	}
}

func (t *Table) joinIfConfigured(incarnation uint64) {
	if t.isConfiguredCluster(incarnation) {
		t.JoinUnlessDisputed(incarnation)
	}
}

// RecordLostHosts stores the answer of p that the cluster with incarnation has declared hosts lost.
func (t *Table) RecordLostHosts(p *Peer, incarnation uint64, hosts []wire.HostID) {
	if t.GetIncarnation() == 0 && p.incarnation == incarnation {
		evidence := p.getJoinEvidence()
		evidence.hasListedLostHosts, evidence.lostHosts = true, hosts
		t.joinIfConfigured(incarnation)
	}
}

// isConfiguredCluster reports whether the running peers show that the cluster with incarnation serves, and is the configured one.
func (t *Table) isConfiguredCluster(incarnation uint64) bool {
	var cluster joinEvidence
	var runningCount, memberCount, configuredMemberCount int
	silentHosts := slices.Clone(t.configuredPeers)
	for _, p := range t.peers {
		if !t.isRunning(p) {
			continue
		}
		runningCount++
		silentHosts = slices.DeleteFunc(silentHosts, func(host wire.HostID) bool { return host == p.Link.Host })
		if p.incarnation != incarnation {
			continue
		}
		memberCount++
		if slices.Contains(t.configuredPeers, p.Link.Host) {
			configuredMemberCount++
		}
		evidence := p.getJoinEvidence()
		cluster.hasQuorum = cluster.hasQuorum || evidence.hasQuorum
		cluster.isCatalogServing = cluster.isCatalogServing || evidence.isCatalogServing
		cluster.hasListedLostHosts = cluster.hasListedLostHosts || evidence.hasListedLostHosts
		cluster.lostHosts = append(cluster.lostHosts, evidence.lostHosts...)
	}
	// An empty peer is no evidence for a cluster, but neither can it be a host of another one.
	if len(silentHosts) == 0 || 2*configuredMemberCount > len(t.configuredPeers) {
		return cluster.hasQuorum
	}
	// A sole voter leads its group without any other host, even after its cluster has been retired.
	isServing := cluster.isCatalogServing || cluster.hasQuorum && memberCount > 1
	// The hosts that a cluster has declared lost may have begun its successor, unless they are the smaller part.
	lostHosts := slices.DeleteFunc(silentHosts, func(host wire.HostID) bool { return !slices.Contains(cluster.lostHosts, host) })
	return isServing && cluster.hasListedLostHosts && (len(lostHosts) == 0 || runningCount >= max(2, len(lostHosts)))
}

// JoinUnlessDisputed takes incarnation, unless a running peer has a different one, or a peer has yet to answer.
func (t *Table) JoinUnlessDisputed(incarnation uint64) {
	disputes := func(p *Peer) bool { return t.isRunning(p) && p.incarnation != 0 && p.incarnation != incarnation }
	if !t.IsVerifying() && !slices.ContainsFunc(t.peers, disputes) {
		t.BindIncarnation(incarnation)
	}
}

func (t *Table) isRunning(p *Peer) bool {
	e := t.environment
	return p.contactAt != 0 && !p.Link.Down && e.Now-p.contactAt < runningPeerTimeout.ToDuration(e.ElectionTimeout)
}

// BindIncarnation sets the incarnation, if the host has none. It is stored in one batch with the first entries.
func (t *Table) BindIncarnation(incarnation uint64) {
	if t.GetIncarnation() == 0 && incarnation != 0 {
		t.identity.state.Incarnation = incarnation
		t.identity.isDirty = true
	}
}
