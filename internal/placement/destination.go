package placement

import (
	"cmp"
	"slices"
)

// opening describes the hosts that may get a replica of group: those in a zone with at most maxZoneCount of its voters,
// not counting replaced, which may be nil.
type opening struct {
	group        *group
	replaced     *host
	maxZoneCount int
}

func (o opening) allowsZone(z *zone) bool {
	return o.group.countVotersInZone(z, o.replaced) <= o.maxZoneCount
}

// getTolerance returns by how many replicas a host may exceed one that has load. It keeps the creation of a few groups
// from causing moves, and lets the peers of a dead host take all its replicas.
func getTolerance(load int) int { return max(1, load/16) }

// chooseDestination returns a host for a replica of g in a zone with the fewest other voters, or nil.
func (l *layout) chooseDestination(g *group, replaced *host) *host {
	for o := (opening{group: g, replaced: replaced}); o.maxZoneCount <= len(g.voters); o.maxZoneCount++ {
		if leastLoaded := l.findLeastLoaded(o); leastLoaded != nil {
			return l.findClosestPeer(o, leastLoaded)
		}
	}
	return nil
}

// findLeastLoaded returns the least loaded destination for o, or nil. It visits at most one zone without a member.
func (l *layout) findLeastLoaded(o opening) (best *host) {
	for _, z := range l.zones {
		if best != nil && z.load >= best.load {
			break
		}
		if !o.allowsZone(z) {
			continue
		}
		i := slices.IndexFunc(z.destinations, func(h *host) bool { return !o.group.hasMember(h) })
		if i >= 0 && (best == nil || z.destinations[i].load < best.load) {
			best = z.destinations[i]
		}
	}
	return best
}

// findClosestPeer returns the destination for o, with capacity, that is a peer of most of the group's other voters. If
// there is none, it returns leastLoaded.
func (l *layout) findClosestPeer(o opening, leastLoaded *host) *host {
	if !l.tracksPeers {
		return leastLoaded
	}
	loadLimit := leastLoaded.load + getTolerance(leastLoaded.load)
	candidates := append(make([]*host, 0, 256), leastLoaded)
	for _, voter := range o.group.voters {
		if voter == o.replaced {
			continue
		}
		for _, peer := range voter.peers {
			if peer.load < max(loadLimit, peer.quota) {
				if peer.affinity++; peer.affinity == 1 {
					candidates = append(candidates, peer)
				}
			}
		}
	}
	best := leastLoaded
	for _, h := range candidates {
		isCloser := cmp.Or(h.affinity-best.affinity, best.load-h.load) > 0
		if isCloser && h.IsDestination() && !o.group.hasMember(h) && o.allowsZone(h.zone) {
			best = h
		}
	}
	for _, h := range candidates {
		h.affinity = 0
	}
	return best
}

// trackPeers makes later moves prefer peers, up to the loads of balanced.
func (l *layout) trackPeers(balanced *layout) {
	l.tracksPeers = true
	for _, h := range l.hosts {
		h.quota = balanced.getHost(h.ID).load
	}
	for _, g := range l.groups {
		for i, voter := range g.voters {
			connectPeers(voter, g.voters[:i])
		}
	}
}

func connectPeers(h *host, peers []*host) {
	for _, peer := range peers {
		if !slices.Contains(h.peers, peer) {
			h.peers = append(h.peers, peer)
			peer.peers = append(peer.peers, h)
		}
	}
}
