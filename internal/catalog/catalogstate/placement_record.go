package catalogstate

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HostPlacement is the part of a host's record that decides whether the host keeps and gets replicas. Only the
// catalog's leader acts on it, so a change leaves the record's Version alone.
type HostPlacement struct {
	Availability placement.Availability `json:"availability,omitempty"`
	// IsLeaving says that the host is decommissioned once its replicas have moved.
	IsLeaving bool `json:"leaving,omitempty"`
	// IsCordoned says that an operator has removed the host's last replica, and may be about to switch it off.
	IsCordoned bool `json:"cordoned,omitempty"`
	// These are the versions of the state at the last change of Availability, and of IsLeaving.
	AvailabilityVersion uint64 `json:"availability_version,omitempty"`
	LeavingVersion      uint64 `json:"leaving_version,omitempty"`
	// Condition, which may be nil, is the host's last report, and ConditionVersion the version of the state at that.
	Condition        *placement.Condition `json:"condition,omitempty"`
	ConditionVersion uint64               `json:"condition_version,omitempty"`
	// IsStarting says that the host has registered, and has yet to make its first report. It makes that once it has
	// enrolled its own groups, so until then it may have more replicas than the catalog knows of.
	IsStarting bool `json:"starting,omitempty"`
	// IsCrashConfirmed says that an operator has confirmed the repair while Condition said that the host is crashing.
	IsCrashConfirmed bool `json:"crash_confirmed,omitempty"`
}

var unknownCondition placement.Condition

func (p *HostPlacement) getCondition() *placement.Condition {
	return cmp.Or(p.Condition, &unknownCondition)
}

// GroupPlacement is the part of a group's record that decides where its replicas are.
type GroupPlacement struct {
	// VoterCount and Target are as in placement.Group. Target is cleared once the group has those voters.
	VoterCount int           `json:"voter_count,omitempty"`
	Target     []wire.HostID `json:"target,omitempty"`
	// PlacementVersion is the version of the state at the last request or manual change that set them.
	PlacementVersion uint64 `json:"placement_version,omitempty"`
	// IsPinnedByChange says that this was a manual change.
	IsPinnedByChange bool `json:"pinned_by_change,omitempty"`
	// Move is the move in progress. A group's leader may have been asked for it, so it is never withdrawn: it ends with
	// a later membership. Only a removal is replaced by another move before it has begun.
	Move *RecordedMove `json:"move,omitempty"`
	// Departed lists the hosts that moves have removed. They delete their replicas.
	Departed []wire.HostID `json:"departed,omitempty"`
}

// RecordedMove is a move that begins only while the group's latest membership is the one at Index.
type RecordedMove struct {
	placement.Move
	Lineage uint64 `json:"lineage"`
	Index   uint64 `json:"index"`
}

// HasOutgoingVoters reports whether the membership is a joint one that removes a voter.
func (m *Members) HasOutgoingVoters() bool { return len(m.Others) > len(m.Learners)+len(m.NonVoters) }

// HasLearner reports whether host is among Learners.
func (m *Members) HasLearner(host wire.HostID) bool {
	return slices.ContainsFunc(m.Learners, func(learner wire.Learner) bool { return learner.Host == host })
}

// IsMoveWaiting reports whether the group has a move, and has not reported its first step.
func (r *GroupRecord) IsMoveWaiting() bool { return r.Move != nil && r.Move.Index == r.Index }

// NeedsHost reports whether host is a member, or may become one through the move.
func (r *GroupRecord) NeedsHost(host wire.HostID) bool {
	return r.HasHost(host) || r.Move != nil && r.Move.Add == host
}

// HasMovedOff reports whether the cluster has placed the group without host, by a committed membership.
func (r *GroupRecord) HasMovedOff(host wire.HostID) bool {
	isPlaced := r.VoterCount > 0 || slices.Contains(r.Departed, host)
	return r.State == GroupCreated && r.Index != 0 && !r.NeedsHost(host) && isPlaced
}

