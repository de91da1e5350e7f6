package termraft

import "github.com/lorimer-scheduling/termraft/internal/request"

// Outcome is what is certain about a proposal when its call returns.
type Outcome uint8

// The outcomes.
const (
	// Unknown means that the proposal may have committed, or may still commit.
	Unknown = Outcome(request.Unknown)
	// NotLeader means that the proposal was never appended to any log, so that it is safe to propose again.
	NotLeader = Outcome(request.NotLeader)
	// Committed means that the proposal is on the disks of a majority, at [Result].Index.
	Committed = Outcome(request.Committed)
)

// String returns "unknown", "not leader" or "committed".
func (o Outcome) String() string {
	switch o {
	case NotLeader:
		return "not leader"
	case Committed:
		return "committed"
	}
	return "unknown"
}

// Result is the result of a proposal. If the call's error is nil, the entry is committed and applied on this host.
type Result struct {
	Outcome Outcome
	// Index and Term locate the entry if the outcome is Committed.
	Index, Term uint64
	// Value is what [StateMachine].Apply returned on this host.
	Value any
	// Leader is the leader that this replica knows of, or zero.
	Leader HostID
}
