package check

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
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

// addFork adds a new log that keeps three entries, by the method in text, and a job, a write and a read in it.
func (h history) addFork(text string) {
	h.addEvent("fork", 7000*ms, record.Event{Kind: record.Fork, Text: text, Start: 39 * ms, CommitIndex: 13})
	h.addEvent("fork restore", 7010*ms, record.Event{Kind: record.Restore, Boot: 4, Count: 3, Digest: 3})
	h.addCall("fork read", 7011*ms, 7012*ms, record.Event{Operation: record.ReadBarrier, Count: 3, Digest: 3})
	h.addEvent("fork job", 7020*ms, record.Event{Kind: record.JobStart, Boot: 4, Term: 4, Count: 3, Digest: 3})
	h.addCall("fork write", 7030*ms, 7040*ms, record.Event{
		Operation: record.Propose, Entry: 80, Outcome: record.Unknown, Class: record.ClassUnknown, Text: "timeout",
	})
	h.addEvent("fork apply", 7035*ms, record.Event{
		Kind: record.Apply, Boot: 4, Entry: 80, Index: 50, Term: 4, Count: 4, Digest: 80,
	})
}

// addSecondRestore restores the same backup again, and starts a job of term.
func (h history) addSecondRestore(term uint64) {
	h.addFork(record.ForkByRestore)
	h.addEvent("second fork", 7100*ms, *h["fork"])
	h.addEvent("second job", 7110*ms, record.Event{Kind: record.JobStart, Boot: 5, Term: term, Count: 3, Digest: 3})
}

// addStaleRead adds a recovery, and a read on a host that runs on its disk from before it.
func (h history) addStaleRead(errorText string) {
	h.addFork(record.ForkByRecovery)
	h.addEvent("majority loss", 6990*ms, record.Event{Kind: record.MajorityLost})
	h.addEvent("stale", 7300*ms, record.Event{Kind: record.StaleHost, Boot: 6, Start: 7200 * ms})
	h.addCall("stale read", 7210*ms, 7220*ms, record.Event{
		Operation: record.ReadBarrier, Boot: 6, Count: 5, Digest: 5, Text: errorText,
	})
	h["stale read begin"].Host = 6
}

// addAcceptedLoss adds an empty log, and a read that finds the state with count.
func (h history) addAcceptedLoss(count uint64) {
	h.addEvent("fork", 7000*ms, record.Event{Kind: record.Fork, Text: record.ForkByAcceptance})
	h.addEvent("fork job", 7020*ms, record.Event{Kind: record.JobStart, Boot: 4, Term: 100})
	h.addCall("fork read", 7030*ms, 7040*ms, record.Event{Operation: record.ReadBarrier, Count: count, Digest: count})
}

// addUnsafeAnswer adds a CheckSafeToStop that returns nil on a host that the group needs from start on.
func (h history) addUnsafeAnswer(start time.Duration) {
	h.addEvent("unsafe", 7200*ms, record.Event{Kind: record.Unsafe, Start: start})
	h.addCall("check", 7100*ms, 7150*ms, record.Event{Operation: record.CheckSafeToStop})
}

// addStuckClose makes Close last for duration, and blocks a state machine on host meanwhile.
func (h history) addStuckClose(host uint64, duration time.Duration) {
	h["close"].Time = h["close"].Start + duration
	h.addEvent("stuck", 4000*ms, record.Event{Kind: record.StuckApply, Boot: host, Start: 390 * ms})
}

// addChild ends a child of the first job at end.
func (h history) addChild(end time.Duration) {
	h["job"].Call, h["next job"].Call = 101, 102
	h.addEvent("child", end, record.Event{Kind: record.ChildEnd, Call: 101})
}

// addObservations adds correct answers of Watch, WaitApplied and MinAppVersion. Host 1 is upgraded to version 7.
func (h history) addObservations() {
	h.addEvent("watched", 25*ms, record.Event{Kind: record.Watched, Term: 2, Value: 1, Index: 11, Count: 1, Digest: 1})
	h.addEvent("next watched", 26*ms, record.Event{Kind: record.Watched, Term: 3})
	h.addEvent("awaited", 39*ms, record.Event{Kind: record.Awaited, Index: 13, Count: 3, Digest: 3})
	h.addEvent("launch", 0, record.Event{Kind: record.Launch})
	h["upgrade"] = &record.Event{Kind: record.Launch, Time: 70 * ms, Host: 1, Boot: 7}
	h.addEvent("version", 80*ms, record.Event{Kind: record.MinAppVersion, Value: 7})
}

// A falsification changes the correct record. An empty rule means that the record stays correct.
type falsification struct {
	name, rule string
	change     func(h history)
}

