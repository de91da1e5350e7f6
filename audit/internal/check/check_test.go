package check

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/audit/internal/record"
)

const (
	ms              = time.Millisecond
	electionTimeout = 100 * ms
)

// history is a correct record of one group whose events have names, so that a test can falsify one.
type history map[string]*record.Event

func (h history) addEvent(name string, time time.Duration, event record.Event) {
	event.Time, event.Group, event.Boot = time, 1, max(event.Boot, 1)
	event.Host = event.Boot
	h[name] = &event
}

func (h history) addCall(name string, start, end time.Duration, call record.Event) {
	call.Call = uint64(len(h) + 1)
	h.addEvent(name+" begin", start, record.Event{
		Kind: record.Begin, Call: call.Call, Operation: call.Operation, Entry: call.Entry, Fence: call.Fence,
		Predecessor: call.Predecessor,
	})
	call.Kind, call.Start = record.End, start
	h.addEvent(name, end, call)
}

// addWrite adds a call whose entry is number count in the log, and which two hosts apply.
func (h history) addWrite(name string, start time.Duration, count, term uint64, call record.Event) {
	applied := record.Event{
		Kind: record.Apply, Entry: count, Index: 10 + count, Term: term, Count: count, Digest: count,
	}
	applyTime := start + 5*ms + time.Duration(count)
	h.addEvent(name+" apply", applyTime, applied)
	applied.Boot = 2
	h.addEvent(name+" follower apply", applyTime+ms, applied)
	call.Entry, call.Outcome, call.Index, call.Term = count, record.Committed, applied.Index, term
	call.Value, call.Count, call.Digest = count, count, count
	h.addCall(name, start, start+8*ms, call)
}

func newHistory() history {
	h := history{}
	h.addEvent("healed", 1*ms, record.Event{Kind: record.Healed})
	h.addWrite("first", 10*ms, 1, 1, record.Event{Operation: record.Propose})
	h.addEvent("job", 20*ms, record.Event{Kind: record.JobStart, Term: 2, Count: 1, Digest: 1})
	h.addWrite("batch 1", 30*ms, 2, 2, record.Event{Operation: record.TermProposeBatch, Fence: 2})
	h.addWrite("batch 2", 30*ms, 3, 2, record.Event{Operation: record.TermProposeBatch, Fence: 2, Predecessor: 2})
	h.addWrite("async 1", 40*ms, 4, 2, record.Event{Operation: record.TermProposeAsync, Fence: 2})
	h.addWrite("async 2", 40*ms, 5, 2, record.Event{Operation: record.TermProposeAsync, Fence: 2, Predecessor: 4})
	h.addCall("read", 50*ms, 55*ms, record.Event{Operation: record.ReadBarrier, Count: 5, Digest: 5})
	h.addCall("refused", 60*ms, 61*ms, record.Event{
		Operation: record.TermPropose, Entry: 90, Fence: 2, IsExpired: true,
		Outcome: record.NotLeader, Class: record.ClassNotLeader, Text: "ended",
	})
	h.addEvent("job end", 62*ms, record.Event{Kind: record.JobEnd, Term: 2})
	h.addEvent("next job", 63*ms, record.Event{Kind: record.JobStart, Term: 3, Count: 5, Digest: 5})
	h.addCall("timeout", 100*ms, 300*ms, record.Event{
		Operation: record.Propose, Entry: 91, Outcome: record.Unknown, Class: record.ClassUnknown, Text: "timeout",
	})
	h.addEvent("window", 310*ms, record.Event{Kind: record.NoQuorum, Rule: "P5 vote", Start: 90 * ms})
	h.addEvent("loss", 320*ms, record.Event{Kind: record.DataLoss})
	h.addEvent("reset", 340*ms, record.Event{Kind: record.IdentityReset, Start: 330 * ms})
	h.addEvent("restore", 350*ms, record.Event{Kind: record.Restore, Boot: 3, Count: 3, Digest: 3})
	h.addCall("close", 400*ms, 900*ms, record.Event{Operation: record.Close})
	h.addEvent("growth", 910*ms, record.Event{Kind: record.Growth})
	h.addEvent("settled", 930*ms, record.Event{Kind: record.Settled, Start: 920 * ms})
	h.addEvent("quiet", 395*ms+electionTimeout, record.Event{Kind: record.Quiet, Start: 305 * ms})
	h.addEvent("election", 6000*ms, record.Event{Kind: record.IdleElection, Start: 1000 * ms})
	h.addEvent("tick", 9000*ms, record.Event{Kind: record.Tick})
	return h
}

// delayTimeout makes a call 30 ms late, and adds a stall or a pause.
func (h history) delayTimeout(kind record.Kind, boot uint64, start, end time.Duration) {
	h["timeout"].Time += 30 * ms
	h.addEvent("stall", end, record.Event{Kind: kind, Boot: boot, Start: start})
}

