package placement

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxMeshHostCount is the number of hosts up to which it costs little if all of them share groups with each other. So
// few hosts have too few voter sets to get even loads from those, and their replicas are placed one by one.
const maxMeshHostCount = 16

// MakePlan returns the moves after which view needs no more. It does not modify view, and equal views give equal plans.
func MakePlan(view *View) Plan {
	l := newLayout(view, nil)
	if countHosts(l.hosts, (*host).isStaying) <= maxMeshHostCount {
		l.addRequiredMoves()
		l.plan.assigner = l.newLoadAssigner(view)
		l.balanceLoads()
	} else {
		l.plan.compactHosts = l.findCompactHosts()
		l.continueTransfers()
		setLimits := l.assignVoterSets()
		hasRepairSets := l.assignRepairSets()
		l.addRequiredMoves()
		if hasRepairSets || slices.ContainsFunc(l.hosts, (*host).takesOnlyNeededVoters) {
			setLimits = l.assignVoterSets() // the first sets have been replaced, or may include such a host
		}
		// Each accepted round lowers the cost, so this ends. The last round is what the next plan would begin with.
		for hasMoved := l.approachVoterSets(setLimits) || len(l.plan.Moves) > 0; hasMoved; {
			hasMoved = l.approachVoterSets(l.assignVoterSets())
		}
		l.plan.assigner = l.newSetAssigner()
	}
	for _, h := range l.hosts[:len(view.Hosts)] {
		l.plan.ReplicaCounts = append(l.plan.ReplicaCounts, h.load)
	}
	return l.plan
}

// ListRequiredMoves is MakePlan without the moves that only even out the loads or regroup.
func ListRequiredMoves(view *View) []Move {
	l := newLayout(view, nil)
	l.addRequiredMoves()
	return l.plan.Moves
}

// resolveLearners removes the learners that cannot catch up, except Group.KeptLearners, and counts the others as voters.
func (l *layout) resolveLearners(g *group) {
	reachableCount := countHosts(g.voters, g.isWorkingOn)
	g.hasMajority = reachableCount > len(g.voters)/2 || len(g.voters) == 0
	isLeaving := func(id wire.HostID) bool { return l.getHost(id).IsLeaving }
	var failed, replaced []*host
	for _, learner := range g.Learners {
		h := l.getHost(learner.Host)
		needsMoves := g.VoterCount > 0 || g.Target != nil ||
			slices.ContainsFunc(slices.Concat(g.Voters, g.NonVoters), isLeaving)
		hasFailed := needsMoves && (h.Availability != Live || !h.isRegistered)
		switch {
		case h.IsLeaving && learner.Replaces == 0 && g.VoterCount == 0 && g.Target == nil:
			replaced = append(replaced, h) // only the learner records that the group is to have another voter
		case h.IsLeaving || hasFailed && !slices.Contains(g.KeptLearners, h.ID):
			failed = append(failed, h)
		case !g.hasMajority:
		case hasFailed && learner.Replaces != 0 && isLeaving(learner.Replaces):
			l.replaceVoter(g, l.hostsByID[learner.Replaces], h)
			l.plan.Blocked = append(l.plan.Blocked, BlockedGroup{Group: g.ID, Need: ReasonDecommission, Cause: CauseKeptLearner})
		case !hasFailed:
			l.replaceVoter(g, l.hostsByID[learner.Replaces], h)
		}
	}
	for _, h := range failed {
		// After a recovery, the lost hosts are learners. Without them, a group of one voter would look healthy.
		isAwaited := !h.IsLeaving && len(g.voters) < g.VoterCount && l.chooseDestination(g, nil) == nil
		if g.hasMajority && !isAwaited {
			l.addMove(g, h, nil, ReasonCancel)
		} else if h.IsLeaving {
			l.blockGroup(g, ReasonDecommission)
		}
	}
	for _, h := range replaced {
		l.addVoter(g, h, ReasonDecommission)
	}
}

func (l *layout) addRequiredMoves() {
	runSteps := func(steps ...func(*group)) {
		for _, step := range steps {
			for i := range l.groups {
				if !l.groups[i].IsForming {
					step(&l.groups[i])
				}
			}
		}
	}
	runSteps(l.removeExcessVoters, l.approachTarget)
	l.plan.IsMassFailure = l.hasMassFailure()
	runSteps(l.replaceVoters, l.addMissingVoters)
	l.restrictDestinations()
	runSteps(l.spreadOverZones)
}

func (l *layout) blockGroup(g *group, need Reason) {
	blocked := BlockedGroup{Group: g.ID, Need: need, Cause: CauseNoDestination}
	isDestination := func(id wire.HostID) bool {
		h := l.hostsByID[id]
		return h != nil && h.IsDestination() && !g.hasMember(h) && h.hasSpaceFor(g)
	}
	switch {
	case !g.hasMajority:
		blocked.Cause = CauseNoMajority
	case g.Target == nil && slices.ContainsFunc(g.Excluded, isDestination):
		blocked.Cause = CauseExcluded
	case l.isBlockedBySpace(g):
		blocked.Cause = CauseNoSpace
	}
	if count := len(l.plan.Blocked); count == 0 || l.plan.Blocked[count-1] != blocked {
		l.plan.Blocked = append(l.plan.Blocked, blocked)
	}
}

// isBlockedBySpace reports whether a host that could get a replica of g lacks only the space.
func (l *layout) isBlockedBySpace(g *group) bool {
	if g.Target != nil {
		return slices.ContainsFunc(g.Target, func(id wire.HostID) bool {
			h := l.getHost(id)
			return !slices.Contains(g.voters, h) && !h.hasSpaceFor(g)
		})
	}
	return slices.ContainsFunc(l.hosts, func(h *host) bool {
		return (h.IsDestination() || h.Availability == Full) && !g.hasMember(h)
	})
}

