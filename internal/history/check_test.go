package history

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// historyCase is a history that follows one valid write of worker 1 at index 1, which every replica has applied.
type historyCase struct {
	name               string
	record             func(f *fixture)
	failed, unverified []Rule
}

func runCases(t *testing.T, machineCount int, cases []historyCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, machineCount)
			f.commitWrite(1)
			f.applyLog(0, 1, 2)
			c.record(f)
			expectFindings(t, &f.checkHistory().Findings, c.failed, c.unverified)
		})
	}
}

func commitSlowWrite(f *fixture, duration time.Duration) {
	write := f.beginWrite(1)
	entry := f.appendEntry(write.entry)
	f.recordAttempt(write.Ticket, Attempt{Outcome: Committed, Index: entry.Index, Term: 1, CallDuration: duration})
}

func TestP1BoundedResult(t *testing.T) {
	recordNoReply := func(f *fixture) {
		write, start := f.beginWrite(1), f.now
		write.RecordAttempt(Attempt{Outcome: NoReply, Start: start, End: f.advanceClock(3 * time.Second)})
		f.acknowledgeWrite(write, f.appendEntry(write.entry))
	}
	runCases(t, 1, []historyCase{
		{name: "call of 2 ET", record: func(f *fixture) { commitSlowWrite(f, 2*time.Second) }},
		{name: "call above 2 ET", failed: []Rule{RuleCallDuration},
			record: func(f *fixture) { commitSlowWrite(f, 2001*time.Millisecond) }},
		{name: "long call on a paused host", record: func(f *fixture) {
			f.addOutage(0, OutagePause, 2*time.Second)
			commitSlowWrite(f, 3900*time.Millisecond)
		}},
		{name: "overlapping pauses count once", failed: []Rule{RuleCallDuration}, record: func(f *fixture) {
			f.addOutage(0, OutagePause, 2*time.Second)
			f.addOutage(AllHosts, OutagePause, 2*time.Second)
			commitSlowWrite(f, 4100*time.Millisecond)
		}},
		{name: "long call while another host is paused", failed: []Rule{RuleCallDuration}, record: func(f *fixture) {
			f.addOutage(1, OutagePause, 2*time.Second)
			commitSlowWrite(f, 3*time.Second)
		}},
		{name: "no reply from a running host", unverified: []Rule{RuleCallDuration}, record: recordNoReply},
		{name: "no reply from a killed host", record: func(f *fixture) {
			f.addOutage(0, OutageDown, time.Second)
			recordNoReply(f)
		}},
		{name: "NotLeader applied", failed: []Rule{RuleApplyCount}, record: func(f *fixture) {
			write := f.beginWrite(1)
			f.appendEntry(write.entry)
			f.recordAttempt(write.Ticket, Attempt{Outcome: NotLeader})
			write.Abandon(f.now)
		}},
		{name: "NotLeader applied beside its retry", failed: []Rule{RuleApplyCount},
			record: func(f *fixture) { f.commitRetriedWrite(1, NotLeader) }},
		{name: "Unknown applied beside its retry", record: func(f *fixture) { f.commitRetriedWrite(1, Unknown) }},
		{name: "Unknown applied twice", failed: []Rule{RuleApplyCount},
			record: func(f *fixture) { f.appendEntry(f.commitRetriedWrite(1, Unknown)) }},
		{name: "attempt in flight applied", record: func(f *fixture) { f.appendEntry(f.beginWrite(1).entry) }},
		{name: "entry that no client sent", failed: []Rule{RuleApplyCount},
			record: func(f *fixture) { f.appendEntry(Entry{RequestID: 999}) }},
		{name: "Committed at another request's index", failed: []Rule{RuleCommittedEntry}, record: func(f *fixture) {
			write := f.beginWrite(1)
			f.appendEntry(write.entry)
			f.acknowledgeWrite(write, f.log[0])
		}},
		{name: "Committed with another term", failed: []Rule{RuleCommittedEntry}, record: func(f *fixture) {
			write := f.beginWrite(1)
			f.acknowledgeWrite(write, Entry{Index: f.appendEntry(write.entry).Index, Term: 2})
		}},
		{name: "Committed at an index that replicas passed", failed: []Rule{RuleCommittedEntry},
			record: func(f *fixture) {
				f.startTerm()
				f.acknowledgeWrite(f.beginWrite(1), Entry{Index: 2, Term: 2})
				f.commitWrite(1)
			}},
		{name: "second Committed attempt at the first one's index", failed: []Rule{RuleCommittedEntry},
			record: func(f *fixture) {
				write := f.beginWrite(1)
				entry := f.appendEntry(write.entry)
				f.acknowledgeWrite(write, entry)
				f.acknowledgeWrite(write, entry)
			}},
	})
}

