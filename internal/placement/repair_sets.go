package placement

import (
	"slices"
)

// assignRepairSets replaces the voterSet of the groups that must get a voter, unless one move completes their voterSet.
// The groups of a dissolved set have many different ones, and repairs are never deferred, so its remaining hosts would
// become peers of all those sets at once. Instead the groups get the same new voters, and move on later in turn.
// It reports whether it has replaced any voterSet.
func (l *layout) assignRepairSets() (hasReplaced bool) {
	var remaining setIndex // of the hosts that stay
	var staying []*host
	for i := range l.groups {
		if g := &l.groups[i]; g.isInVoterSets() {
			staying = slices.DeleteFunc(append(staying[:0], g.voters...), func(h *host) bool { return !h.isStaying() })
			set := remaining.getSet(g.VoterCount, staying)
			set.groups = append(set.groups, g)
		}
	}
	// A larger set may be the result of the same repair in an earlier plan, so the smaller ones follow it.
	slices.SortStableFunc(remaining.sets, func(x, y *voterSet) int { return len(y.hosts) - len(x.hosts) })
	setsByHost, repairSets := map[*host][]*voterSet{}, map[*voterSet][]*host{}
	for _, set := range remaining.sets {
		if len(set.hosts) == 0 {
			break
		}
		repairSets[set] = set.hosts
		if len(set.hosts) < set.voterCount {
			others := setsByHost[set.hosts[0]]
			i := slices.IndexFunc(others, func(other *voterSet) bool {
				return other.voterCount == set.voterCount && containsHosts(other.hosts, set.hosts)
			})
			if i >= 0 {
				repairSets[set] = repairSets[others[i]]
			} else {
				repairSets[set] = slices.Concat(set.hosts, set.groups[0].voterSet)
			}
			for _, g := range set.groups {
				if len(set.hosts) < set.voterCount-1 || !containsHosts(g.voterSet, set.hosts) {
					g.voterSet, hasReplaced = repairSets[set], true
				}
			}
		}
		for _, h := range set.hosts {
			setsByHost[h] = append(setsByHost[h], set)
		}
	}
	return hasReplaced
}

func containsHosts(hosts, subset []*host) bool {
	return !slices.ContainsFunc(subset, func(h *host) bool { return !slices.Contains(hosts, h) })
}
