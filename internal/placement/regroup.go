package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// The unit of a layout's weight is the square of one replica.
const (
	// One more voter set on a host weighs as much as a load that differs from the mean by setWeightShare of it.
	setWeightShare = 1.0 / 8
	// A load outside these shares of the mean weighs outlierFactor times more, so that none stays there to save sets.
	minLoadShare, maxLoadShare = 0.6, 1.1
	outlierFactor              = 64
	// moveWeight keeps groups from moving for a gain that the next few creations would undo.
	moveWeight = 0.5
)

// layoutCost orders layouts, by excessSetCount first.
type layoutCost struct {
	// excessSetCount sums, over the hosts, the voter sets beyond their limits.
	excessSetCount int
	// weight sums the squared loads, and the weights of the hosts' voter sets and of the moves.
	weight float64
}

func (c layoutCost) isLowerThan(other layoutCost) bool {
	return cmp.Or(c.excessSetCount-other.excessSetCount, cmp.Compare(c.weight, other.weight)) < 0
}

// approachVoterSets moves the groups to their voter sets, and reports true, if that lowers the cost of the layout.
// setLimits is the result of assignVoterSets.
func (l *layout) approachVoterSets(setLimits []int) bool {
	moving := l.listMovingGroups()
	if len(moving) == 0 {
		return false
	}
	before := l.computeCost(func(*group) bool { return false }, setLimits)
	if !l.computeCost(func(g *group) bool { return moving[g] }, setLimits).isLowerThan(before) {
		return false
	}
	loads := l.listLoads()
	for i := range l.groups {
		if g := &l.groups[i]; moving[g] {
			l.moveToVoterSet(g, loads)
		}
	}
	return true
}

// listMovingGroups returns the groups that are outside their voter sets, and for which those have the space.
func (l *layout) listMovingGroups() map[*group]bool {
	moving := map[*group]bool{}
	takenBytes := make([]int64, len(l.hosts))
	for i := range l.groups {
		g := &l.groups[i]
		if !g.isMovable || len(g.voters) != len(g.voterSet) {
			continue
		}
		added := listMissingHosts(g.voterSet, g.voters)
		isUnfit := func(h *host) bool {
			return !g.canAdd(h) || h.HasSpaceLimit && takenBytes[h.position]+2*g.ReplicaBytes > h.SpareBytes
		}
		if len(added) == 0 || slices.ContainsFunc(added, isUnfit) || g.wouldConcentrateVoters() {
			continue
		}
		moving[g] = true
		for _, h := range added {
			takenBytes[h.position] += g.ReplicaBytes
		}
	}
	return moving
}

// wouldConcentrateVoters reports whether g's voter set has a worse spread over zones than its voters. That happens if a
// zone has space for g, but not for a group of the mean size.
func (g *group) wouldConcentrateVoters() bool {
	countPairs := func(hosts []*host) (count int) {
		for i, h := range hosts {
			count += countHosts(hosts[:i], func(other *host) bool { return other.zone == h.zone })
		}
		return count
	}
	return countPairs(g.voterSet) > countPairs(g.voters)
}

// listMissingHosts returns the elements of hosts that present lacks.
func listMissingHosts(hosts, present []*host) (missing []*host) {
	for _, h := range hosts {
		if !slices.Contains(present, h) {
			missing = append(missing, h)
		}
	}
	return missing
}

// computeCost returns the cost of the layout in which the groups that satisfy isMoving have reached their voter sets.
func (l *layout) computeCost(isMoving func(*group) bool, setLimits []int) (cost layoutCost) {
	var index setIndex
	loadChanges, setCounts := make([]int, len(l.hosts)), make([]int, len(l.hosts))
	for i := range l.groups {
		if g := &l.groups[i]; isMoving(g) {
			index.getSet(g.VoterCount, g.voterSet)
			cost.weight += moveWeight * float64(len(listMissingHosts(g.voterSet, g.voters)))
			for _, h := range g.voters {
				loadChanges[h.position]--
			}
			for _, h := range g.voterSet {
				loadChanges[h.position]++
			}
		} else if g.isInVoterSets() {
			index.getSet(g.VoterCount, g.voters)
		}
	}
	for _, set := range index.sets {
		for _, h := range set.hosts {
			setCounts[h.position]++
		}
	}
	totalLoad := 0
	for i, h := range l.hosts {
		totalLoad += h.load + loadChanges[i]
	}
	meanLoad := float64(totalLoad) / float64(max(countHosts(l.hosts, (*host).isStaying), 1))
	square := func(value float64) float64 { return value * value }
	for i, h := range l.hosts {
		load := float64(h.load + loadChanges[i])
		outlier := max(load-maxLoadShare*meanLoad-1, minLoadShare*meanLoad-1-load, 0)
		cost.excessSetCount += max(setCounts[i]-setLimits[i], 0)
		cost.weight += square(load) + outlierFactor*square(outlier) + float64(setCounts[i])*square(setWeightShare*meanLoad)
	}
	return cost
}

// moveToVoterSet replaces voters within their zones first, so that g keeps its spread after every move. loads holds
// the loads before this round, which tell the moves that balance from those that only regroup.
func (l *layout) moveToVoterSet(g *group, loads []int) {
	added, removed := listMissingHosts(g.voterSet, g.voters), listMissingHosts(g.voters, g.voterSet)
	l.sortForTransfer(removed, slices.MinFunc(g.voterSet, compareHosts))
	l.sortForTransfer(added, removed[len(removed)-1])
	slices.Reverse(added)
	compareLoads := func(x, y *host) int { return loads[x.position] - loads[y.position] }
	reason := ReasonRegroup
	if exceedsTolerance(loads[slices.MaxFunc(removed, compareLoads).position],
		loads[slices.MinFunc(added, compareLoads).position]) {
		reason = ReasonBalance
	}
	for _, needsSameZone := range []bool{true, false} {
		added = slices.DeleteFunc(added, func(h *host) bool {
			i := slices.IndexFunc(removed, func(other *host) bool { return !needsSameZone || other.zone == h.zone })
			if i >= 0 {
				l.addMove(g, removed[i], h, reason)
				removed = slices.Delete(removed, i, i+1)
			}
			return i >= 0
		})
	}
}

// sortForTransfer orders hosts by how many hosts of the other voter set they are to meet. The first voter to leave, and the
// last to join, meets only one. Hosts without room for a whole set of further peers come first. The others take turns by
// partner, a host of the other set, so that a set can exchange groups with more sets at once. Groups with the same
// voters and the same voterSet still pass through the same sets, also after a new plan.
func (l *layout) sortForTransfer(hosts []*host, partner *host) {
	hasRoom := func(h *host) bool { return len(l.plan.compactHosts[h.ID])-1+len(hosts) <= maxPeerCount }
	getKey := func(h *host) uint64 { return rand.NewPCG(uint64(partner.ID), uint64(h.ID)).Uint64() }
	slices.SortFunc(hosts, func(x, y *host) int {
		return cmp.Or(compareBooleans(hasRoom(x), hasRoom(y)), cmp.Compare(getKey(x), getKey(y)))
	})
}
