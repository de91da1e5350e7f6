package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// mayLackSession reports whether call is a remote one that ended after a RestoreGroup, and began before the group's
// remote client had committed again. The client registers again when its window grows, so its session may be newer
// than the backup.
func (c *checker) mayLackSession(call *record.Event) bool {
	return isRemoteCall(call) && slices.ContainsFunc(c.byKind[record.Fork], func(fork *record.Event) bool {
		return fork.Text == record.ForkByGroupRestore && fork.Group == call.Group && fork.Time < call.Time &&
			!slices.ContainsFunc(c.byKind[record.End], func(other *record.Event) bool {
				return other.Operation == record.RemotePropose && other.Outcome == record.Committed &&
					other.Group == call.Group && other.Start > fork.Time && other.Time < call.Start
			})
	})
}

// checkErrors verifies that each call's error agrees with its outcome and its arguments.
func (c *checker) checkErrors() {
	for _, call := range c.byKind[record.End] {
		hasClass := func(class record.ErrorClass) bool { return call.Class&class != 0 }
		if call.IsExpired && !hasClass(record.ClassNotLeader) {
			rule := "P1 error"
			if call.Fence != 0 {
				rule = "P3 ended term"
			}
			c.addViolation(rule, "a call made after its context was done is not NotLeader", call)
		}
		isRefused := hasClass(record.ClassSequenceReused) || hasClass(record.ClassClientEvicted) && !c.mayLackSession(call)
		if isRefused && !call.IsSessionInvalid {
			c.addViolation("session", "a registered client, or its repeated data, was refused", call)
		}
		if call.Entry == 0 {
			continue
		}
		// A call that was sent to one leader is never NotLeader, even if that leader's successor refuses it.
		isSecondAttempt := call.Outcome == record.Unknown && call.Fence == 0 && call.HasNewTerm
		if hasClass(record.ClassOverloaded) && !isSecondAttempt &&
			(call.Outcome != record.NotLeader || !hasClass(record.ClassRetryable)) {
			c.addViolation("overload", "a proposal refused with ErrOverloaded is not a retryable NotLeader", call)
		}
		isOversize := call.Bytes > cmp.Or(call.MaxEntryBytes, record.MaxEntryBytes)
		isConsistent := call.Text != "" || call.Outcome == record.Committed
		if isRemoteCall(call) {
			isConsistent = hasClass(record.ClassNotLeader) == (call.Outcome == record.NotLeader) &&
				hasClass(record.ClassUnknown) == (call.Outcome == record.Unknown)
		} else if call.Operation != record.TermProposeBatch { // a batch has one error for all its results
			isConsistent = hasClass(record.ClassNotLeader) == (call.Outcome == record.NotLeader) &&
				hasClass(record.ClassUnknown) == (call.Outcome == record.Unknown) &&
				hasClass(record.ClassApplyTimeout|record.ClassValueUnavailable) ==
					(call.Outcome == record.Committed && call.Text != "") &&
				(!hasClass(record.ClassRetryable) || call.Outcome == record.NotLeader) &&
				(!hasClass(record.ClassTooLarge) || isOversize)
		}
		if !isConsistent || isOversize && call.Outcome != record.NotLeader {
			c.addViolation("P1 error", "the error, the outcome and the size disagree", call)
		}
	}
}

// checkOutcomes verifies each proposal's outcome against the log.
func (g *group) checkOutcomes() {
	lastIndex := uint64(0)
	if len(g.log) > 0 {
		lastIndex = g.log[len(g.log)-1].Index
	}
	var lastSettledTime time.Duration
	for _, settled := range g.byKind[record.Settled] {
		if g.majorityLoss == nil || settled.Time < g.majorityLoss.Time {
			lastSettledTime = settled.Start
		}
	}
	for _, call := range g.events {
		if call.Kind != record.End || call.Outcome != record.Committed {
			continue
		}
		if call.Bytes > record.MaxEntryBytes {
			g.Counts["committed entries above 1 MiB"]++
		}
		switch applied := g.byEntry[call.Entry]; {
		case applied == nil && call.Index > lastIndex && call.Time > lastSettledTime:
			g.Counts["committed entries not yet applied at the end of a run"]++
		case applied == nil:
			g.addViolation("P2 durability", "a committed entry is not in the log", call)
		case applied.Index != call.Index || applied.Term != call.Term:
			g.addViolation("P1 position", "the result names another position than the log", call, applied)
		case call.Text == "" && (call.Value != applied.Count || call.Count < applied.Count && !isRemoteCall(call)):
			g.addViolation("P1 value", "the call succeeded without the local result of Apply", call, applied)
		}
	}
	for entry, applied := range g.byEntry {
		if p := g.proposals[entry]; p == nil {
			g.addViolation("P2 validity", "no client proposed this entry to this group", applied)
		} else if p.possibleAppends == 0 {
			g.addViolation("P1 not leader", "every call for this entry was NotLeader", p.latest, applied)
		} else if p.first.IsSessionInvalid {
			g.addViolation("eviction", "an entry of an evicted client or a reused sequence was applied", p.first, applied)
		}
	}
}
