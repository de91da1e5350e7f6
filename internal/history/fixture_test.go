package history

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

const (
	testGroup     = 7
	testHostCount = 3
	testStart     = Time(1000 * time.Second)
)

// fixture records the history of one group of three replicas, on a virtual clock. The client is on machine 0.
type fixture struct {
	t         testing.TB
	machines  []Options
	client    *Recorder
	recorders [testHostCount]*Recorder
	replicas  [testHostCount]*Replica
	applied   [testHostCount]int // the length of the prefix of log that each replica has
	log       []Entry
	term      uint64
	index     uint64
	lastID    uint64
	now       Time
}

// newFixture puts host h on machine h modulo machineCount.
func newFixture(t testing.TB, machineCount int) *fixture {
	f := &fixture{t: t, term: 1, now: testStart}
	for range machineCount {
		f.machines = append(f.machines, Options{
			Directory: t.TempDir(), ElectionTimeout: time.Second, Start: testStart, FinalReplicas: map[uint64][]int{},
		})
	}
	f.machines[0].DrivenGroups = []uint64{testGroup}
	f.client = openRecorder(t, f.machines[0].Directory, NoHost)
	for host := range testHostCount {
		finalReplicas := f.machines[host%machineCount].FinalReplicas
		finalReplicas[testGroup] = append(finalReplicas[testGroup], host)
		f.restartHost(host)
	}
	return f
}

func openRecorder(t testing.TB, directory string, host int) *Recorder {
	t.Helper()
	recorder, err := NewRecorder(directory, host, Now())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := recorder.Close(); err != nil {
			t.Error(err)
		}
	})
	return recorder
}

func (f *fixture) restartHost(host int) {
	f.recorders[host] = openRecorder(f.t, f.machines[host%len(f.machines)].Directory, host)
	f.replicas[host], f.applied[host] = f.recorders[host].NewReplica(testGroup), 0
}

func (f *fixture) addOutage(host int, kind OutageKind, duration time.Duration) {
	for i := range f.machines {
		f.machines[i].Outages = append(f.machines[i].Outages, Outage{host, f.now, f.now.Add(duration), kind})
		f.machines[i].LastFaultEnd = f.now.Add(duration)
	}
}

func (f *fixture) advanceClock(duration time.Duration) Time {
	f.now = f.now.Add(duration)
	return f.now
}

// pendingWrite is a write that the client has begun.
type pendingWrite struct {
	Ticket
	entry Entry
}

func (f *fixture) beginWrite(worker uint32) pendingWrite {
	f.lastID++
	id := f.lastID%3<<40 | f.lastID
	checksum := Checksum([]byte{byte(id)})
	request := Request{ID: id, Group: testGroup, Worker: worker, Checksum: checksum, Intended: f.now}
	return pendingWrite{f.client.BeginRequest(request), Entry{RequestID: id, Checksum: checksum}}
}

// appendEntry commits entry at the next index. No replica has applied it yet.
func (f *fixture) appendEntry(entry Entry) Entry {
	f.index++
	entry.Index, entry.Term = f.index, f.term
	f.log = append(f.log, entry)
	return entry
}

// startTerm skips the index of the term's first entry, which state machines do not see.
func (f *fixture) startTerm() { f.term, f.index = f.term+1, f.index+1 }

// recordAttempt records attempt with a duration of 1 ms, unless it has a CallDuration.
func (f *fixture) recordAttempt(ticket Ticket, attempt Attempt) {
	attempt.Start = f.advanceClock(time.Millisecond)
	attempt.End = f.advanceClock(max(time.Millisecond, attempt.CallDuration))
	ticket.RecordAttempt(attempt)
}

func (f *fixture) acknowledgeWrite(write pendingWrite, entry Entry) {
	f.recordAttempt(write.Ticket, Attempt{Outcome: Committed, Index: entry.Index, Term: entry.Term})
}

func (f *fixture) commitWrite(worker uint32) Entry {
	write := f.beginWrite(worker)
	entry := f.appendEntry(write.entry)
	f.acknowledgeWrite(write, entry)
	return entry
}

// commitRetriedWrite commits a write twice, after a first attempt that ends with outcome.
func (f *fixture) commitRetriedWrite(worker uint32, outcome Outcome) Entry {
	write := f.beginWrite(worker)
	first := f.appendEntry(write.entry)
	f.recordAttempt(write.Ticket, Attempt{Outcome: outcome, Index: first.Index, Term: first.Term, Unapplied: true})
	entry := f.appendEntry(write.entry)
	f.acknowledgeWrite(write, entry)
	return entry
}

func (f *fixture) recordRead(worker uint32, attempt Attempt) {
	attempt.Outcome = Committed
	f.recordAttempt(f.client.BeginRequest(Request{Group: testGroup, Worker: worker, Intended: f.now, Read: true}),
		attempt)
}

func (f *fixture) applyLog(hosts ...int) {
	for _, host := range hosts {
		for ; f.applied[host] < len(f.log); f.applied[host]++ {
			f.replicas[host].RecordApply(f.log[f.applied[host]])
		}
	}
}

func (f *fixture) sendSnapshot(from, to int) {
	if err := f.replicas[to].RestoreState(bytes.NewReader(f.replicas[from].EncodeState())); err != nil {
		f.t.Fatal(err)
	}
	f.applied[to] = f.applied[from]
}

// skipLogOnDriver makes host 0, the only one on the client's machine, receive the rest of the log as a snapshot.
func (f *fixture) skipLogOnDriver() {
	f.applyLog(1)
	f.sendSnapshot(1, 0)
}

// checkHistory lets every replica catch up, and checks all machines.
func (f *fixture) checkHistory() *Result {
	f.applyLog(0, 1, 2)
	merged := &Result{}
	var groups [][]GroupSummary
	for _, options := range f.machines {
		options.End = f.now
		result, err := Check(f.t.Context(), options, func(*Operations) {})
		if err != nil {
			f.t.Fatal(err)
		}
		merged.Findings.Merge(&result.Findings)
		merged.MaxCall, merged.Recovery = max(merged.MaxCall, result.MaxCall), max(merged.Recovery, result.Recovery)
		groups = append(groups, result.Groups)
	}
	CompareMachines(groups, 0, &merged.Findings)
	return merged
}

// expectFindings requires that exactly the rules in failed have violations, and those in unverified lack evidence.
func expectFindings(t testing.TB, findings *Findings, failed, unverified []Rule) {
	t.Helper()
	for rule := range ruleCount {
		tally := findings[rule]
		if expected := slices.Contains(failed, rule); expected != (tally.Failed > 0) {
			t.Errorf("rule %q: violation expected: %v; got %+v", rule, expected, tally)
		}
		if expected := slices.Contains(unverified, rule); expected != (tally.Unverified > 0) {
			t.Errorf("rule %q: missing evidence expected: %v; got %+v", rule, expected, tally)
		}
	}
}
