package history

import (
	"fmt"
	"slices"
	"time"
)

type requestStatus uint8

const (
	statusOpen requestStatus = iota
	statusCommitted
	statusAbandoned
)

// requestRecord is a request with the sum of its attempts.
type requestRecord struct {
	id         uint64
	intended   Time
	firstStart Time // of the first attempt; minTime if none was recorded
	start, end Time // of the Committed attempt; without one, end is when the client stopped waiting
	index      uint64
	// termOrValue is the term of a Committed write, or the value of a successful read.
	termOrValue uint64
	// writeValue is the Attempt.Value of a Committed write.
	writeValue       uint64
	checksum, worker uint32
	host             int32
	attempt          attemptTimes
	applyCount       uint32
	outcomeCounts    [NoReply + 1]uint32
	status           requestStatus
	class            uint8
	read, unmeasured bool
	hasSession       bool
	repeated         bool // this record is, or has, an element of groupChecker.repeatedCommits
}

// countPossibleApplies returns how many entries may carry the request.
func (r *requestRecord) countPossibleApplies() uint32 {
	count := r.outcomeCounts[Unknown] + r.outcomeCounts[NoReply]
	if r.status != statusAbandoned {
		count++ // the Committed attempt, or the one in flight
	}
	if r.hasSession {
		return min(count, 1)
	}
	return count
}

func (r *requestRecord) mayHaveDuplicates() bool { return r.repeated || r.countPossibleApplies() > 1 }

func (r *requestRecord) isAcknowledgedWrite() bool { return !r.read && r.status == statusCommitted }

func (g *groupChecker) describeRequest(r *requestRecord) string {
	if r.read {
		return fmt.Sprintf("read of worker %d on host %d (%s to %s, value %d, applied index %d)",
			r.worker, r.host, g.formatTime(r.start), g.formatTime(r.end), r.termOrValue, r.index)
	}
	result := "never acknowledged"
	if r.status == statusCommitted {
		result = fmt.Sprintf("Committed at index %d on host %d, %s to %s",
			r.index, r.host, g.formatTime(r.start), g.formatTime(r.end))
	}
	return fmt.Sprintf("write %#x of worker %d (%s; %d NotLeader, %d Unknown, %d without reply)", r.id, r.worker,
		result,
		r.outcomeCounts[NotLeader], r.outcomeCounts[Unknown], r.outcomeCounts[NoReply])
}

func (g *groupChecker) addRequest(request Request) {
	g.requests = append(g.requests, requestRecord{
		id: request.ID, intended: request.Intended, firstStart: minTime, checksum: request.Checksum,
		worker: request.Worker, read: request.Read, unmeasured: request.Unmeasured, class: request.Class,
	})
}

func (g *groupChecker) addAttempt(request *requestRecord, attempt Attempt) {
	if request.firstStart == minTime || attempt.Start < request.firstStart {
		request.firstStart = attempt.Start
	}
	request.outcomeCounts[attempt.Outcome]++
	if !request.read {
		g.checkCallDuration(request, attempt)
	}
	if attempt.HasSession {
		g.addSessionAttempt(request, attempt)
		return
	}
	if attempt.Outcome != Committed {
		return
	}
	if request.status == statusCommitted || attempt.Unapplied {
		request.repeated = true
		g.repeatedCommits = append(g.repeatedCommits, *request)
		request = &g.repeatedCommits[len(g.repeatedCommits)-1]
		request.intended, request.unmeasured, request.outcomeCounts = attempt.End, true, [NoReply + 1]uint32{}
	}
	request.status, request.host = statusCommitted, int32(attempt.Host)
	request.start, request.end, request.attempt = attempt.Start, attempt.End, getAttemptTimes(&attempt)
	request.index, request.termOrValue, request.writeValue = attempt.Index, attempt.Term, attempt.Value
	if request.read {
		request.termOrValue = attempt.Value
	}
}

// addSessionAttempt places the write between the start of its first attempt that was not refused, which may have
// appended the entry, and the end of its first Committed attempt.
func (g *groupChecker) addSessionAttempt(request *requestRecord, attempt Attempt) {
	if !request.hasSession {
		request.hasSession, request.start = true, maxTime
	}
	if attempt.Outcome != NotLeader {
		request.start = min(request.start, attempt.Start)
	}
	switch {
	case attempt.Outcome != Committed:
	case request.status != statusCommitted:
		request.status, request.host, request.end = statusCommitted, int32(attempt.Host), attempt.End
		request.attempt = getAttemptTimes(&attempt)
		request.index, request.termOrValue, request.writeValue = attempt.Index, attempt.Term, attempt.Value
	default:
		g.findings[RuleCommittedEntry].Checked++
		request.end = min(request.end, attempt.End)
		if attempt.Index != request.index || attempt.Term != request.termOrValue {
			g.addViolation(RuleCommittedEntry, attempt.Index, "%s has term %d, but host %d reports index %d and term %d",
				g.describeRequest(request), request.termOrValue, attempt.Host, attempt.Index, attempt.Term)
		}
	}
}

