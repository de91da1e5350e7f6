package check

import (
	"sort"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// proposal summarizes the calls for one entry.
type proposal struct {
	first, latest *record.Event
	// possibleAppends counts the calls that did not return NotLeader.
	possibleAppends int
}

// group holds the events of one group between two forks, and the log that follows from them.
type group struct {
	*checker
	events    []*record.Event
	proposals map[uint64]*proposal
	// log holds the first Apply event of each Count, from 1, and byEntry holds the same events.
	log     []*record.Event
	byEntry map[uint64]*record.Event
	// majorityLoss is the MajorityLost event, or nil.
	majorityLoss *record.Event
	// fork is the Fork event that began this log with inheritedCount entries, or nil.
	fork           *record.Event
	inheritedCount uint64
}

// buildGroup derives the log from events. earlier holds the group's logs before each fork so far.
func (c *checker) buildGroup(events []*record.Event, earlier []*group) *group {
	g := &group{checker: c, events: events, proposals: map[uint64]*proposal{}, byEntry: map[uint64]*record.Event{}}
	if len(earlier) > 0 {
		g.inheritLog(earlier)
	}
	counts := map[replicaKey]uint64{}
	for _, event := range events {
		switch p := g.proposals[event.Entry]; {
		case event.Kind == record.MajorityLost:
			g.majorityLoss = event
		case event.Kind == record.Restore || event.Kind == record.Load:
			counts[getReplicaKey(event)] = event.Count
		case event.Kind == record.Apply:
			if event.Count != counts[getReplicaKey(event)]+1 {
				g.addViolation("record", "the record lacks an earlier Apply of this process", event)
			}
			counts[getReplicaKey(event)] = event.Count
			g.addApplied(event)
		case event.Entry == 0:
		case event.Kind == record.Begin && p == nil:
			g.proposals[event.Entry] = &proposal{first: event, latest: event, possibleAppends: 1}
		case event.Kind == record.Begin:
			p.possibleAppends++
		case event.Kind == record.End && p != nil:
			p.latest = event
			if event.Outcome == record.NotLeader {
				p.possibleAppends--
			}
		}
	}
	g.Counts["log entries"] += len(g.log) - int(g.inheritedCount)
	return g
}

// getApplied returns the entry that leads to the state with count, or nil.
func (g *group) getApplied(count uint64) *record.Event {
	if count == 0 || count > uint64(len(g.log)) {
		return nil
	}
	return g.log[count-1]
}

func (g *group) addApplied(event *record.Event) {
	if event.Count != uint64(len(g.log))+1 {
		first := g.getApplied(event.Count)
		if first == nil || first.Entry != event.Entry || first.Index != event.Index || first.Term != event.Term {
			g.addViolation("P2 order", "two replicas applied different entries at one position", first, event)
		}
		return
	}
	if last := g.getApplied(event.Count - 1); last != nil && (event.Index <= last.Index || event.Term < last.Term) {
		g.addViolation("P2 order", "the index or the term regresses", last, event)
	}
	if first := g.byEntry[event.Entry]; first != nil {
		g.addViolation("at most once", "an entry is in the log twice", first, event)
	}
	g.log, g.byEntry[event.Entry] = append(g.log, event), event
}

// hasState reports whether the state of event is that after a prefix of the log.
func (g *group) hasState(event *record.Event) bool {
	applied := g.getApplied(event.Count)
	return event.Count == 0 || applied != nil && applied.Digest == event.Digest
}

// checkStates verifies every state that anyone observed, except that of a database which has not served anything yet.
func (g *group) checkStates() {
	for _, event := range g.events {
		isServed := event.Kind == record.JobStart || event.Kind == record.End && event.Entry != 0 && event.Text == "" ||
			isSuccessfulRead(event)
		if event.Kind == record.Notified && !g.hasState(event) {
			g.addViolation("events", "the event's state is not that of a prefix of the log", event, g.getApplied(event.Count))
		} else if event.Kind != record.Streamed && (isServed || !event.IsUnverified) && !g.hasState(event) {
			g.addViolation("P2 state", "this state is not that of a prefix of the log", event, g.getApplied(event.Count))
		}
	}
}

// checkRealTimeOrder verifies linearizability. The log fixes the order of all writes, and a state names its position in
// it, so no search is needed: a call must take effect after every entry known to be committed before it began.
func (g *group) checkRealTimeOrder() {
	// proofs holds the events that raise the highest Count known to be committed.
	type proof struct {
		event *record.Event
		count uint64
	}
	proofs := []proof{{g.fork, g.inheritedCount}}
	for _, event := range g.events {
		applied := g.byEntry[event.Entry]
		isProof := applied != nil && (event.Kind == record.Apply || event.Outcome == record.Committed)
		if isProof && applied.Count > proofs[len(proofs)-1].count {
			proofs = append(proofs, proof{event, applied.Count})
		}
		if isSynced := event.Kind == record.Notified && event.Start != 0; isSynced || isSuccessfulRead(event) {
			rule, countName := "P6 stale read", "successful reads"
			if isSynced {
				rule, countName = "events", "states of watches"
			}
			g.Counts[countName]++
			index := sort.Search(len(proofs)-1, func(i int) bool { return proofs[i+1].event.Time >= event.Start })
			if latest := proofs[index]; event.Count < latest.count {
				g.addViolation(rule, "the read lacks an entry committed earlier", event, latest.event)
			}
		}
		if latest := proofs[len(proofs)-1]; event.Kind == record.Begin && applied != nil &&
			g.proposals[event.Entry].first == event && applied.Count <= latest.count {
			g.addViolation("P6 write order", "the entry precedes one committed before its call", event, latest.event)
		}
	}
}
