package history

import (
	"testing"
	"time"
)

func (f *fixture) recordSessionAttempt(write pendingWrite, outcome Outcome, entry Entry) {
	f.recordAttempt(write.Ticket, Attempt{Outcome: outcome, Index: entry.Index, Term: entry.Term, HasSession: true})
}

func TestEveryReplyInASessionIsChecked(t *testing.T) {
	repeatReply := func(modify func(*Attempt)) func(*fixture) {
		return func(f *fixture) {
			write := f.beginWrite(1)
			entry := f.appendEntry(write.entry)
			f.recordSessionAttempt(write, Committed, entry)
			repeated := Attempt{Outcome: Committed, Index: entry.Index, Term: entry.Term, HasSession: true}
			modify(&repeated)
			f.recordAttempt(write.Ticket, repeated)
		}
	}
	retryAfterAnotherWrite := func(firstOutcome Outcome) func(*fixture) {
		return func(f *fixture) {
			write := f.beginWrite(1)
			entry := f.appendEntry(write.entry)
			f.recordSessionAttempt(write, firstOutcome, Entry{})
			f.commitWrite(2)
			f.recordSessionAttempt(write, Committed, entry)
		}
	}
	runCases(t, 1, []historyCase{
		{name: "equal reply", record: repeatReply(func(*Attempt) {})},
		{name: "another index", failed: []Rule{RuleCommittedEntry}, record: repeatReply(func(a *Attempt) { a.Index++ })},
		{name: "another term", failed: []Rule{RuleCommittedEntry}, record: repeatReply(func(a *Attempt) { a.Term++ })},
		{name: "late reply", failed: []Rule{RuleCallDuration},
			record: repeatReply(func(a *Attempt) { a.CallDuration = 2001 * time.Millisecond })},
		{name: "entry of an Unknown attempt", record: retryAfterAnotherWrite(Unknown)},
		{name: "entry of a NotLeader attempt", failed: []Rule{RuleRealTimeOrder}, record: retryAfterAnotherWrite(NotLeader)},
		{name: "Unknown applied beside its retry", failed: []Rule{RuleApplyCount}, record: func(f *fixture) {
			write := f.beginWrite(1)
			f.recordSessionAttempt(write, Unknown, f.appendEntry(write.entry))
			f.recordSessionAttempt(write, Committed, f.appendEntry(write.entry))
		}},
	})
}

func TestWriteMustModifyThePreviousWrite(t *testing.T) {
	modifyVersion := func(selectVersion func(first, second Entry) uint64) func(*fixture) {
		return func(f *fixture) {
			first, second := f.commitWrite(1), f.commitWrite(1)
			f.commitWrite(2)
			write := f.beginWrite(1)
			entry := f.appendEntry(write.entry)
			f.recordAttempt(write.Ticket, Attempt{
				Outcome: Committed, Index: entry.Index, Term: entry.Term, HasSession: true, Value: 1 + selectVersion(first, second),
			})
		}
	}
	failed := []Rule{RuleReadValue}
	runCases(t, 1, []historyCase{
		{name: "previous write", record: modifyVersion(func(_, second Entry) uint64 { return second.Index })},
		{name: "lost update", failed: failed, record: modifyVersion(func(first, _ Entry) uint64 { return first.Index })},
		{name: "initial value", failed: failed, record: modifyVersion(func(_, _ Entry) uint64 { return 0 })},
		{name: "another key", failed: failed, record: modifyVersion(func(_, second Entry) uint64 { return second.Index + 1 })},
	})
}