// AllowsMove reports whether move, which was planned as if the changes in progress had finished, is valid already.
func (r *GroupRecord) AllowsMove(move placement.Move) bool {
	if r.State != GroupCreated || r.Index == 0 || r.HasOutgoingVoters() {
		return false
	}
	isCancellation := move.Add == 0 && r.HasLearner(move.Remove)
	// The replacement of a leaving learner cannot wait for its promotion, nor a decommission for a learner that is never canceled.
	isAwaited := func(l wire.Learner) bool {
		return l.Replaces == move.Remove || l.Host == move.Add || !slices.Contains(r.listKeptLearners(), l.Host)
	}
	isNext := len(r.Learners) == 0 ||
		move.Reason == placement.ReasonDecommission && (r.HasLearner(move.Remove) || !slices.ContainsFunc(r.Learners, isAwaited))
	return isCancellation || isNext && (r.Move == nil || r.Move.Add == 0) && r.fitsMove(move)
}

// fitsMove reports whether move removes a member, if any, and adds a host that does not vote.
func (r *GroupRecord) fitsMove(move placement.Move) bool {
	return (move.Remove == 0 || r.HasHost(move.Remove)) && !slices.Contains(r.Voters, move.Add)
}

// followManualChange pins the group if Members shows a manual change that previous lacks. A move that was planned from
// previous can no longer begin, and any later one is planned from the pinned record.
func (r *GroupRecord) followManualChange(previous *Members, version uint64) {
	if r.Index == 0 { // the first report after a recovery may be of an uncommitted membership, which describes no pin
		r.PinnedAt, r.NonVoterAddedAt = previous.PinnedAt, previous.NonVoterAddedAt
	}
	isRequested := func(host wire.HostID) bool { return slices.Contains(r.Target, host) }
	if r.PinnedAt.IsNewerThan(previous.PinnedAt) ||
		r.NonVoterAddedAt.IsNewerThan(previous.NonVoterAddedAt) && slices.ContainsFunc(r.NonVoters, isRequested) {
		r.VoterCount, r.Target = 0, nil
		r.PlacementVersion, r.IsPinnedByChange = version, true
	}
}

// isManualRemoval reports whether host, which previous lists and r does not, was removed without a move.
func (r *GroupRecord) isManualRemoval(previous *GroupRecord, host wire.HostID) bool {
	return previous.Move == nil && previous.VoterCount == 0 || r.IsPinnedByChange && !slices.Contains(r.Departed, host)
}

// listExcludedHosts returns the hosts that no move may add, because manual changes have removed them, and the last one
// followed the start of a decommission that moves the group.
func (r *GroupRecord) listExcludedHosts(hosts []HostRecord) []wire.HostID {
	isLeavingSinceEarlier := func(id wire.HostID) bool {
		host := FindHost(hosts, id)
		return host.IsLeaving && host.LeavingVersion < r.PlacementVersion
	}
	if r.IsPinnedByChange && slices.ContainsFunc(r.ListHosts(), isLeavingSinceEarlier) {
		return r.RemovedHosts
	}
	return nil
}

// listKeptLearners returns the learners that manual changes have added, unless a placement has superseded those.
func (r *GroupRecord) listKeptLearners() []wire.HostID {
	if r.VoterCount > 0 || r.Target != nil {
		return nil
	}
	return r.ManualLearners
}

// followMembership updates the placement after Members has replaced previous.
func (r *GroupRecord) followMembership(previous *Members) {
	departed := slices.Clone(r.Departed)
	for _, host := range previous.ListHosts() {
		isMoved := r.Move != nil && (!r.IsPinnedByChange || host == r.Move.Add || host == r.Move.Remove)
		if isMoved || r.VoterCount > 0 {
			departed = append(departed, host)
		}
	}
	r.Departed = slices.DeleteFunc(SortHosts(departed), r.HasHost)
	if r.Move != nil && (r.Lineage != r.Move.Lineage || !r.HasOutgoingVoters() && !r.HasLearner(r.Move.Add)) {
		r.Move = nil
	}
	r.dropReachedTarget()
}

func (r *GroupRecord) dropReachedTarget() {
	if r.Move == nil && len(r.Learners) == 0 && slices.Equal(r.Voters, r.Target) {
		r.Target = nil
	}
}

