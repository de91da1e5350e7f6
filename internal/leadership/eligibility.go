package leadership

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Level ranks a replica as a leader. It orders campaigns and handovers, and never affects a vote.
type Level uint8

// The levels, from the best to the worst.
const (
	// LevelEligible campaigns in its turn.
	LevelEligible Level = iota
	// LevelDeferred campaigns late, is given no leadership for balance, and hands over to an eligible replica.
	LevelDeferred
	// LevelLastResort campaigns late, hands over to any better replica, and is given no leadership. It still wins an
	// election that nobody else can, because the newest log must.
	LevelLastResort
)

// Eligibility is a replica's right to lead.
type Eligibility struct {
	Level Level
	// Reason is empty for LevelEligible.
	Reason string
	// BarredUntil is the end of a time in which the replica begins no campaign, except for a transfer. It is
	// math.MaxInt64 while only a change of the facts ends that time.
	BarredUntil time.Duration
}

// ReplicaFaults is what the loop has found out about a running replica.
type ReplicaFaults struct {
	// HasApplyFault says that the state machine has halted, is stuck or cannot be restored.
	HasApplyFault bool
	// HasJobFault says that a leader job is stuck or keeps failing.
	HasJobFault bool
	// HasCatchUpFault says that the replica keeps failing to read or to create what a follower needs to catch up.
	HasCatchUpFault bool
}

// Facts is the input of Evaluate. The zero value is a healthy voter on a healthy host.
type Facts struct {
	ReplicaFaults
	// BacklogTimeouts is for how many election timeouts the replica has run, if its state machine has yet to restore its
	// snapshot or to replay its log, and zero otherwise.
	BacklogTimeouts float64
	HostPriority    wire.Priority
	// HasDiskFault says that the host cannot store a vote.
	HasDiskFault bool
	// IsNonVoter says that the replica is no voter of the membership that the group has, or is changing to.
	IsNonVoter bool
	// IsRecoveryUnconfirmed says that a recovery has promoted the replica, and its group may still run elsewhere.
	IsRecoveryUnconfirmed bool
	// FailedUntil is the end of the pause after a leadership that could not read its log, or deliver its entries.
	FailedUntil time.Duration
}

// startupTimeouts is the time, in election timeouts, for which a backlog does not count. Every replica starts with one,
// so a whole cluster that restarts would otherwise campaign late.
const startupTimeouts = 0.25

// Evaluate is the one decision about whether a replica may lead. A leader learns a follower's level only as far as it
// follows from facts.ReplicaFaults; see raft.Replica.isReportedIneligible. A rule about a whole host belongs in its
// priority, which every frame carries.
func Evaluate(facts *Facts) Eligibility {
	eligibility := Eligibility{Level: LevelLastResort, BarredUntil: facts.FailedUntil}
	if facts.HasDiskFault || facts.IsRecoveryUnconfirmed {
		eligibility.BarredUntil = math.MaxInt64
	}
	switch {
	case facts.HostPriority == wire.PriorityIneligible:
		eligibility.Reason = "its host is draining, or has no working disk"
	case facts.IsNonVoter:
		eligibility.Reason = "it is no voter"
	case facts.HasApplyFault:
		eligibility.Reason = "its state machine or its log has a fault"
	case facts.BacklogTimeouts >= startupTimeouts:
		eligibility.Reason = "its state machine is still being restored, or replays its log"
	case facts.HasJobFault:
		eligibility.Level = LevelDeferred
		eligibility.Reason = "a leader job is stuck or keeps failing"
	case facts.HasCatchUpFault:
		eligibility.Level = LevelDeferred
		eligibility.Reason = "it cannot supply the entries or the snapshot that a follower needs"
	default:
		eligibility.Level = LevelEligible
	}
	return eligibility
}

// DecodeLevel returns the level of a follower's own replica from its heartbeat response. The priority of its host comes
// with every frame instead.
func DecodeLevel(response *wire.HeartbeatResponse) Level {
	switch {
	case !response.LeadershipIneligible:
		return LevelEligible
	case response.CanApply:
		return LevelDeferred
	}
	return LevelLastResort
}
