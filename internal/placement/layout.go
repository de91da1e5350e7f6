package placement

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// layout is the cluster as it will be after the moves that have been planned so far.
type layout struct {
	hosts     []*host // those of the view, then those that only a group names
	hostsByID map[wire.HostID]*host
	// zones holds the zones that have a destination.
	zones  ranking[*zone]
	groups []group
	// plannedSets is the result of the last assignVoterSets.
	plannedSets []*voterSet
	plan        Plan
}

// host is a Host, whose load is its number of replicas.
type host struct {
	Host
	rank
	zone *zone
	// position is the host's index in layout.hosts.
	position int
	// isRegistered says that the view describes the host.
	isRegistered bool
	// groups holds the groups in which the host votes or has voted. The search for a move continues at groupCursor.
	groups      []*group
	groupCursor int
}

// zone is a failure domain, whose load is that of its least loaded destination.
type zone struct {
	rank
	destinations ranking[*host]
}

type group struct {
	*Group
	voters []*host
	// voterSet, which is nil in a small cluster, holds the hosts that the group should have.
	voterSet []*host
	// hasMajority says that the group can commit a move.
	hasMajority bool
	// isMovable says that the group is managed, and that all its voters are reachable and stay.
	isMovable bool
	// ignoresSpace is set while a new group, which is still empty, finds no host that keeps its margin.
	ignoresSpace bool
	// avoidsSpares is set while a new group looks for a host that is not an unused spare.
	avoidsSpares bool
}

// newLayout returns the layout in which every learner has been promoted or, with a move, removed. baseLoads is nil,
// or holds for each host of view a load that no group of view accounts for.
func newLayout(view *View, baseLoads []int) *layout {
	l := &layout{hostsByID: make(map[wire.HostID]*host, len(view.Hosts)), groups: make([]group, len(view.Groups))}
	zones := map[string]*zone{}
	for _, described := range view.Hosts {
		h := l.getHost(described.ID)
		h.Host, h.isRegistered = described, true
		if zones[h.Zone] == nil || h.Zone == "" {
			zones[h.Zone] = h.zone
		}
		h.zone = zones[h.Zone]
	}
	for i, load := range baseLoads {
		l.hosts[i].load = load
	}
	for i := range view.Groups {
		l.groups[i].Group = &view.Groups[i]
		l.addGroup(&l.groups[i])
	}
	// Hosts with the same groups begin at different ones, because a group makes one move at a time.
	for i, h := range l.hosts {
		h.groupCursor = len(h.groups) * (i * 5 % 8) / 8
	}
	l.rankDestinations()
	for i := range l.groups {
		l.resolveLearners(&l.groups[i])
	}
	return l
}

func (l *layout) getHost(id wire.HostID) *host {
	h := l.hostsByID[id]
	if h == nil {
		h = &host{Host: Host{ID: id}, zone: &zone{}, position: len(l.hosts)}
		l.hostsByID[id] = h
		l.hosts = append(l.hosts, h)
	}
	return h
}

func (l *layout) addGroup(g *group) {
	g.voters = make([]*host, len(g.Voters))
	for i, id := range g.Voters {
		h := l.getHost(id)
		g.voters[i] = h
		h.groups = append(h.groups, g)
		h.load++
	}
	for _, id := range g.NonVoters {
		l.getHost(id).load++
	}
}

// hasMassFailure reports whether the silent hosts probably have one cause, such as the loss of a zone or a partition.
// A repair would then overload the other hosts, and would soon be undone.
func (l *layout) hasMassFailure() bool {
	isGone := func(h *host) bool { return h.IsLeaving || h.Availability == Dead }
	staying := slices.DeleteFunc(slices.Clone(l.hosts), isGone)
	isSilent := func(h *host) bool { return !h.Availability.IsReachable() && !h.IsDiskFull && h.load > 0 }
	silentCount := countHosts(staying, isSilent)
	return silentCount > 1 && 10*silentCount >= len(staying)
}

// takesOnlyNeededVoters reports whether the host is an impaired one, or a spare without a voter.
func (h *host) takesOnlyNeededVoters() bool { return h.IsImpaired || h.isUnusedSpare() }

func (h *host) isUnusedSpare() bool { return h.IsSpare && len(h.groups) == 0 }