// DescribeForPlanner returns the host as the planner sees it.
func (r *HostRecord) DescribeForPlanner() placement.Host {
	host := placement.Host{
		ID: r.ID, Zone: r.Zone, Availability: r.Availability, IsLeaving: r.IsLeaving || r.IsDecommissioned,
		AcceptsReplicas: r.StartsGroups && r.State == HostActive && !r.IsCordoned, IsSpare: r.IsSpare,
	}
	condition := r.getCondition()
	host.IsImpaired = condition.IsImpaired
	host.HasSpaceLimit, host.SpareBytes, host.IsDiskFull = condition.MarginBytes > 0, condition.SpareBytes, condition.IsFull
	switch {
	case r.State == HostLost || r.IsDecommissioned || r.IsCrashConfirmed || r.Availability == placement.Dead:
		host.Availability = placement.Dead
	case condition.Fault == placement.Crashing || condition.Fault == placement.Full && r.Availability.IsReachable():
		host.Availability = condition.Fault
	}
	return host
}

// BuildView returns the planner's input for the records, which ascend by id.
func BuildView(hosts []HostRecord, groups []*GroupRecord) *placement.View {
	view := &placement.View{Groups: make([]placement.Group, 0, len(groups))}
	isDestination := map[wire.HostID]bool{}
	conditions := map[wire.HostID]*placement.Condition{}
	for i := range hosts {
		if hosts[i].Condition != nil {
			conditions[hosts[i].ID] = hosts[i].Condition
		}
		view.Hosts = append(view.Hosts, hosts[i].DescribeForPlanner())
		isDestination[hosts[i].ID] = view.Hosts[i].IsDestination()
	}
	isUnfit := func(host wire.HostID) bool { return !isDestination[host] }
	for _, r := range groups {
		group := placement.Group{
			ID: r.ID, Voters: r.Voters, NonVoters: r.NonVoters, Learners: r.Learners, VoterCount: r.VoterCount,
			Target: r.Target, Excluded: r.listExcludedHosts(hosts), KeptLearners: r.listKeptLearners(),
		}
		switch {
		case r.IsMoveWaiting() && r.Move.Add != 0:
			group.Learners = []wire.Learner{{Host: r.Move.Add, Replaces: r.Move.Remove}}
		case len(r.Voters) > 0:
		case r.State == GroupPending && r.VoterCount == 0 && (r.RequestedVoters != nil || len(r.Enrollments) > 0):
			group = r.describeFormation()
		case r.State != GroupPending || r.VoterCount == 0:
			continue
		// The voters of a restore were checked against those of the destroyed group, so no others may replace them.
		case r.RequestedVoters != nil && (r.RestoringHost != 0 || !slices.ContainsFunc(r.RequestedVoters, isUnfit)):
			group = placement.Group{ID: r.ID, Voters: r.RequestedVoters, VoterCount: r.VoterCount, IsForming: true}
		}
		for _, host := range r.Voters {
			if condition := conditions[host]; condition != nil {
				group.ReplicaBytes = max(group.ReplicaBytes, condition.GetReplicaBytes(r.ID))
				if condition.IsHalted(r.ID) {
					group.Halted = append(group.Halted, host)
				}
			}
		}
		view.Groups = append(view.Groups, group)
	}
	if len(conditions) > 0 {
		chargeUnreportedReplicas(view, conditions)
	}
	return view
}

// describeFormation returns a pending group whose voters a request, or its own hosts, have named.
func (r *GroupRecord) describeFormation() placement.Group {
	group := placement.Group{ID: r.ID, Voters: r.RequestedVoters, IsForming: true}
	if group.Voters == nil {
		group.Voters = r.Enrollments[0].Voters
		group.VoterCount = r.Enrollments[0].VoterCount
	}
	return group
}