func applyDifferentEntry(f *fixture) {
	entry := f.appendEntry(Entry{Checksum: 1})
	entry.Checksum = 2
	f.replicas[2].RecordApply(entry)
	f.applied[2]++
}

func omitEntry(f *fixture) {
	f.commitWrite(1)
	f.applied[2]++
	f.commitWrite(1)
}

func stopReplicaEarly(f *fixture) {
	f.commitWrite(1)
	f.applied[2]++
}

func TestP1SubtractsOnlyMeasuredStalls(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		host                   int
		start, end, cpu, pause time.Duration // the call takes 2,500 ms and is on host 0
		isViolation            bool
	}{
		"stall covers the excess":        {start: 1800 * millisecond, end: 2400 * millisecond},
		"stall is shorter":               {start: 1800 * millisecond, end: 2290 * millisecond, isViolation: true},
		"stall precedes the deadline":    {end: 2100 * millisecond, isViolation: true},
		"stall follows the reply":        {start: 2100 * millisecond, end: 4000 * millisecond, isViolation: true},
		"another host stalls":            {host: 1, end: 2500 * millisecond, isViolation: true},
		"process uses the time":          {end: 2500 * millisecond, cpu: 310 * millisecond, isViolation: true},
		"pause and stall are not summed": {end: 2100 * millisecond, pause: 400 * millisecond, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			stall := Stall{Interval{f.now.Add(test.start), f.now.Add(test.end)}, test.cpu}
			f.machines[0].Stalls = map[int][]Stall{test.host: {stall}}
			f.addOutage(0, OutagePause, test.pause)
			write := f.beginWrite(1)
			f.recordAttempt(write.Ticket, Attempt{Outcome: NotLeader, CallDuration: 2500 * millisecond})
			f.acknowledgeWrite(write, f.appendEntry(write.entry))
			result := f.checkHistory()
			tally := result.Findings[RuleCallDuration]
			if (tally.Failed == 1) != test.isViolation || tally.Failed+tally.Stalled != 1 {
				t.Errorf("the tally is %+v, expected a violation: %t, and otherwise a stalled call", tally, test.isViolation)
			}
			if result.MaxCall < 2500*millisecond-test.pause {
				t.Errorf("MaxCall is %v, expected it to include the stall", result.MaxCall)
			}
		})
	}
}

// P1 excuses only a stall that is longer than the library's margin for scheduling, 0.175 ET.
func TestP1ExcusesNoStallWithinTheMargin(t *testing.T) {
	const callDuration = 2050 * time.Millisecond
	expectedCounts := map[time.Duration]int64{170 * time.Millisecond: 1, 180 * time.Millisecond: 0}
	for stallDuration, expectedCount := range expectedCounts {
		f := newFixture(t, 1)
		end := f.now.Add(callDuration)
		f.machines[0].Stalls = map[int][]Stall{0: {{Interval: Interval{end.Add(-stallDuration), end}}}}
		write := f.beginWrite(1)
		f.recordAttempt(write.Ticket, Attempt{Outcome: NotLeader, CallDuration: callDuration})
		f.acknowledgeWrite(write, f.appendEntry(write.entry))
		if tally := f.checkHistory().Findings[RuleCallDuration]; tally.Failed != expectedCount {
			t.Errorf("with a stall of %v the tally is %+v, expected %d violations", stallDuration, tally, expectedCount)
		}
	}
}