// restrictDestinations precedes the moves that no group needs.
func (l *layout) restrictDestinations() {
	for _, h := range l.hosts {
		h.AcceptsReplicas = h.AcceptsReplicas && !h.takesOnlyNeededVoters()
		h.zone.destinations = nil
	}
	l.zones = nil
	l.rankDestinations()
}

func (l *layout) rankDestinations() {
	for _, h := range l.hosts {
		if !h.IsDestination() {
			continue
		}
		if len(h.zone.destinations) == 0 {
			l.zones = append(l.zones, h.zone)
		}
		h.zone.destinations = append(h.zone.destinations, h)
	}
	for _, z := range l.zones {
		z.destinations.sortByLoad()
		z.load = z.destinations[0].load
	}
	l.zones.sortByLoad()
}

func (l *layout) changeLoad(h *host, delta int) {
	if !h.IsDestination() {
		h.load += delta
		return
	}
	h.zone.destinations.setLoad(&h.rank, h.load+delta)
	l.zones.setLoad(&h.zone.rank, h.zone.destinations[0].load)
}

// listLoads returns the loads by position.
func (l *layout) listLoads() []int {
	loads := make([]int, len(l.hosts))
	for i, h := range l.hosts {
		loads[i] = h.load
	}
	return loads
}

// replaceVoter changes the voters of g. Either host may be nil.
func (l *layout) replaceVoter(g *group, removed, added *host) {
	if i := slices.Index(g.voters, removed); i >= 0 {
		g.voters = slices.Delete(g.voters, i, i+1)
		l.changeLoad(removed, -1)
	}
	if added == nil {
		return
	}
	g.voters = append(g.voters, added)
	added.groups = append(added.groups, g)
	if !slices.Contains(g.NonVoters, added.ID) {
		l.changeLoad(added, 1)
		added.SpareBytes -= g.ReplicaBytes // a removal frees nothing, because the host deletes its replica later
	}
}

// addMove is replaceVoter with a move.
func (l *layout) addMove(g *group, removed, added *host, reason Reason) {
	l.replaceVoter(g, removed, added)
	l.plan.Moves = append(l.plan.Moves, Move{Group: g.ID, Add: added.getID(), Remove: removed.getID(), Reason: reason})
}

// getID returns zero if h is nil.
func (h *host) getID() wire.HostID {
	if h == nil {
		return 0
	}
	return h.ID
}

// isStaying reports whether the host may keep its voters of managed groups.
func (h *host) isStaying() bool {
	return !h.IsLeaving && (h.Availability == Live || h.Availability == Stalled || h.Availability == Silent)
}

// hasSpaceFor counts a replica twice, because it can compact its log only if its next snapshot fits beside it.
func (h *host) hasSpaceFor(g *group) bool {
	return !h.HasSpaceLimit || g.ignoresSpace || h.SpareBytes >= 2*g.ReplicaBytes || slices.Contains(g.NonVoters, h.ID)
}

// canAdd reports whether the planner may choose h as a further voter of g.
func (g *group) canAdd(h *host) bool {
	return h.IsDestination() && !g.hasMember(h) && h.hasSpaceFor(g) && (!g.avoidsSpares || !h.isUnusedSpare()) &&
		!slices.Contains(g.Excluded, h.ID)
}

// isWorkingOn reports whether the replica of g on h counts towards a majority.
func (g *group) isWorkingOn(h *host) bool {
	return h.Availability.IsReachable() && !slices.Contains(g.Halted, h.ID)
}

// hasSettledVoters reports whether all voters of g work and stay.
func (g *group) hasSettledVoters() bool {
	return !slices.ContainsFunc(g.voters, func(h *host) bool { return !g.isWorkingOn(h) || !h.isStaying() })
}

func (g *group) hasMember(h *host) bool {
	return slices.Contains(g.voters, h) || slices.Contains(g.NonVoters, h.ID)
}

// countVotersInZone leaves out excluded, which may be nil.
func (g *group) countVotersInZone(z *zone, excluded *host) int {
	return countHosts(g.voters, func(h *host) bool { return h.zone == z && h != excluded })
}

func countHosts(hosts []*host, predicate func(*host) bool) (count int) {
	for _, h := range hosts {
		if predicate(h) {
			count++
		}
	}
	return count
}