// addUnappliedWrite adds a committed proposal that no replica applies, and the loss of the majority.
func (h history) addUnappliedWrite(lossTime time.Duration) {
	h.addCall("unapplied", 70*ms, 80*ms, record.Event{
		Operation: record.Propose, Entry: 92, Index: 99, Term: 3,
		Outcome: record.Committed, Class: record.ClassApplyTimeout, Text: "timeout",
	})
	h.addEvent("majority loss", lossTime, record.Event{Kind: record.MajorityLost})
}

// addIdleLeaderChange adds a job that starts in an undisturbed period, after a stall of another process.
func (h history) addIdleLeaderChange(stall time.Duration) {
	h.addEvent("undisturbed", 8000*ms, record.Event{Kind: record.Undisturbed, Start: 7000 * ms})
	h.addEvent("stall", 7400*ms, record.Event{Kind: record.Stall, Start: 7400*ms - stall})
	h.addEvent("idle job", 7500*ms, record.Event{Kind: record.JobStart, Boot: 2, Term: 4, Count: 5, Digest: 5})
}

// falsifications change the correct record. An empty rule means that the record stays correct.
var falsifications = []struct {
	name, rule string
	change     func(h history)
}{
	{"unchanged", "", func(history) {}},
	{"late call", "P1 bound", func(h history) { h["timeout"].Time++ }},
	{"call that never returns", "P1 bound", func(h history) { delete(h, "timeout") }},
	{"call ended by a kill", "", func(h history) { delete(h, "timeout"); h["tick"].Time = 290 * ms }},
	{"stall at the deadline", "", func(h history) { h.delayTimeout(record.Stall, 1, 295*ms, 329*ms) }},
	{"pause at the deadline", "", func(h history) { h.delayTimeout(record.Pause, 1, 200*ms, 329*ms) }},
	{"short stall", "P1 bound", func(h history) { h.delayTimeout(record.Stall, 1, 300*ms, 329*ms) }},
	{"early stall", "P1 bound", func(h history) { h.delayTimeout(record.Stall, 1, 120*ms, 250*ms) }},
	{"stall of another process", "P1 bound", func(h history) { h.delayTimeout(record.Stall, 2, 200*ms, 329*ms) }},
	{"stall measured twice", "P1 bound", func(h history) {
		h.delayTimeout(record.Stall, 1, 300*ms, 320*ms)
		h.addEvent("pause", 320*ms, record.Event{Kind: record.Pause, Start: 300 * ms})
	}},
	{"late Close", "close bound", func(h history) { h["close"].Time += 101 * ms }},
	{"wrong sentinel", "P1 error", func(h history) { h["timeout"].Class = record.ClassNotLeader }},
	{"retryable Unknown", "P1 error", func(h history) { h["timeout"].Class |= record.ClassRetryable }},
	{"Unknown without an error", "P1 error", func(h history) { h["timeout"].Class, h["timeout"].Text = 0, "" }},
	{"oversize accepted", "P1 error", func(h history) { h["first"].Bytes = record.MaxEntryBytes + 1 }},
	{"cancelled context accepted", "P1 error", func(h history) { h["first"].IsExpired = true }},
	{"NotLeader applied", "P1 not leader", func(h history) { h["first"].Outcome = record.NotLeader }},
	{"wrong index", "P1 position", func(h history) { h["first"].Index++ }},
	{"wrong term", "P1 position", func(h history) { h["first"].Term++ }},
	{"wrong value", "P1 value", func(h history) { h["first"].Value++ }},
	{"success before Apply", "P1 value", func(h history) { h["first"].Count = 0 }},
	{"lost entry", "P2 durability", func(h history) { h["first"].Entry = 77 }},
	{"lost last entry", "P2 durability", func(h history) { h["async 2"].Entry, h["async 2"].Index = 77, 99 }},
	{"diverged follower", "P2 order", func(h history) { h["batch 1 follower apply"].Entry = 3 }},
	{"regressing index", "P2 order", func(h history) {
		h["first apply"].Index, h["first follower apply"].Index = 50, 50
	}},
	{"wrong snapshot", "P2 state", func(h history) { h["restore"].Digest++ }},
	{"read of a future state", "P2 state", func(h history) { h["read"].Count++ }},
	{"invented entry", "P2 validity", func(h history) { delete(h, "first begin") }},
	{"duplicate", "at most once", func(h history) { h["async 2 apply"].Entry = 1 }},
	{"evicted client", "session", func(h history) { h["timeout"].Class |= record.ClassSessionLost }},
	{"incomplete record", "record", func(h history) { delete(h, "first follower apply") }},
	{"commit in another term", "P3 fence", func(h history) { h["async 1 begin"].Fence = 1 }},
	{"ended term accepts", "P3 ended term", func(h history) { h["async 1"].IsExpired = true }},
	{"reordered pipeline", "P3 call order", func(h history) { h["async 1 begin"].Predecessor = 5 }},
	{"interleaved batch", "P3 batch", func(h history) { h["batch 2 begin"].Predecessor = 1 }},
	{"partly refused batch", "P3 batch", func(h history) { h["batch 2"].Outcome = record.NotLeader }},
	{"early job", "P3 job start", func(h history) { h["next job"].Count, h["next job"].Digest = 4, 4 }},
	{"overlapping job", "P3 overlap", func(h history) { delete(h, "job end") }},
	{"two leaders", "P3 one leader", func(h history) { h["next job"].Boot, h["next job"].Term = 2, 2 }},
	{"no recovery", "P4 recovery", func(h history) { h["healed"].Time = 50 * ms }},
	{"slow recovery", "P4 recovery", func(h history) {
		h["healed"].Time = 50 * ms
		h.addWrite("late", 5050*ms, 6, 3, record.Event{Operation: record.Propose})
	}},
	{"goroutine leak", "P4 growth", func(h history) { h["growth"].After.Goroutines = goroutineAllowance + 1 }},
	{"thread leak", "P4 growth", func(h history) { h["growth"].After.Threads = threadAllowance + 1 }},
	{"heap leak", "P4 growth", func(h history) { h["growth"].After.HeapBytes = heapAllowanceBytes + 1 }},
	{"commit without a quorum", "P5 vote", func(h history) { h["window"].Start, h["window"].Time = 9*ms, 19*ms }},
	{"read without a quorum", "P5 vote", func(h history) { h["window"].Start = 49 * ms }},
	{"false loss", "P5 false loss", func(h history) { h["settled"].Time = 325 * ms }},
	{"call in a quiet period", "record", func(h history) { h["quiet"].Start = 99 * ms }},
	{"idle leader change", "idle leader", func(h history) { h.addIdleLeaderChange(49 * ms) }},
	{"idle leader change after a stall", "", func(h history) { h.addIdleLeaderChange(50 * ms) }},
	{"idle job restart", "", func(h history) {
		h.addIdleLeaderChange(0)
		h.addEvent("failure", 6900*ms, record.Event{Kind: record.JobEnd, Term: 3})
		h["idle job"].Boot, h["idle job"].Term = 1, 3
	}},
	{"slow idle election", "P4 idle election", func(h history) { h["election"].Time++ }},
	{"entry lost with the majority", "", func(h history) { h.addUnappliedWrite(90 * ms) }},
	{"entry lost before the majority", "P2 durability", func(h history) { h.addUnappliedWrite(940 * ms) }},
	{"commit after a lost majority", "P5 lost majority", func(h history) { h.addUnappliedWrite(69 * ms) }},
	{"read after a lost majority", "P5 lost majority", func(h history) {
		h.addEvent("majority loss", 49*ms, record.Event{Kind: record.MajorityLost})
	}},
	{"veto of a formed group", "formation", func(h history) {
		h.addEvent("veto", 950*ms, record.Event{Kind: record.Vetoed})
	}},
	{"second group commits", "P5 formation", func(h history) {
		h["window"].Rule, h["window"].Start, h["window"].Time = "P5 formation", 9*ms, 19*ms
	}},
	{"second group applies", "P2 order", func(h history) {
		h.addEvent("second", 960*ms, record.Event{Kind: record.Apply, Boot: 4, Entry: 91, Index: 2, Term: 1, Count: 1})
	}},
	{"stale read", "P6 stale read", func(h history) { h["read"].Count, h["read"].Digest = 4, 4 }},
	{"concurrent read", "", func(h history) { h["read"].Start, h["read"].Count, h["read"].Digest = 44*ms, 3, 3 }},
	{"write before its call", "P6 write order", func(h history) { h["first begin"].Time = 39 * ms }},
	{"direct observation", "process", func(h history) {
		h.addEvent("defect", 5*ms, record.Event{Kind: record.Defect, Rule: "process"})
	}},
}

func TestCheckReportsEachFalsification(t *testing.T) {
	for _, test := range falsifications {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory()
			test.change(h)
			var events []*record.Event
			for _, event := range h {
				events = append(events, event)
			}
			violations := Check(events, electionTimeout).Violations
			hasRule := slices.ContainsFunc(violations, func(v Violation) bool { return v.Rule == test.rule })
			if test.rule == "" && len(violations) > 0 || test.rule != "" && !hasRule {
				t.Errorf("expected rule %q, got %v", test.rule, violations)
			}
		})
	}
}