// getRemovalPriority orders the voters of a group that has too many.
func (g *group) getRemovalPriority(h *host) int {
	switch {
	case h.Availability == Dead:
		return 4
	case !g.isWorkingOn(h):
		return 3
	case h.Availability == Full:
		return 2
	case h.IsLeaving:
		return 1
	}
	return 0
}

// compareSurplus orders two voters by how much better the spread over zones, the voter sets and the loads get if that
// one leaves.
func (g *group) compareSurplus(x, y *host) int {
	return cmp.Or(g.countVotersInZone(x.zone, nil)-g.countVotersInZone(y.zone, nil),
		compareBooleans(slices.Contains(g.voterSet, y), slices.Contains(g.voterSet, x)), x.load-y.load)
}

func compareBooleans(x, y bool) int {
	switch {
	case x == y:
		return 0
	case x:
		return 1
	}
	return -1
}

func (l *layout) removeExcessVoters(g *group) {
	if !g.hasMajority && g.VoterCount > 0 && len(g.voters) > g.VoterCount {
		l.blockGroup(g, ReasonVoterCount)
	}
	for g.hasMajority && g.VoterCount > 0 && len(g.voters) > g.VoterCount {
		l.addMove(g, slices.MaxFunc(g.voters, func(x, y *host) int {
			return cmp.Or(g.getRemovalPriority(x)-g.getRemovalPriority(y), g.compareSurplus(x, y))
		}), nil, ReasonVoterCount)
	}
}

// approachTarget removes no voter without a replacement until all of the target's hosts have been added.
func (l *layout) approachTarget(g *group) {
	if g.Target == nil {
		return
	}
	excess := slices.DeleteFunc(slices.Clone(g.voters), func(h *host) bool { return slices.Contains(g.Target, h.ID) })
	slices.SortStableFunc(excess, func(x, y *host) int { return g.getRemovalPriority(y) - g.getRemovalPriority(x) })
	isComplete := g.hasMajority
	for _, id := range g.Target {
		switch h := l.getHost(id); {
		case slices.Contains(g.voters, h):
			isComplete = isComplete && g.isWorkingOn(h)
		case !g.hasMajority || h.Availability != Live || h.IsLeaving || !h.hasSpaceFor(g):
			isComplete = false
		case len(excess) > 0:
			l.addMove(g, excess[0], h, ReasonTarget)
			excess = excess[1:]
		default:
			l.addMove(g, nil, h, ReasonTarget)
		}
	}
	if !isComplete {
		l.blockGroup(g, ReasonTarget)
		return
	}
	for _, h := range excess {
		l.addMove(g, h, nil, ReasonTarget)
	}
}

func (l *layout) needsRepair(h *host) bool {
	return h.Availability == Dead || h.Availability == Full || h.Availability == Crashing && !l.plan.IsMassFailure
}

// replaceVoters moves g off the failed hosts, and then off the leaving ones.
func (l *layout) replaceVoters(g *group) {
	replaceAll := func(reason Reason, isReplaced func(*host) bool) {
		for i := slices.IndexFunc(g.voters, isReplaced); i >= 0 && l.addVoter(g, g.voters[i], reason); {
			i = slices.IndexFunc(g.voters, isReplaced)
		}
	}
	replaceAll(ReasonRepair, func(h *host) bool { return l.needsRepair(h) && g.VoterCount > 0 })
	replaceAll(ReasonDecommission, func(h *host) bool { return h.IsLeaving })
	for _, id := range g.NonVoters {
		if h := l.getHost(id); h.IsLeaving && g.hasMajority {
			l.addMove(g, h, nil, ReasonDecommission)
			l.changeLoad(h, -1)
		} else if h.IsLeaving {
			l.blockGroup(g, ReasonDecommission)
		}
	}
}

func (l *layout) addMissingVoters(g *group) {
	for isPossible := true; isPossible && len(g.voters) < g.VoterCount; {
		isPossible = l.addVoter(g, nil, ReasonVoterCount)
	}
}

// addVoter plans a voter instead of replaced, which may be nil. It reports false if g is blocked.
func (l *layout) addVoter(g *group, replaced *host, reason Reason) bool {
	g.avoidsSpares = len(g.Voters) == 0
	destination := l.chooseDestination(g, replaced)
	if g.avoidsSpares = false; destination == nil && len(g.Voters) == 0 {
		destination = l.chooseDestination(g, replaced)
	}
	if destination == nil && len(g.Voters) == 0 {
		g.ignoresSpace = true
		destination = l.chooseDestination(g, replaced)
		g.ignoresSpace = false
	}
	if destination == nil || !g.hasMajority {
		l.blockGroup(g, reason)
		return false
	}
	l.addMove(g, replaced, destination, reason)
	return true
}

// spreadOverZones moves voters until no zone with a destination has two voters fewer than another.
func (l *layout) spreadOverZones(g *group) {
	g.isMovable = g.VoterCount > 0 && !l.plan.IsMassFailure && g.hasSettledVoters()
	for g.isMovable && len(g.voters) > 1 {
		source := slices.MaxFunc(g.voters, g.compareSurplus)
		o := opening{group: g, replaced: source, maxZoneCount: g.countVotersInZone(source.zone, source) - 1}
		if o.maxZoneCount < 0 || l.findLeastLoaded(o) == nil {
			return
		}
		l.addMove(g, source, l.chooseDestination(g, source), ReasonZones)
	}
}