// chargeUnreportedReplicas lowers the spare space of the hosts that have gained replicas since their reports. A repair
// can finish a move well before the next report, and would otherwise be given the same space again.
func chargeUnreportedReplicas(view *placement.View, conditions map[wire.HostID]*placement.Condition) {
	type usage struct{ replicaCount, totalBytes int64 }
	usages := make(map[wire.HostID]usage, len(conditions))
	unlistedSizes := map[wire.HostID][]int64{}
	for i := range view.Groups {
		g := &view.Groups[i]
		for _, hosts := range [...][]wire.HostID{g.Voters, g.NonVoters} {
			for _, host := range hosts {
				usages[host] = usage{usages[host].replicaCount + 1, usages[host].totalBytes + g.ReplicaBytes}
			}
		}
		for _, host := range listHostsWithUnlistedReplica(g, conditions) {
			unlistedSizes[host] = append(unlistedSizes[host], g.ReplicaBytes)
		}
	}
	for i := range view.Hosts {
		h := &view.Hosts[i]
		if u := usages[h.ID]; h.HasSpaceLimit && u.replicaCount > int64(conditions[h.ID].ReplicaCount) {
			gainedCount, sizes, largeBytes := u.replicaCount-int64(conditions[h.ID].ReplicaCount), unlistedSizes[h.ID], int64(0)
			slices.Sort(sizes)
			for _, size := range sizes[max(int64(len(sizes))-gainedCount, 0):] {
				largeBytes += size
			}
			h.SpareBytes -= max(gainedCount*(u.totalBytes/u.replicaCount), largeBytes)
		}
	}
}

// listHostsWithUnlistedReplica returns the voters whose reports do not list g as large, if at least half of them do. A
// report does not name every replica that it covers, but such a voter has probably gained g since.
func listHostsWithUnlistedReplica(g *placement.Group, conditions map[wire.HostID]*placement.Condition) []wire.HostID {
	isListedBy := func(host wire.HostID) bool { return conditions[host] != nil && conditions[host].ListsSize(g.ID) }
	if !slices.ContainsFunc(g.Voters, isListedBy) {
		return nil
	}
	if hosts := slices.DeleteFunc(slices.Clone(g.Voters), isListedBy); 2*len(hosts) <= len(g.Voters) {
		return hosts
	}
	return nil
}

// NeedsVoters reports whether r is a request for a managed group to which no voters have been assigned.
func (r *GroupRecord) NeedsVoters() bool {
	return r.State == GroupPending && r.VoterCount > 0 && r.RequestedVoters == nil
}

// IsLeftToAssigner reports whether r, which the last copy of the records has lacked, gets or has got its voters from
// updateAssignments. That outdates the plan if it cannot choose them.
func (r *GroupRecord) IsLeftToAssigner() bool {
	isRequested := r.RequestID%2 == 1 // see getRecreationID
	return r.VoterCount > 0 && isRequested && r.RestoringHost == 0 && r.PlacementVersion == 0 && len(r.Others) == 0
}

// IsPlaced reports whether the placement job may change the group's members even if no host is leaving.
func (r *GroupRecord) IsPlaced() bool { return r.VoterCount > 0 || r.Target != nil || r.Move != nil }

// ListFutureVoters returns, in ascending order, the voters that the group has once its changes have finished.
func (r *GroupRecord) ListFutureVoters() []wire.HostID {
	if r.State == GroupPending {
		if r.RequestedVoters == nil && len(r.Enrollments) > 0 {
			return r.Enrollments[0].Voters
		}
		return r.RequestedVoters
	}
	voters, learners := slices.Clone(r.Voters), r.Learners
	if r.Move != nil {
		learners = append(slices.Clip(learners), wire.Learner{Host: r.Move.Add, Replaces: r.Move.Remove})
	}
	for _, learner := range learners {
		voters = slices.DeleteFunc(append(voters, learner.Host), func(host wire.HostID) bool {
			return host == learner.Replaces || host == 0
		})
	}
	return SortHosts(voters)
}

// IsSameExceptForSizes reports whether the planner sees no other difference than in disk space.
func (r *HostRecord) IsSameExceptForSizes(other *HostRecord) bool {
	host, otherHost := r.DescribeForPlanner(), other.DescribeForPlanner()
	host.SpareBytes = otherHost.SpareBytes
	return host == otherHost && slices.Equal(r.getCondition().Halted, other.getCondition().Halted)
}