func TestP2DurabilityAndOrder(t *testing.T) {
	agreement := []Rule{RuleReplicaAgreement}
	runCases(t, 1, []historyCase{
		{name: "replicas differ", failed: agreement, record: applyDifferentEntry},
		{name: "replica omits an entry", failed: agreement, record: omitEntry},
		{name: "replica applies an entry twice", failed: agreement, record: func(f *fixture) { f.applied[2]-- }},
		{name: "replay differs after a restart of all hosts", failed: agreement, record: func(f *fixture) {
			f.appendEntry(Entry{Checksum: 1})
			f.applyLog(0, 1, 2)
			f.log[1].Checksum = 2
			for host := range testHostCount {
				f.restartHost(host)
			}
		}},
		{name: "snapshot of another history", failed: agreement, record: func(f *fixture) {
			f.replicas[2].recordRestore(State{Index: 1, Term: 1, Requests: Digest{1, 12345}})
		}},
		{name: "payload of an Unknown write altered", failed: agreement, record: func(f *fixture) {
			f.appendEntry(Entry{RequestID: f.beginWrite(1).entry.RequestID, Checksum: 1})
		}},
		{name: "acknowledged write missing on one replica", failed: []Rule{RuleDurability}, record: stopReplicaEarly},
		{name: "acknowledged write lost in a restart of all hosts", failed: []Rule{RuleDurability},
			unverified: []Rule{RuleCommittedEntry}, record: func(f *fixture) {
				f.commitWrite(1)
				f.log = f.log[:1]
				for host := range testHostCount {
					f.restartHost(host)
				}
			}},
		{name: "replica without a record", unverified: []Rule{RuleDurability},
			record: func(f *fixture) { f.machines[0].FinalReplicas[testGroup] = []int{0, 1, 2, 3} }},
	})
}

func TestP3TermFencing(t *testing.T) {
	runCases(t, 1, []historyCase{
		{name: "jobs of consecutive terms", record: func(f *fixture) {
			f.replicas[0].RecordJobStart("expiry", 1)
			f.replicas[0].RecordJobStart("reconciler", 1)
			f.appendEntry(Entry{JobTerm: 1})
			f.startTerm()
			f.applyLog(1)
			f.replicas[1].RecordJobStart("expiry", 2) // before host 0 has noticed
			f.appendEntry(Entry{JobTerm: 2})
			f.restartHost(0)
			f.startTerm()
			f.applyLog(0)
			f.replicas[0].RecordJobStart("expiry", 3)
		}},
		{name: "action applied in a later term", failed: []Rule{RuleJobTerm}, record: func(f *fixture) {
			f.startTerm()
			f.appendEntry(Entry{JobTerm: 1})
		}},
		{name: "action applied after a later term's entry", failed: []Rule{RuleTermOrder}, record: func(f *fixture) {
			f.startTerm()
			f.commitWrite(1)
			f.term = 1
			f.appendEntry(Entry{JobTerm: 1})
		}},
		{name: "job starts before an earlier action is applied", failed: []Rule{RuleJobStart},
			record: func(f *fixture) {
				f.appendEntry(Entry{JobTerm: 1})
				f.replicas[1].RecordJobStart("expiry", 2)
			}},
		{name: "two hosts run jobs in one term", failed: []Rule{RuleJobStart}, record: func(f *fixture) {
			f.replicas[0].RecordJobStart("expiry", 1)
			f.replicas[1].RecordJobStart("reconciler", 1)
		}},
		{name: "job starts in an earlier term", failed: []Rule{RuleJobStart}, record: func(f *fixture) {
			f.replicas[0].RecordJobStart("expiry", 2)
			f.replicas[0].RecordJobEnd("expiry", 2)
			f.replicas[0].RecordJobStart("expiry", 1)
		}},
		{name: "job overlaps itself", failed: []Rule{RuleJobOverlap}, record: func(f *fixture) {
			f.replicas[0].RecordJobStart("expiry", 1)
			f.replicas[0].RecordJobStart("expiry", 2)
			f.replicas[0].RecordJobEnd("expiry", 1)
		}},
	})
}

func TestP4Recovery(t *testing.T) {
	commitAfter := func(delay time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.addOutage(0, OutageDown, 10*time.Second)
			write := f.beginWrite(1)
			f.advanceClock(10*time.Second + delay)
			f.acknowledgeWrite(write, f.appendEntry(write.entry))
		}
	}
	runCases(t, 1, []historyCase{
		{name: "commit within 5 s", record: commitAfter(4900 * time.Millisecond)},
		{name: "commit after 5 s", failed: []Rule{RuleRecovery}, record: commitAfter(5 * time.Second)},
		{name: "no commit", failed: []Rule{RuleRecovery}, record: func(f *fixture) {
			f.addOutage(0, OutageDown, time.Second)
			f.beginWrite(1)
			f.advanceClock(7 * time.Second)
		}},
		{name: "first request long after the fault", record: func(f *fixture) {
			f.addOutage(0, OutageDown, time.Second)
			f.advanceClock(time.Minute)
			f.commitWrite(1)
		}},
		{name: "no request after the fault", unverified: []Rule{RuleRecovery},
			record: func(f *fixture) { f.addOutage(0, OutageDown, time.Second) }},
	})
}