func (g *groupChecker) checkCallDuration(request *requestRecord, attempt Attempt) {
	limit := 2 * g.options.ElectionTimeout
	interval := Interval{attempt.Start, attempt.End}
	if attempt.Outcome == NoReply {
		if interval.Duration() > limit && len(g.outages.findOutages(attempt.Host, interval)) == 0 {
			g.findings.AddUnverified(RuleCallDuration, 1,
				"group %d: host %d, which had no outage, did not answer write %#x from %s to %s", g.summary.Group,
				attempt.Host, request.id, g.formatTime(attempt.Start), g.formatTime(attempt.End))
		}
		return
	}
	g.findings[RuleCallDuration].Checked++
	if attempt.CallDuration <= min(limit, g.maxCall) {
		return
	}
	paused := g.outages.measurePause(attempt.Host, interval)
	g.maxCall = max(g.maxCall, attempt.CallDuration-paused)
	if attempt.CallDuration-paused <= limit {
		return
	}
	// A stall before the library's deadline does not delay the call's end. A pause is also measured as a stall, so the
	// two are not added. P1 holds through any stall that fits in the library's margin for scheduling.
	overdue := Interval{attempt.Start.Add(g.options.ElectionTimeout * callTimeoutPerMille / 1000), attempt.End}
	stalled := measureStalls(g.options.Stalls[attempt.Host], overdue)
	if stalled > g.options.ElectionTimeout*schedulingMarginPerMille/1000 && attempt.CallDuration-stalled <= limit {
		g.findings[RuleCallDuration].Stalled++
		return
	}
	g.addViolation(RuleCallDuration, 0,
		"the call for write %#x on host %d at %s took %v (%v paused, %v stalled); the limit is %v",
		request.id, attempt.Host, g.formatTime(attempt.Start), attempt.CallDuration, paused.Round(time.Microsecond),
		stalled.Round(time.Microsecond), limit)
}

// isCovered reports whether a local replica applied the range of the log that holds index.
func (g *groupChecker) isCovered(index uint64) bool {
	return slices.ContainsFunc(g.segments,
		func(s segment) bool { return s.start.Index < index && index <= s.end.Index })
}

// checkAcknowledgements compares each Committed write with the entry at its index. A write in a range that no local
// replica applied is added to the log, where checkDigests verifies it.
func (g *groupChecker) checkAcknowledgements() {
	for i := range g.requests {
		request := &g.requests[i]
		if !request.isAcknowledgedWrite() {
			continue
		}
		g.findings[RuleCommittedEntry].Checked++
		g.summary.LastAcknowledged = max(g.summary.LastAcknowledged, request.index)
		expected := logEntry{term: request.termOrValue, requestID: request.id, checksum: request.checksum}
		entry := g.log.getEntry(request.index)
		if !entry.isPresent() && request.index != 0 && !g.isCovered(request.index) {
			*entry = expected
		}
		if entry.isPresent() && entry.hasContent(expected) && entry.request == 0 {
			entry.request = uint32(i + 1)
			request.applyCount++
			continue
		}
		g.addViolation(RuleCommittedEntry, request.index, "%s should be %v, but the log has %v",
			g.describeRequest(request), expected, *entry)
	}
}

// checkApplyCounts attributes the entries that no client was told about to their requests, and verifies that no
// request has more entries than attempts that may have been appended.
func (g *groupChecker) checkApplyCounts() {
	unresolved := make(map[uint64][]uint64) // indexes by request id
	for index, entry := range g.log.iterateAll() {
		if entry.requestID != 0 && entry.request == 0 {
			unresolved[entry.requestID] = append(unresolved[entry.requestID], index)
		}
	}
	for i := range g.requests {
		request := &g.requests[i]
		if request.read {
			continue
		}
		g.findings[RuleApplyCount].Checked++
		indexes := unresolved[request.id]
		delete(unresolved, request.id)
		for _, index := range indexes {
			entry := g.log.getEntry(index)
			entry.request = uint32(i + 1)
			request.applyCount++
			if entry.checksum != request.checksum {
				g.addViolation(RuleReplicaAgreement, index, "index %d has %v, but the client sent checksum %08x",
					index, *entry, request.checksum)
			}
		}
		if possible := request.countPossibleApplies(); request.applyCount > possible {
			g.addViolation(RuleApplyCount, indexes[0], "%s has %d entries, one at index %d; its attempts allow %d",
				g.describeRequest(request), request.applyCount, indexes[0], possible)
		} else {
			g.summary.UnresolvedAttempts += int64(possible - request.applyCount)
		}
	}
	for id, indexes := range unresolved {
		g.addViolation(RuleApplyCount, indexes[0], "index %d has request %#x, which no client sent", indexes[0], id)
	}
}
