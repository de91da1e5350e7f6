package placement

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
)

// quotaToleranceDivisor gives the fraction by which a voter set may have more, or fewer, groups than its shares
// warrant. So two hosts differ by at most the sixteenth of getTolerance.
const quotaToleranceDivisor = 32

// divideGroups gives each group of the current sets one of the planned sets, with as few moves as it can find.
// hosts is shareProblem.hosts.
func divideGroups(current []*voterSet, planned *setIndex, hosts []Host) {
	targets := slices.Clip(planned.sets)
	groupCounts, targetsByCount := map[int]int{}, map[int][]*voterSet{}
	for _, set := range targets {
		targetsByCount[set.voterCount] = append(targetsByCount[set.voterCount], set)
	}
	for _, set := range current {
		groupCounts[set.voterCount] += len(set.groups)
		same := planned.getSet(set.voterCount, set.hosts)
		same.groups, same.groupCount = set.groups, len(set.groups)
	}
	for _, voterCount := range slices.Sorted(maps.Keys(groupCounts)) {
		setQuotas(targetsByCount[voterCount], groupCounts[voterCount], hosts)
	}
	// From here on, groups holds the groups that have no voterSet yet, and quota counts those that the set still takes.
	for _, set := range targets {
		set.groupCount = set.quota
		set.takeGroups(set)
	}
	sources := slices.DeleteFunc(slices.Clone(planned.sets), func(set *voterSet) bool { return len(set.groups) == 0 })
	for _, match := range listMatches(sources, targets) {
		match.target.takeGroups(match.source)
	}
	for _, source := range sources {
		for open := targetsByCount[source.voterCount]; len(source.groups) > 0; targetsByCount[source.voterCount] = open {
			if open[0].takeGroups(source); open[0].quota == 0 {
				open = open[1:]
			}
		}
	}
}

func (s *voterSet) takeGroups(source *voterSet) {
	count := min(s.quota, len(source.groups))
	for _, g := range source.groups[:count] {
		g.voterSet = s.hosts
	}
	source.groups = source.groups[count:]
	s.quota -= count
}

// setQuotas divides groupCount groups among sets, and leaves each as near to its present number as the tolerance allows.
func setQuotas(sets []*voterSet, groupCount int, hosts []Host) {
	shareCount, excess := 0, -groupCount
	for _, set := range sets {
		shareCount += set.shareCount
	}
	isClosed := func(h *host) bool { return !hosts[h.position].IsDestination() }
	var open []*voterSet
	for _, set := range sets {
		weight := set.shareCount * groupCount
		tolerance := weight / shareCount / quotaToleranceDivisor
		set.minQuota, set.maxQuota = weight/shareCount-tolerance, (weight+shareCount-1)/shareCount+tolerance
		set.quota = min(set.groupCount, set.maxQuota)
		if !slices.ContainsFunc(set.hosts, isClosed) {
			set.quota = max(set.quota, set.minQuota)
			open = append(open, set)
		}
		excess += set.quota
	}
	queue := &quotaQueue{sets: slices.Clone(sets), step: cmp.Compare(0, excess)}
	if excess < 0 && len(open) > 0 {
		queue.sets = open
	}
	for heap.Init(queue); excess != 0; excess += queue.step {
		queue.sets[0].quota += queue.step
		heap.Fix(queue, 0)
	}
	exchangeQuotas(sets, open, len(hosts))
}

// exchangeQuotas passes groups between the open ones of sets, within their bounds, until the quotas that are rounded
// up are not those of the same hosts.
func exchangeQuotas(sets, open []*voterSet, hostCount int) {
	loads := make([]int, hostCount)
	changeLoads := func(set *voterSet, delta int) {
		for _, h := range set.hosts {
			loads[h.position] += delta
		}
	}
	sumLoads := func(set *voterSet) (sum int) {
		for _, h := range set.hosts {
			sum += loads[h.position]
		}
		return sum
	}
	for _, set := range sets {
		changeLoads(set, set.quota)
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		slices.SortStableFunc(open, func(x, y *voterSet) int { return sumLoads(x) - sumLoads(y) })
		for low, high := 0, len(open)-1; low < high; {
			switch taker, giver := open[low], open[high]; {
			case taker.quota >= taker.maxQuota:
				low++
			case giver.quota <= giver.minQuota:
				high--
			default:
				if count := taker.voterCount; sumLoads(giver) > sumLoads(taker)+count*getTolerance(sumLoads(taker)/count) {
					taker.quota++
					giver.quota--
					changeLoads(taker, 1)
					changeLoads(giver, -1)
					hasChanged = true
				}
				low, high = low+1, high-1
			}
		}
	}
}

// quotaQueue is a heap, whose first set is the one that a change of its quota by step, 1 or -1, harms the least.
type quotaQueue struct {
	sets []*voterSet
	step int
}

// Less implements heap.Interface.
func (q *quotaQueue) Less(i, j int) bool {
	x, y := q.sets[i], q.sets[j]
	return q.step*(2*x.quota+q.step)*y.shareCount < q.step*(2*y.quota+q.step)*x.shareCount
}

// Len implements heap.Interface.
func (q *quotaQueue) Len() int { return len(q.sets) }

// Swap implements heap.Interface.
func (q *quotaQueue) Swap(i, j int) { q.sets[i], q.sets[j] = q.sets[j], q.sets[i] }

// Push implements heap.Interface. The queue's length is fixed.
func (q *quotaQueue) Push(any) {}

// Pop implements heap.Interface.
func (q *quotaQueue) Pop() any { return nil }

// setMatch is a set whose groups can join target, and keep sharedCount of their voters.
type setMatch struct {
	source, target *voterSet
	sharedCount    int
}

// listMatches returns the pairs that share a host, those that share the most first.
func listMatches(sources, targets []*voterSet) (matches []setMatch) {
	targetsByHost := map[*host][]*voterSet{}
	for _, target := range targets {
		for _, h := range target.hosts {
			// The bound limits the work for a host that its zone puts into most sets.
			if target.quota > 0 && len(targetsByHost[h]) < 2*maxSetsPerHost {
				targetsByHost[h] = append(targetsByHost[h], target)
			}
		}
	}
	for _, source := range sources {
		firstIndex := len(matches)
		isShared := func(h *host) bool { return slices.Contains(source.hosts, h) }
		for _, h := range source.hosts {
			for _, target := range targetsByHost[h] {
				isListed := slices.ContainsFunc(matches[firstIndex:], func(m setMatch) bool { return m.target == target })
				if target.voterCount == source.voterCount && !isListed {
					matches = append(matches, setMatch{source, target, countHosts(target.hosts, isShared)})
				}
			}
		}
	}
	slices.SortStableFunc(matches, func(x, y setMatch) int { return y.sharedCount - x.sharedCount })
	return matches
}