// A request of embedded load waits only while its host's process exists.
func TestP4RequestInFlightAtTheEndOfItsProcess(t *testing.T) {
	beginEmbeddedWrite := func(f *fixture) {
		recorder, err := NewRecorder(f.machines[0].Directory, 0, f.now)
		if err != nil {
			f.t.Fatal(err)
		}
		recorder.BeginRequest(Request{ID: 999, Group: testGroup, Intended: f.advanceClock(time.Millisecond)})
		if err := recorder.Close(); err != nil {
			f.t.Fatal(err)
		}
	}
	// An outage includes the time for which a restarted host may not answer, so it can outlast the run.
	addOutageUntilEnd := func(f *fixture, kind OutageKind) {
		f.addOutage(0, kind, time.Minute)
		f.machines[0].LastFaultEnd = f.advanceClock(time.Second)
	}
	commitAfterIdleTime := func(f *fixture) {
		f.advanceClock(7 * time.Second)
		f.commitWrite(1)
	}
	runCases(t, 1, []historyCase{
		{name: "killed by an outage that outlasts the run", record: func(f *fixture) {
			beginEmbeddedWrite(f)
			addOutageUntilEnd(f, OutageDown)
			commitAfterIdleTime(f)
		}},
		{name: "paused", failed: []Rule{RuleRecovery}, record: func(f *fixture) {
			beginEmbeddedWrite(f)
			addOutageUntilEnd(f, OutagePause)
			commitAfterIdleTime(f)
		}},
		{name: "restarted in an outage that outlasts the run", failed: []Rule{RuleRecovery}, record: func(f *fixture) {
			addOutageUntilEnd(f, OutageDown)
			beginEmbeddedWrite(f)
			commitAfterIdleTime(f)
		}},
		{name: "restarted in an outage that ends", failed: []Rule{RuleRecovery}, record: func(f *fixture) {
			f.addOutage(0, OutageDown, time.Second)
			f.advanceClock(time.Second / 2)
			beginEmbeddedWrite(f)
			commitAfterIdleTime(f)
		}},
	})
}

func TestP5DiskLoss(t *testing.T) {
	wipeHost := func(f *fixture) {
		f.addOutage(2, OutageDiskLoss, time.Millisecond)
		f.restartHost(2)
	}
	runCases(t, 1, []historyCase{
		{name: "read after catching up", record: func(f *fixture) {
			wipeHost(f)
			f.recordRead(1, Attempt{Host: 2, Value: f.commitWrite(1).Index})
		}},
		{name: "read from an empty replica", failed: []Rule{RuleReadAfterDiskLoss}, record: func(f *fixture) {
			wipeHost(f)
			f.recordRead(1, Attempt{Host: 2, Value: NoValue})
			f.commitWrite(1)
		}},
		{name: "replica never catches up", failed: []Rule{RuleCatchUp}, record: func(f *fixture) {
			wipeHost(f)
			f.commitWrite(1)
			f.applied[2] = len(f.log)
		}},
	})
}

