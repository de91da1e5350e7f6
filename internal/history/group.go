package history

import (
	"fmt"
	"path/filepath"
	"time"
)

// evidenceRadius is how many indexes before and after a violation its evidence lists.
const evidenceRadius = 3

// groupChecker checks the records of one group on one machine.
type groupChecker struct {
	options *Options
	outages outageIndex
	driven  bool

	log         groupLog // the union of what replicas applied and, later, what clients were told
	segments    []segment
	finalStates map[int]segment // by host: the last segment of its last process
	jobStarts   []jobStart
	requests    []requestRecord
	// repeatedCommits has a record for each Committed attempt that did not end its request. Each is checked like a
	// request of its own.
	repeatedCommits []requestRecord
	proposals       map[proposalKey]ProposalTrace

	findings          Findings
	summary           GroupSummary
	operations        Operations
	maxCall, recovery time.Duration
}

// segment is a run of applies on one replica, from a restore or an empty state to the next restore or process exit.
type segment struct {
	host       int
	start, end State
}

func (g *groupChecker) checkStreams(streams []*storedStream) error {
	g.log.pages = make(map[uint64]*[logPageEntries]logEntry)
	g.finalStates, g.proposals = make(map[int]segment), make(map[proposalKey]ProposalTrace)
	g.requests = make([]requestRecord, 0, estimateRequests(streams))
	for _, stored := range streams {
		reader := streamReader{group: g, host: stored.host, firstRequest: len(g.requests)}
		if err := stored.readRecords(reader.readRecord); err != nil {
			return err
		}
		reader.endSegment()
		reader.endRequests(stored.createdAt)
		g.findings[RuleRecordsComplete].Checked++
		if stored.damaged {
			// Without all requests, correct entries would look like violations.
			g.findings.AddUnverified(RuleRecordsComplete, 1, "group %d is not checked: records in %s are lost",
				g.summary.Group, filepath.Base(stored.file.Name()))
			return nil
		}
	}
	if len(g.requests) > 0 && !g.driven {
		g.findings.AddUnverified(RuleRecordsComplete, 1,
			"group %d has %d requests but is not in DrivenGroups", g.summary.Group, len(g.requests))
	}
	if g.driven {
		g.requests = append(g.requests, g.repeatedCommits...)
		g.checkAcknowledgements()
		g.checkApplyCounts()
		g.checkLinearizability()
		g.checkRecovery()
	} else {
		g.collectDuplicates()
	}
	g.checkTermOrder()
	g.checkJobStarts()
	g.checkDigests()
	g.checkFinalStates()
	return nil
}

// addViolation records a violation with the log around index as its evidence. Index 0 gives no evidence.
func (g *groupChecker) addViolation(rule Rule, index uint64, format string, arguments ...any) {
	violation := g.findings.AddViolation(rule, "group %d: "+format, append([]any{g.summary.Group}, arguments...)...)
	if violation == nil || index == 0 {
		return
	}
	after := index - min(index, evidenceRadius+1)
	for neighbor, entry := range g.log.iterateRange(after, index+evidenceRadius) {
		line := fmt.Sprintf("index %d: %v", neighbor, *entry)
		if entry.request != 0 {
			line += ": " + g.describeRequest(&g.requests[entry.request-1])
		}
		violation.Evidence = append(violation.Evidence, line)
	}
}

// formatTime formats t relative to time 0 of the scenario.
func (g *groupChecker) formatTime(t Time) string {
	return fmt.Sprintf("%.6f s", t.Sub(g.options.Start).Seconds())
}

// streamReader feeds the records of one process into a groupChecker.
type streamReader struct {
	codec
	group        *groupChecker
	host         int
	firstRequest int // the position of the stream's first request in group.requests

	hasSegment   bool
	segmentStart State
	runningJobs  map[string][]uint64 // the terms of the runs that have not returned
	lastJobTerms map[string]uint64
}

func (r *streamReader) readRecord(d *decoder) {
	switch tag := d.readByte(); tag & kindMask {
	case recordNextApply, recordApply:
		if entry := r.readEntry(d, tag); !d.failed {
			r.checkApply(entry)
		}
	case recordRestore:
		r.endSegment()
		r.state = decodeState(d.readBytes(StateSize))
		r.hasSegment, r.segmentStart = true, r.state
	case recordJobStart:
		r.startJob(readJob(d))
	case recordJobEnd:
		r.endJob(readJob(d))
	case recordWrite, recordRead:
		r.group.addRequest(r.readRequest(d, tag))
	case recordAttempt:
		if request, attempt := r.readTicket(d), r.readAttempt(d, tag); !d.failed {
			r.group.addAttempt(request, attempt)
		}
	case recordAbandon:
		if request, now := r.readTicket(d), r.readTime(d); !d.failed && request.status == statusOpen {
			request.status, request.end = statusAbandoned, now
		}
	case recordProposal:
		trace := r.readProposal(d)
		r.group.proposals[proposalKey{r.host, trace.Index}] = trace
	default:
		d.failed = true
	}
}

func (r *streamReader) readTicket(d *decoder) *requestRecord {
	distance := d.readUvarint()
	if distance >= r.requestCount {
		d.failed = true
		return nil
	}
	return &r.group.requests[len(r.group.requests)-1-int(distance)]
}

func (r *streamReader) endSegment() {
	if r.hasSegment {
		ended := segment{r.host, r.segmentStart, r.state}
		r.group.segments, r.group.finalStates[r.host] = append(r.group.segments, ended), ended
	}
}

// endRequests sets the end of the requests that were in flight when the process ended. An outage that began
// before the process was created, at createdAt, did not end it.
func (r *streamReader) endRequests(createdAt Time) {
	g := r.group
	for i := r.firstRequest; i < len(g.requests); i++ {
		request := &g.requests[i]
		if request.status != statusOpen {
			continue
		}
		request.end = max(request.intended, g.options.End)
		if r.host == NoHost {
			continue
		}
		for _, outage := range g.outages.findOutages(r.host, Interval{request.intended, request.end}) {
			if outage.Kind != OutagePause && outage.Start >= createdAt {
				request.end = max(request.intended, outage.Start) // the caller was killed with its host
				break
			}
		}
	}
}
