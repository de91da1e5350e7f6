package placement

import (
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
// from causing moves.
func getTolerance(load int) int { return max(1, load/16) }

// chooseDestination returns a host for a replica of g in a zone with the fewest other voters, or nil.
func (l *layout) chooseDestination(g *group, replaced *host) *host {
	for o := (opening{group: g, replaced: replaced}); o.maxZoneCount <= len(g.voters); o.maxZoneCount++ {
		if leastLoaded := l.findLeastLoaded(o); leastLoaded != nil {
			return o.findClosestHost(leastLoaded)
		}
	}
	return nil
}

// maxTieCount bounds the equally loaded zones that findLeastLoaded compares.
const maxTieCount = 32

// findLeastLoaded returns the least loaded destination for o, or nil. Of equal ones it takes that whose zone has the
// most, so that no zone runs out of them before the others.
func (l *layout) findLeastLoaded(o opening) (best *host) {
	tieCount := 0
	for _, z := range l.zones {
		if best != nil && (z.load > best.load || best.Zone == "" && z.load == best.load || tieCount >= maxTieCount) {
			break
		}
		i := -1
		if o.allowsZone(z) {
			i = slices.IndexFunc(z.destinations, o.group.canAdd)
		}
		if i < 0 {
			continue
		}
		h := z.destinations[i]
		if best != nil && h.load == best.load {
			tieCount++
		}
		if best == nil || h.load < best.load ||
			h.load == best.load && z.destinations.countUpTo(h.load) > best.zone.destinations.countUpTo(h.load) {
			best = h
		}
	}
	return best
}

// findClosestHost returns a destination for o from the voter set of its group, or else leastLoaded.
func (o opening) findClosestHost(leastLoaded *host) *host {
	isAllowed := func(h *host) bool { return o.group.canAdd(h) && o.allowsZone(h.zone) }
	if i := slices.IndexFunc(o.group.voterSet, isAllowed); i >= 0 {
		return o.group.voterSet[i]
	}
	return leastLoaded
}
