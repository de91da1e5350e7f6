package placement

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// minGroupsPerHost is the number of groups for each host from which a large cluster has all the voter sets that further
// groups would give it.
const minGroupsPerHost = maxSetsPerHost

// assigner chooses the voters of the groups that are requested after a plan, at a cost that does not depend on the number of
// groups. See journal/managed-creation.md.
type assigner struct {
	// layout, in a small cluster, has the hosts with their loads and no group.
	layout *layout
	// sets, in a large cluster, holds the voter sets by voter count. Their hosts have only a position, which indexes hosts.
	sets  map[int][]*voterSet
	hosts []Host
}

// newLoadAssigner returns the assigner of a small cluster. The required moves of l must be planned, and no others.
func (l *layout) newLoadAssigner(view *View) assigner {
	empty := newLayout(&View{Hosts: view.Hosts}, l.listLoads()[:len(view.Hosts)])
	for i, h := range empty.hosts {
		h.IsSpare, h.SpareBytes = l.hosts[i].isUnusedSpare(), l.hosts[i].SpareBytes
	}
	return assigner{layout: empty}
}

// newSetAssigner returns the assigner of a large cluster, whose voter sets have been assigned.
func (l *layout) newSetAssigner() assigner {
	if len(l.groups) < minGroupsPerHost*len(l.hosts) {
		return assigner{}
	}
	a, emptyGroup := assigner{sets: map[int][]*voterSet{}}, &group{Group: &Group{}}
	for _, h := range l.hosts {
		a.hosts = append(a.hosts, Host{ID: h.ID, AcceptsReplicas: emptyGroup.canAdd(h)})
	}
	for _, set := range l.plannedSets {
		if set.shareCount > 0 {
			copied := &voterSet{voterCount: set.voterCount, shareCount: set.shareCount, groupCount: set.groupCount}
			for _, h := range set.hosts {
				copied.hosts = append(copied.hosts, &host{position: h.position}) // h would keep the whole layout in memory
			}
			a.sets[set.voterCount] = append(a.sets[set.voterCount], copied)
		}
	}
	return a
}

// AssignVoters returns the ascending voters of up to groupCount new groups, which later calls take into account. Only a new
// plan can choose those of the other groups.
func (p *Plan) AssignVoters(voterCount, groupCount int) (assigned [][]wire.HostID) {
	if p.assigner.layout == nil {
		return p.assigner.assignSets(voterCount, groupCount)
	}
	for len(assigned) < groupCount {
		voters := p.assigner.layout.addEmptyGroup(voterCount)
		if voters == nil {
			break
		}
		assigned = append(assigned, voters)
	}
	return assigned
}

// assignSets divides the groups among the voter sets as a plan does, so that the next one moves none of them.
func (a *assigner) assignSets(voterCount, groupCount int) (assigned [][]wire.HostID) {
	sets, totalCount := a.sets[voterCount], groupCount
	if len(sets) == 0 {
		return nil
	}
	for _, set := range sets {
		totalCount += set.groupCount
	}
	setQuotas(sets, totalCount, a.hosts)
	for _, set := range sets {
		var voters []wire.HostID
		for _, h := range set.hosts {
			if a.hosts[h.position].IsDestination() {
				voters = append(voters, a.hosts[h.position].ID)
			}
		}
		for ; len(voters) == voterCount && set.groupCount < set.quota && len(assigned) < groupCount; set.groupCount++ {
			assigned = append(assigned, voters)
		}
	}
	return assigned
}

// addEmptyGroup adds the load of a new group, and returns its ascending voters, or nil if it cannot have voterCount.
func (l *layout) addEmptyGroup(voterCount int) (voters []wire.HostID) {
	g := &group{Group: &Group{VoterCount: voterCount}, hasMajority: true}
	l.addMissingVoters(g)
	l.plan = Plan{}
	isComplete := len(g.voters) == voterCount
	for _, h := range g.voters {
		h.groups = nil
		if isComplete {
			h.IsSpare, voters = false, append(voters, h.ID)
		} else {
			l.changeLoad(h, -1)
		}
	}
	slices.Sort(voters)
	return voters
}