func TestP6Linearizability(t *testing.T) {
	order := []Rule{RuleRealTimeOrder, RulePorcupine}
	runCases(t, 1, []historyCase{
		{name: "reads concurrent with a write", record: func(f *fixture) {
			write, start := f.beginWrite(1), f.now
			f.recordRead(1, Attempt{Value: 1, Index: 1})
			f.recordRead(1, Attempt{Value: f.appendEntry(write.entry).Index, Index: 2})
			write.RecordAttempt(Attempt{Outcome: Committed, Start: start, End: f.now, Index: 2, Term: 1})
		}},
		{name: "read of an expired worker",
			record: func(f *fixture) { f.recordRead(1, Attempt{Value: NoValue, Index: 1}) }},
		{name: "stale read", failed: order, record: func(f *fixture) {
			f.commitWrite(1)
			f.recordRead(1, Attempt{Value: 1})
		}},
		{name: "read of the initial value after a write", failed: order,
			record: func(f *fixture) { f.recordRead(1, Attempt{Value: 0}) }},
		{name: "replica lags behind another worker's write", failed: []Rule{RuleRealTimeOrder},
			record: func(f *fixture) {
				f.commitWrite(2)
				f.recordRead(1, Attempt{Value: 1, Index: 1})
			}},
		{name: "read goes back after an Unknown write was observed", failed: order, record: func(f *fixture) {
			f.recordRead(1, Attempt{Value: f.appendEntry(f.beginWrite(1).entry).Index})
			f.recordRead(1, Attempt{Value: 1})
		}},
		{name: "read from the future", failed: order, record: func(f *fixture) {
			f.recordRead(1, Attempt{Value: 2})
			f.commitWrite(1)
		}},
		{name: "read of another worker's write", failed: []Rule{RuleReadValue},
			record: func(f *fixture) { f.recordRead(1, Attempt{Value: f.commitWrite(2).Index}) }},
		{name: "read beyond the log", failed: []Rule{RuleDurability}, unverified: []Rule{RuleCommittedEntry},
			record: func(f *fixture) { f.recordRead(1, Attempt{Value: 1 << 40}) }},
		{name: "writes out of real-time order", failed: order, record: func(f *fixture) {
			first, second := f.beginWrite(1), f.beginWrite(1)
			secondEntry := f.appendEntry(second.entry)
			f.acknowledgeWrite(first, f.appendEntry(first.entry))
			f.acknowledgeWrite(second, secondEntry)
		}},
	})
}

func TestAcrossMachines(t *testing.T) {
	removeDriverReplica := func(f *fixture) {
		clear(f.machines[0].FinalReplicas)
		f.applied[0] = len(f.log)
	}
	runCases(t, testHostCount, []historyCase{
		{name: "replicas differ", failed: []Rule{RuleMachineAgreement}, record: applyDifferentEntry},
		{name: "replica omits an entry", failed: []Rule{RuleMachineAgreement}, record: omitEntry},
		{name: "acknowledged write missing", failed: []Rule{RuleDurability}, record: stopReplicaEarly},
		{name: "replicas differ and stop at different indexes", failed: []Rule{RuleMachineAgreement},
			record: func(f *fixture) {
				applyDifferentEntry(f)
				for range 9 {
					f.appendEntry(Entry{JobTerm: 1})
				}
				f.applyLog(2)
				f.appendEntry(Entry{JobTerm: 1})
				f.applied[2]++
			}},
		{name: "driver skips duplicates and actions", record: func(f *fixture) {
			f.commitRetriedWrite(1, NoReply)
			f.appendEntry(Entry{JobTerm: 1})
			f.commitRetriedWrite(1, Committed)
			f.skipLogOnDriver()
		}},
		{name: "driver skips a lost write", failed: []Rule{RuleReplicaAgreement}, record: func(f *fixture) {
			f.commitWrite(1)
			f.log[1] = Entry{Index: 2, Term: 1}
			f.skipLogOnDriver()
		}},
		{name: "driver skips an applied NotLeader", failed: []Rule{RuleApplyCount}, record: func(f *fixture) {
			f.commitRetriedWrite(1, NotLeader)
			f.skipLogOnDriver()
		}},
		{name: "driver skips a wrong index beside a duplicate", unverified: []Rule{RuleCommittedEntry},
			record: func(f *fixture) {
				f.commitRetriedWrite(1, Unknown)
				f.commitWrite(1)
				f.commitWrite(1)
				f.log[3].RequestID, f.log[4].RequestID = f.log[4].RequestID, f.log[3].RequestID
				f.skipLogOnDriver()
			}},
		{name: "driver has no replica at the end", record: func(f *fixture) {
			f.commitRetriedWrite(1, Unknown)
			removeDriverReplica(f)
		}},
		{name: "driver has no replica and a payload is altered", failed: []Rule{RuleDurability},
			record: func(f *fixture) {
				f.commitWrite(1)
				f.log[1].Checksum++
				removeDriverReplica(f)
			}},
	})
}

func TestViolationHasEvidence(t *testing.T) {
	f := newFixture(t, 1)
	f.commitRetriedWrite(4, NotLeader)
	violation := f.checkHistory().Findings[RuleApplyCount].Violations[0]
	text := fmt.Sprint(violation.Promise, violation.Detail, violation.Evidence)
	for _, expected := range []string{"P1", "group 7", "worker 4", "1 NotLeader", "index 1: (term 1",
		"index 2: (term 1"} {
		if !strings.Contains(text, expected) {
			t.Errorf("violation %q does not contain %q", text, expected)
		}
	}
}
