package placement

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A batch serves the groups that have the same followers, and a host pays for each peer. So a large cluster is planned
// in three steps. See journal/voter-sets.md.
//
//  1. The hosts are divided into disjoint voter sets. That leaves over a few hosts.
//  2. Each of those sets is cut into maxSetsPerHost shares of equal weight, and the leftover hosts get their part of the
//     shares. Shares with the same hosts form one voter set, so most hosts still have a single one.
//  3. The groups are divided among the shares.
//
// The first two steps place their sets and shares as if each were one group of a small cluster.

// maxSetsPerHost bounds the voter sets of a host, unless its zone has far fewer hosts than the others.
const maxSetsPerHost = 4

// voterSet is a set of hosts, and the managed groups with voterCount that have it.
type voterSet struct {
	voterCount int
	hosts      []*host // in the order of layout.hosts
	groups     []*group
	// shareCount counts the shares that have the set, and quota is the number of groups that it should have.
	shareCount, quota int
	// groupCount is the number of groups that have the set: before divideGroups now, and after it as planned.
	groupCount int
	// minQuota and maxQuota are the quotas that the tolerance allows.
	minQuota, maxQuota int
}

func compareHosts(x, y *host) int { return x.position - y.position }

func compareSets(x, y *voterSet) int { return slices.CompareFunc(x.hosts, y.hosts, compareHosts) }

// setIndex collects voter sets, in the order of their first use.
type setIndex struct {
	sets  []*voterSet
	byKey map[string]*voterSet
	// These are scratch space of getSet.
	key   []byte
	hosts []*host
}

func (x *setIndex) getSet(voterCount int, hosts []*host) *voterSet {
	x.hosts = append(x.hosts[:0], hosts...)
	slices.SortFunc(x.hosts, compareHosts)
	x.key = binary.AppendUvarint(x.key[:0], uint64(voterCount))
	for _, h := range x.hosts {
		x.key = binary.AppendUvarint(x.key, uint64(h.position))
	}
	set := x.byKey[string(x.key)]
	if set == nil {
		if x.byKey == nil {
			x.byKey = map[string]*voterSet{}
		}
		set = &voterSet{voterCount: voterCount, hosts: slices.Clone(x.hosts)}
		x.byKey[string(x.key)] = set
		x.sets = append(x.sets, set)
	}
	return set
}

// isInVoterSets reports whether the planner chooses a voter set for g. Any other group is a fixed load.
func (g *group) isInVoterSets() bool { return g.VoterCount > 0 && g.hasMajority }

// assignVoterSets chooses the voterSet of each group. It returns, by position, how many sets each host may have.
func (l *layout) assignVoterSets() []int {
	var current setIndex
	for i := range l.groups {
		if g := &l.groups[i]; g.isInVoterSets() {
			set := current.getSet(g.VoterCount, g.voters)
			set.groups = append(set.groups, g)
		}
	}
	problem := l.describeShareProblem(current.sets, maxSetsPerHost)
	assignGroups := func(candidates []*voterSet) layoutCost {
		planned := problem.placeShares(candidates, l.hosts)
		divideGroups(current.sets, planned, problem.hosts)
		l.plannedSets = planned.sets
		return l.computeCost((*group).isInVoterSets, problem.setLimits)
	}
	// Which hosts are left over is arbitrary, and may come out differently while their shares are moving. So the sets
	// that have the most groups stay as they are, unless the disjoint ones are really better.
	keptCost := assignGroups(problem.listCandidates(current.sets, problem.getSetLimit))
	keptSets, keptPlannedSets := make([][]*host, len(l.groups)), l.plannedSets
	for i := range l.groups {
		keptSets[i] = l.groups[i].voterSet
	}
	if !assignGroups(l.listDisjointCandidates(current.sets, problem)).isLowerThan(keptCost) {
		l.plannedSets = keptPlannedSets
		for i := range l.groups {
			l.groups[i].voterSet = keptSets[i]
		}
	}
	return problem.setLimits
}

// listDisjointCandidates returns the candidates for the shares of problem with which most hosts have one voter set.
func (l *layout) listDisjointCandidates(current []*voterSet, problem *shareProblem) []*voterSet {
	whole := l.describeShareProblem(current, 1)
	disjointSets := whole.placeShares(whole.listCandidates(current, whole.getSetLimit), l.hosts).sets
	// The order decides which sets are cut. It must not depend on their weights, which change with every move.
	slices.SortFunc(disjointSets, compareSets)
	candidates := problem.listCandidates(selectSetsOfUnassignedHosts(current, disjointSets), problem.estimateShareCount)
	return append(candidates, slices.Repeat(disjointSets, maxSetsPerHost)...)
}

// selectSetsOfUnassignedHosts returns those of current that have a host outside disjointSets, and whose other hosts are all
// in one of those. Keeping them saves moves, and they cut no further set.
func selectSetsOfUnassignedHosts(current, disjointSets []*voterSet) []*voterSet {
	setsByHost := map[*host]*voterSet{}
	for _, set := range disjointSets {
		for _, h := range set.hosts {
			setsByHost[h] = set
		}
	}
	return slices.DeleteFunc(slices.Clone(current), func(set *voterSet) bool {
		var touched *voterSet
		hasLeftover := false
		for _, h := range set.hosts {
			other := setsByHost[h]
			if touched = cmp.Or(touched, other); other != nil && other != touched {
				return true
			}
			hasLeftover = hasLeftover || other == nil && h.isStaying()
		}
		return !hasLeftover
	})
}
