// Package placement decides where the replicas of groups belong. MakePlan is a pure function from a view of the cluster
// to moves. The catalog's leader executes them. See journal/placement.md.
package placement

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Availability is what the catalog's leader has last found out about a host.
type Availability string

// The availabilities of a host.
const (
	Live    Availability = ""
	Stalled Availability = "stalled" // it answers, but no replica that was added to it has caught up
	Silent  Availability = "silent"  // it does not answer, or its disk fails; it may be restarting
	Dead    Availability = "dead"    // its replicas are replaced
	// The replicas of these are replaced too. A crashing host is part of no majority, so a group whose own data crashes
	// its hosts does not move on to others.
	Full     Availability = "full"
	Crashing Availability = "crashing"
)

// String implements fmt.Stringer.
func (a Availability) String() string { return cmp.Or(string(a), "live") }

// IsReachable reports whether the host's voters count towards a majority.
func (a Availability) IsReachable() bool { return a == Live || a == Stalled || a == Full }

// Host is one host of a View.
type Host struct {
	ID wire.HostID
	// Zone is empty for a host that is a failure domain of its own.
	Zone         string
	Availability Availability
	// AcceptsReplicas says that the planner may choose the host, while that is Live and not leaving.
	AcceptsReplicas bool
	// IsSpare says that the host's first voter must be one that a group needs, not one that evens out the loads.
	IsSpare bool
	// IsImpaired says that the host freezes or keeps restarting. It gets only replicas that a group needs.
	IsImpaired bool
	// IsLeaving says that the host must lose all its replicas, also those of groups without a VoterCount.
	IsLeaving bool
	// SpareBytes, which may be negative, is the disk space that added replicas may take, if HasSpaceLimit is set.
	HasSpaceLimit bool
	SpareBytes    int64
	// IsDiskFull explains a silence, which then says nothing about the other hosts.
	IsDiskFull bool
}

// IsDestination reports whether the planner may add a replica to the host.
func (h *Host) IsDestination() bool {
	return h.AcceptsReplicas && h.Availability == Live && !h.IsLeaving
}

// Group is one group of a View. One without Voters has yet to be created.
type Group struct {
	ID                wire.GroupID
	Voters, NonVoters []wire.HostID
	Learners          []wire.Learner
	// VoterCount, if positive, lets the planner choose the voters. Target, if set, names them. With neither, the group
	// moves only off leaving hosts.
	VoterCount int
	Target     []wire.HostID
	// Excluded lists hosts that the planner must not choose as destinations.
	Excluded []wire.HostID
	// KeptLearners lists the hosts of those Learners that the planner removes only if they are leaving.
	KeptLearners []wire.HostID
	// FinalVoters, if set, is where the unfinished optional moves of the previous plan lead. Small clusters ignore it.
	FinalVoters []wire.HostID
	// IsForming says that Voters have been chosen, but have not created the group, so that it cannot move yet.
	IsForming bool
	// Halted lists the hosts whose replica has halted or is stopped.
	Halted []wire.HostID
	// ReplicaBytes estimates the disk space of one replica.
	ReplicaBytes int64
}

// View is the input of MakePlan. Its slices ascend by id.
type View struct {
	Hosts  []Host
	Groups []Group
}

// Reason says why a move is made.
type Reason string

// The reasons for a move.
const (
	ReasonCancel       Reason = "cancel" // a learner cannot catch up
	ReasonRepair       Reason = "repair"
	ReasonDecommission Reason = "decommission"
	ReasonTarget       Reason = "requested"
	ReasonVoterCount   Reason = "voter count"
	ReasonZones        Reason = "zones"
	ReasonBalance      Reason = "balance"
	ReasonRegroup      Reason = "regroup" // a host is in too many voter sets
)

// Move is one membership change. If both hosts are set, Remove leaves in the change that makes Add a voter.
type Move struct {
	Group  wire.GroupID `json:"group"`
	Add    wire.HostID  `json:"add,omitempty"`
	Remove wire.HostID  `json:"remove,omitempty"`
	Reason Reason       `json:"reason"`
}

// Cause says why a group does not get a move that it needs.
type Cause string

// The causes of a blocked group.
const (
	CauseNoMajority    Cause = "no majority of its voters answers; start them, or recover or destroy the group"
	CauseNoDestination Cause = "no other host can take a replica; start one that has Config.OnUnknownGroup, " +
		"or give the group fewer voters"
	CauseNoSpace  Cause = "no other host has the disk space for a replica; add a host, or free space"
	CauseExcluded Cause = "every other host that could take a replica was removed by hand; add a host, " +
		"or run `termraft groups manage` or `groups pin --voters` (Host.SetGroupPlacement)"
	CauseKeptLearner Cause = "the learner that was added by hand as the replacement does not catch up; " +
		"start its host, or remove it with `termraft members remove` (Group.RemoveMember)"
)

// BlockedGroup is a group that the moves of a Plan leave with a need.
type BlockedGroup struct {
	Group wire.GroupID
	Need  Reason
	Cause Cause
}

// Plan is the result of MakePlan.
type Plan struct {
	// Moves lists the urgent moves first. Those of one group must be made in order.
	Moves   []Move
	Blocked []BlockedGroup
	// ReplicaCounts holds the number of replicas of each host of the view after all moves, in the view's order.
	ReplicaCounts []int
	// IsMassFailure says that so many hosts are silent that none of them may be taken for dead without an operator.
	IsMassFailure bool
	// compactHosts holds, for each host that stays and has at most scatteredPeerCount peers, the hosts of its voter sets.
	// It is empty in a small cluster.
	compactHosts map[wire.HostID][]wire.HostID
	assigner     assigner
}
