package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// recordRandomHistory records a valid history with retries, concurrent operations, restarts and snapshots. Host 1
// applies every entry at least once.
func recordRandomHistory(f *fixture, random *rand.Rand, stepCount int) {
	const workerCount = 3
	var values [workerCount]uint64
	var replies []func() // operations that have taken effect, but whose reply the client has not received
	deferReply := func(ticket Ticket, attempt Attempt) {
		attempt.Outcome, attempt.Start = Committed, f.now
		replies = append(replies, func() {
			attempt.End = f.now
			ticket.RecordAttempt(attempt)
		})
	}
	for range stepCount {
		f.advanceClock(time.Duration(random.IntN(200)) * time.Microsecond)
		host, worker := random.IntN(testHostCount), random.Uint32N(workerCount)
		switch draw := random.IntN(1000); {
		case draw < 250:
			write := f.beginWrite(worker)
			entry := f.appendEntry(write.entry)
			values[worker] = entry.Index
			deferReply(write.Ticket, Attempt{Index: entry.Index, Term: entry.Term})
		case draw < 500:
			ticket := f.client.BeginRequest(Request{Group: testGroup, Worker: worker, Intended: f.now, Read: true})
			deferReply(ticket, Attempt{Value: values[worker], Index: f.index})
		case draw < 520:
			values[worker] = f.commitRetriedWrite(worker, []Outcome{Unknown, NoReply, Committed}[host]).Index
		case draw < 530:
			f.startTerm()
			f.applyLog(host)
			f.replicas[host].RecordJobStart("job", f.term)
			f.appendEntry(Entry{JobTerm: f.term})
			f.replicas[host].RecordJobEnd("job", f.term)
		case draw < 531:
			f.restartHost(host)
		case draw < 545:
			f.applyLog(1)
			f.sendSnapshot(1, host)
		case draw < 560:
			f.applyLog(host)
		case len(replies) > 0:
			i := random.IntN(len(replies))
			replies[i]()
			replies = slices.Delete(replies, i, i+1)
		}
	}
	for _, reply := range replies {
		reply()
	}
}

func TestValidRandomHistoriesPass(t *testing.T) {
	for seed := range uint64(12) {
		machineCount := int(seed%3) + 1
		t.Run(fmt.Sprintf("seed %d on %d machines", seed, machineCount), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, machineCount)
			recordRandomHistory(f, rand.New(rand.NewPCG(seed, 0)), 10_000)
			findings := &f.checkHistory().Findings
			expectFindings(t, findings, nil, nil)
			for _, rule := range []Rule{RuleCommittedEntry, RuleJobTerm, RuleJobStart, RuleReadValue, RulePorcupine} {
				if findings[rule].Checked < 50 {
					t.Errorf("rule %q checked %d cases; expected at least 50", rule, findings[rule].Checked)
				}
			}
		})
	}
}

// TestAnyAlteredEntryIsDetected changes one field of one entry for one replica, wherever the replica's machine is.
func TestAnyAlteredEntryIsDetected(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newFixture(t, int(seed%3)+1)
		recordRandomHistory(f, random, 500)
		f.applyLog(0, 1, 2)
		entry := &f.log[random.IntN(len(f.log))]
		*[]*uint64{&entry.Index, &entry.Term, &entry.RequestID}[random.IntN(3)]++
		f.restartHost(random.IntN(testHostCount))
		if findings := f.checkHistory().Findings; findings[RuleReplicaAgreement].Failed == 0 {
			t.Errorf("seed %d: altered entry %+v gave no violation", seed, *entry)
		}
	}
}