var falsifications = []falsification{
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
	{"evicted client", "session", func(h history) { h["timeout"].Class |= record.ClassClientEvicted }},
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
	{"second group commits", "P5 formation", func(h history) {
		h["window"].Rule, h["window"].Start, h["window"].Time = "P5 formation", 9*ms, 19*ms
	}},
	{"second group applies", "P2 order", func(h history) {
		h.addEvent("second", 960*ms, record.Event{Kind: record.Apply, Boot: 4, Entry: 91, Index: 2, Term: 1, Count: 1})
	}},
	{"stale read", "P6 stale read", func(h history) { h["read"].Count, h["read"].Digest = 4, 4 }},
	{"concurrent read", "", func(h history) { h["read"].Start, h["read"].Count, h["read"].Digest = 44*ms, 3, 3 }},
	{"write before its call", "P6 write order", func(h history) { h["first begin"].Time = 39 * ms }},
	{"WaitReady before Apply", "P6 stale read", func(h history) {
		h["read"].Operation, h["read"].Count, h["read"].Digest = record.WaitReady, 4, 4
	}},
	{"restore", "", func(h history) { h.addFork(record.ForkByRestore) }},
	{"job reuses a term", "fork term", func(h history) { h.addFork(record.ForkByRestore); h["fork job"].Term = 3 }},
	{"entry reuses a term", "fork term", func(h history) { h.addFork(record.ForkByRecovery); h["fork apply"].Term = 3 }},
	{"second restore", "", func(h history) { h.addSecondRestore(5) }},
	{"second restore reuses a term", "fork term", func(h history) { h.addSecondRestore(4) }},
	{"outdated backup", "fork durability", func(h history) { h.addFork(record.ForkByRestore); h["fork"].Start = 46 * ms }},
	{"restore of an earlier state", "P6 stale read", func(h history) {
		h.addFork(record.ForkByRestore)
		h["fork read"].Count, h["fork read"].Digest = 2, 2
	}},
	{"recovery keeps the source's last term", "", func(h history) {
		h.addFork(record.ForkByRecovery)
		h["fork"].CommitIndex, h["fork"].Index, h["fork"].Term = 11, 13, 2
	}},
	{"recovery drops an entry of the source", "P2 order", func(h history) {
		h.addFork(record.ForkByRecovery)
		h["fork"].Index, h["fork"].Term = 14, 2
	}},
	{"stale host refuses", "", func(h history) { h.addStaleRead("timeout") }},
	{"stale host serves", "P5 lost majority", func(h history) { h.addStaleRead("") }},
	{"accepted loss", "", func(h history) { h.addAcceptedLoss(0) }},
	{"old term after an accepted loss", "fork term", func(h history) {
		h.addAcceptedLoss(0)
		h["fork job"].Term = 1
	}},
	{"old state after an accepted loss", "P2 state", func(h history) { h.addAcceptedLoss(5) }},
	{"unsafe to stop", "safe to stop", func(h history) { h.addUnsafeAnswer(7100 * ms) }},
	{"unsafe only after the call began", "", func(h history) { h.addUnsafeAnswer(7101 * ms) }},
	{"refusal", "", func(h history) { h["refused"].Class |= record.ClassOverloaded | record.ClassRetryable }},
	{"refusal that is not retryable", "overload", func(h history) { h["refused"].Class |= record.ClassOverloaded }},
	{"refusal that is Unknown", "overload", func(h history) { h["timeout"].Class |= record.ClassOverloaded }},
	{"refusal of a second attempt", "", func(h history) {
		h["timeout"].Class, h["timeout"].HasNewTerm = record.ClassUnknown|record.ClassOverloaded, true
	}},
	{"commit beside an overload", "", func(h history) { h["healed"].Kind = record.Overloaded }},
	{"commit only on another host", "fairness", func(h history) {
		h["healed"].Kind, h["healed"].Host = record.Overloaded, 2
	}},
	{"Close with a stuck state machine", "", func(h history) { h.addStuckClose(1, 2400*ms) }},
	{"late Close with a stuck state machine", "close bound", func(h history) { h.addStuckClose(1, 2401*ms) }},
	{"late Close with one stuck elsewhere", "close bound", func(h history) { h.addStuckClose(2, 601*ms) }},
	{"child", "", func(h history) { h.addChild(62 * ms) }},
	{"child outlasts its run", "P3 child", func(h history) { h.addChild(64 * ms) }},
	{"membership call through an ended term", "P3 ended term", func(h history) {
		h.addCall("add", 70*ms, 80*ms, record.Event{Operation: record.TermAddMember, Fence: 2, IsExpired: true})
	}},
	{"terms above UsedTerm", "", func(h history) { h.addFork(record.ForkByRestore); h["fork"].Value = 3 }},
	{"UsedTerm is reused", "used term", func(h history) { h.addFork(record.ForkByRecovery); h["fork"].Value = 4 }},
	{"observations", "", history.addObservations},
	{"Watch names another leader", "watch", func(h history) { h.addObservations(); h["watched"].Value = 2 }},
	{"Watch regresses", "watch", func(h history) { h.addObservations(); h["next watched"].Term = 1 }},
	{"Watch is ahead of Apply", "watch", func(h history) { h.addObservations(); h["watched"].Index++ }},
	{"WaitApplied is early", "wait applied", func(h history) { h.addObservations(); h["awaited"].Index++ }},
	{"version too high", "app version", func(h history) { h.addObservations(); h["version"].Value++ }},
	{"version before the upgrade", "app version", func(h history) { h.addObservations(); h["upgrade"].Time = 99 * ms }},
	{"expected eviction", "", func(h history) {
		h["timeout"].Class, h["timeout"].IsSessionInvalid = record.ClassUnknown|record.ClassClientEvicted, true
	}},
	{"evicted client's entry applies", "eviction", func(h history) { h["first begin"].IsSessionInvalid = true }},
	{"direct observation", "process", func(h history) {
		h.addEvent("defect", 5*ms, record.Event{Kind: record.Defect, Rule: "process"})
	}},
}

func TestCheckReportsEachFalsification(t *testing.T) {
	for _, test := range slices.Concat(falsifications, replicaFalsifications) {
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
