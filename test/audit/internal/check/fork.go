package check

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// splitAtForks divides the events of one group among its logs. Each list after the first begins with its Fork.
func splitAtForks(events []*record.Event) [][]*record.Event {
	staleHosts := slices.DeleteFunc(slices.Clone(events), func(event *record.Event) bool {
		return event.Kind != record.StaleHost
	})
	var restore *groupRestore
	lists := [][]*record.Event{nil}
	for _, event := range events {
		if event.Kind == record.Fork {
			lists = append(lists, nil)
			restore = newGroupRestore(event, events)
		}
		index := len(lists) - 1
		if restore.isOfDestroyedGroup(event) || slices.ContainsFunc(staleHosts, func(stale *record.Event) bool {
			return event.Host == stale.Host && event.Time >= stale.Start && event.Time <= stale.Time
		}) {
			index = max(0, index-1)
		}
		lists[index] = append(lists[index], event)
	}
	return lists
}

// groupRestore assigns the events after a RestoreGroup to the destroyed or the restored log.
type groupRestore struct {
	fork         *record.Event
	highestTerms map[replicaKey]uint64
	// backupCount is the Count of the state in the backup.
	backupCount uint64
}

// newGroupRestore returns nil for any other kind of fork.
func newGroupRestore(fork *record.Event, events []*record.Event) *groupRestore {
	if fork.Text != record.ForkByGroupRestore {
		return nil
	}
	r := &groupRestore{fork: fork, highestTerms: map[replicaKey]uint64{}}
	for _, event := range events {
		r.highestTerms[getReplicaKey(event)] = max(r.highestTerms[getReplicaKey(event)], event.Term)
		if event.Kind == record.Apply && event.Index <= fork.CommitIndex {
			r.backupCount = max(r.backupCount, event.Count)
		}
	}
	return r
}

// isOfDestroyedGroup reports whether event follows a RestoreGroup, but comes from a replica or a remote reply that has
// no term above UsedTerm. If the restored group had such terms, its calls would violate the destroyed group's rules.
func (r *groupRestore) isOfDestroyedGroup(event *record.Event) bool {
	switch {
	case r == nil:
		return false
	case event.Operation == record.RemotePropose:
		return event.Outcome == record.Committed && event.Term <= r.fork.Value
	case event.Operation == record.RemoteRead:
		// The restored group has the backup's state, with its old term, until its first entry.
		return isSuccessful(event) && event.Term <= r.fork.Value && event.Count != r.backupCount
	case event.Kind == record.Notified && event.Replica == 0:
		return event.Term <= r.fork.Value && event.Count != r.backupCount
	}
	return event.Replica != 0 && r.highestTerms[getReplicaKey(event)] <= r.fork.Value
}

// inheritLog begins the log with the entries that the fork says it keeps, and verifies that it keeps enough. A replica
// that lacks one of them then violates the rules of any log.
func (g *group) inheritLog(earlier []*group) {
	g.fork, g.proposals = g.events[0], earlier[0].proposals
	if g.fork.Text == record.ForkByAcceptance {
		return
	}
	base := earlier[0]
	for _, other := range earlier[1:] {
		if other.fork.Time < g.fork.Start {
			base = other
		}
	}
	for _, applied := range base.log {
		if applied.Index <= g.fork.CommitIndex || applied.Index <= g.fork.Index && applied.Term == g.fork.Term {
			g.inheritedCount = applied.Count
		}
	}
	for _, applied := range base.log[:g.inheritedCount] {
		g.addApplied(applied)
	}
	for _, event := range base.events {
		isProof := event.Kind == record.Apply || event.Outcome == record.Committed
		if isProof && event.Time < g.fork.Start && g.byEntry[event.Entry] == nil {
			g.addViolation("fork durability", "the new log lacks an entry that was committed before Start", g.fork, event)
			return
		}
	}
}

// checkTermsAfterFork verifies that a fork leaves every earlier term, and so every fencing token,
// below those of the new log's jobs and new entries. That includes the terms of logs that the fork does not continue.
func (g *group) checkTermsAfterFork(earlier []*group) {
	if g.fork == nil {
		return
	}
	highest := &record.Event{}
	for _, other := range earlier {
		for _, event := range other.events {
			if event.Term > highest.Term && event.Kind != record.Watched {
				highest = event
			}
		}
	}
	for _, event := range g.events {
		p := g.proposals[event.Entry]
		isNewEntry := event.Kind == record.Apply && p != nil && p.first.Time > g.fork.Time
		if event.Kind != record.JobStart && !isNewEntry {
			continue
		}
		g.Counts["terms compared with those before a fork"]++
		if event.Term <= g.fork.Value {
			g.addViolation("used term", "the term is not above UsedTerm", g.fork, event)
			return
		}
		if event.Term <= highest.Term {
			g.addViolation("fork term", "the term is not above every term before the fork", highest, g.fork, event)
			return
		}
	}
}
