package history

import (
	"cmp"
	"slices"
)

// event is an operation whose position in the log is known.
type event struct {
	// position is 2*index for the write at index, and 2*index+1 for a read that observed it.
	position uint64
	Interval
	request uint32 // position in groupChecker.requests
	worker  uint32
}

func (e event) isRead() bool { return e.position%2 == 1 }

func (e event) getIndex() uint64 { return e.position / 2 }

// checkLinearizability checks P5 and P6. Writes carry their index and reads return one, so the only candidate for a
// linearization is the order of the log: it suffices to verify that this order never contradicts real time.
func (g *groupChecker) checkLinearizability() {
	events := make([]event, 0, len(g.requests))
	for index, entry := range g.log.iterateAll() {
		if entry.request == 0 {
			continue
		}
		request := &g.requests[entry.request-1]
		interval := Interval{request.firstStart, maxTime}
		if request.isAcknowledgedWrite() && request.index == index {
			interval = Interval{request.start, request.end}
		}
		events = append(events, event{2 * index, interval, entry.request - 1, request.worker})
	}
	writeCount := len(events)
	g.findings[RuleRealTimeOrder].Checked += int64(writeCount)

	// The whole group is one object for writes and for reads that report their replica's applied index.
	events = g.appendReads(events, func(read *requestRecord) (uint64, bool) {
		g.findings[RuleRealTimeOrder].Checked++
		if g.outages.hasLostDisk(int(read.host), read.end) {
			g.findings[RuleReadAfterDiskLoss].Checked++
		}
		return read.index, read.index != 0 || read.termOrValue == NoValue
	})
	if len(events) > writeCount {
		slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.position, b.position) })
	}
	g.checkRealTimeOrder(events)

	events = slices.DeleteFunc(events, event.isRead)
	events = g.appendKeyReads(events)
	if len(events) > writeCount || slices.ContainsFunc(g.requests, func(r requestRecord) bool { return r.writeValue != 0 }) {
		g.checkKeys(events)
	}
	g.checkSampledKey(events)
}

// appendReads appends an event for each successful read for which findIndex returns the index that it observed.
func (g *groupChecker) appendReads(events []event, findIndex func(*requestRecord) (uint64, bool)) []event {
	for i := range g.requests {
		if read := &g.requests[i]; read.read && read.status == statusCommitted {
			if index, found := findIndex(read); found {
				events = append(events, event{2*index + 1, Interval{read.start, read.end}, uint32(i), read.worker})
			}
		}
	}
	return events
}

// appendKeyReads checks the value of each read, and appends those with a valid value to writes.
func (g *groupChecker) appendKeyReads(writes []event) []event {
	return g.appendReads(writes, func(read *requestRecord) (uint64, bool) {
		value := read.termOrValue
		if value == NoValue {
			return 0, false
		}
		g.findings[RuleReadValue].Checked++
		entry := g.log.getEntry(value)
		switch {
		case value == 0:
		case entry.request != 0 && g.requests[entry.request-1].worker == read.worker:
		case entry.isPresent() && entry.requestID == 0: // a write of the setup
		case !entry.isPresent() && !g.isCovered(value):
			// An unacknowledged write in a skipped range. CompareMachines verifies that the log is that long.
			g.summary.LastAcknowledged = max(g.summary.LastAcknowledged, value)
		default:
			g.addViolation(RuleReadValue, value, "%s returned an index that holds no write of that worker but %v",
				g.describeRequest(read), *entry)
			return 0, false
		}
		return value, true
	})
}

// checkKeys checks each worker as a register. It sorts events by worker and position.
func (g *groupChecker) checkKeys(events []event) {
	slices.SortFunc(events, func(a, b event) int {
		if a.worker != b.worker {
			return cmp.Compare(a.worker, b.worker)
		}
		return cmp.Compare(a.position, b.position)
	})
	for start, end := 0, 0; start < len(events); start = end {
		for end < len(events) && events[end].worker == events[start].worker {
			end++
		}
		g.checkRealTimeOrder(events[start:end])
		g.checkModifiedVersions(events[start:end])
	}
}

// checkModifiedVersions verifies that each write of one key, of a list sorted by position, has modified the result of
// the write before it. It may name a later index only if that is in a range which no local replica applied.
func (g *groupChecker) checkModifiedVersions(events []event) {
	var previous uint64
	for _, current := range events {
		if current.isRead() {
			continue
		}
		if write := &g.requests[current.request]; write.writeValue != 0 && write.index == current.getIndex() {
			g.findings[RuleReadValue].Checked++
			modified := write.writeValue - 1
			isSkipped := previous < modified && modified < write.index && !g.isCovered(modified)
			if modified != previous && !isSkipped {
				g.addViolation(RuleReadValue, write.index, "%s modified the value of index %d, but the previous write has index %d",
					g.describeRequest(write), modified, previous)
			}
		}
		previous = current.getIndex()
	}
}

// checkRealTimeOrder verifies that no event, of a list sorted by position, starts after one at a higher position ends.
func (g *groupChecker) checkRealTimeOrder(events []event) {
	earliestAbove := event{Interval: Interval{End: maxTime}} // the first to end among the higher positions
	earliest := earliestAbove                                // the same, including the current position
	for i, current := range slices.Backward(events) {
		if i+1 < len(events) && events[i+1].position != current.position {
			earliestAbove = earliest
		}
		if earliestAbove.End.precedes(current.Start) {
			g.addOrderViolation(current, earliestAbove)
		}
		if current.End < earliest.End {
			earliest = current
		}
	}
}

// addOrderViolation reports that lower, although it started after higher ended, has the lower position.
func (g *groupChecker) addOrderViolation(lower, higher event) {
	rule, kind := RuleRealTimeOrder, "writes out of order"
	request := &g.requests[lower.request]
	if lower.isRead() {
		kind = "stale read"
		if g.outages.hasLostDisk(int(request.host), lower.End) {
			rule = RuleReadAfterDiskLoss
		}
	} else if higher.isRead() {
		kind = "read from the future"
	}
	g.addViolation(rule, higher.getIndex(),
		"%s: %s is ordered at index %d, but started after the end of %s at index %d",
		kind, g.describeRequest(request), lower.getIndex(), g.describeRequest(&g.requests[higher.request]),
		higher.getIndex())
}
