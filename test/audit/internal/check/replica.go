package check

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// listEvents returns the group's events of kind.
func (g *group) listEvents(kind record.Kind) []*record.Event {
	return slices.DeleteFunc(slices.Clone(g.events), func(event *record.Event) bool { return event.Kind != kind })
}

// checkChangeStreams verifies that ReadEntries yields exactly the log, and only what its replica has applied.
func (g *group) checkChangeStreams() {
	for _, event := range g.listEvents(record.Streamed) {
		if !g.hasState(event) {
			g.addViolation("change stream", "the entries are not those of the log", event, g.getApplied(event.Count))
		}
		// A Restore can return the state to before entries that the replica had applied.
		if event.Count > event.Value && !slices.ContainsFunc(g.events, func(earlier *record.Event) bool {
			return earlier.Kind != record.Streamed && getReplicaKey(earlier) == getReplicaKey(event) &&
				earlier.Time < event.Time && earlier.Count >= event.Count
		}) {
			g.addViolation("change stream", "the replica has not applied the entry", event)
		}
	}
}

// checkDivergence verifies that only a replica whose state was corrupted reports ErrDiverged.
func (g *group) checkDivergence() {
	isCorrupted := map[uint64]bool{} // by host
	for _, event := range g.events {
		if event.Kind == record.Corrupted {
			isCorrupted[event.Host] = true
		}
		if event.IsDiverged && !isCorrupted[event.Host] {
			g.addViolation("divergence", "a correct replica has halted with ErrDiverged", event)
		}
	}
}

// checkRequiredVersions verifies that no entry or snapshot after a requirement reaches an older state machine.
func (g *group) checkRequiredVersions() {
	requirements := g.listEvents(record.VersionRequired)
	for _, process := range g.byKind[record.Downgraded] {
		for _, event := range g.events {
			isStateChange := event.Kind == record.Apply || event.Kind == record.Restore
			if len(requirements) > 0 && event.Boot == process.Boot && isStateChange && event.Count > requirements[0].Count {
				g.addViolation("required version", "an older host got a later entry or snapshot", requirements[0], event)
			}
		}
	}
}

// checkUnsyncedEntries verifies that a database gets no entry that was proposed while its own host could not sync.
func (g *group) checkUnsyncedEntries() {
	for _, window := range g.listEvents(record.Unsynced) {
		for _, event := range g.events {
			if event.Kind != record.Apply || event.Host != window.Host || event.Time > window.Time {
				continue
			}
			if p := g.proposals[event.Entry]; p != nil && p.first.Time > window.Start {
				g.addViolation("database", "the database is ahead of the synced log", window, event)
			}
		}
	}
}

// checkNonVoters verifies that a non-voter wins no election. Its job of a term from before its demotion may start late.
func (g *group) checkNonVoters() {
	for _, window := range g.listEvents(record.NonVoter) {
		for _, job := range g.listEvents(record.JobStart) {
			if job.Host == window.Host && job.Term > window.Term && job.Time < window.Time {
				g.addViolation("non-voter", "a non-voter leads", window, job)
			}
		}
	}
}

// checkVoterCounts verifies that no move leaves a managed group with fewer voters than its placement has. Only a
// leader's status counts, because a follower that has a part of a restored backup lists one voter.
func (g *group) checkVoterCounts() {
	for _, managed := range g.byKind[record.Managed] {
		for _, event := range g.listEvents(record.Watched) {
			if event.Group == managed.Group && event.Value == event.Host && event.VoterCount < record.ManagedVoterCount {
				g.addViolation("placement", "the group has too few voters", event)
			}
		}
	}
}
