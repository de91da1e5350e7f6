package proposal

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// electLeaderUnderCeiling returns a leader whose ceiling admits one ordinary proposal at a time.
func electLeaderUnderCeiling(t *testing.T) (leader, follower *testHost) {
	leader, follower = electLeader(t)
	flooded, e := admission.Window{Host: &leader.host.Load}, leader.host.Environment
	for _, latency := range []time.Duration{time.Millisecond, time.Second, time.Second} {
		e.Now += 2 * latency
		flooded.AddHighBytes(0)
		flooded.Complete(e.Now, e.ElectionTimeout, admission.Completion{CommitLatency: latency})
		flooded.Take(1 << 20)
		flooded.IsBelowCeiling()
	}
	follower.host.Environment.Now = e.Now
	return leader, follower
}

func TestProposalDoesNotPassOneThatTheCeilingHasHeld(t *testing.T) {
	leader, _ := electLeaderUnderCeiling(t)
	firstIndex := leader.raft.GetLastIndex() + 1
	leader.submitCall(&request.Request{Data: []byte("a")})
	leader.submitCall(&request.Request{Data: []byte("b")})
	leader.submitCall(&request.Request{Data: []byte(strings.Repeat("h", 2000)), Priority: request.PriorityHigh}) // raises the limit
	leader.submitCall(&request.Request{Data: []byte("c")})
	leader.Flush(false)
	var order []byte
	for _, entry := range leader.raft.GetEntries(firstIndex) {
		if entry.Data[0] != 'h' {
			order = append(order, entry.Data[0])
		}
	}
	if len(order) == 0 || !strings.HasPrefix("abc", string(order)) {
		t.Errorf("the ordinary proposals were appended in the order %q, expected a prefix of \"abc\"", order)
	}
}

func TestOnlyHighProposalsPassTheCeiling(t *testing.T) {
	leader, follower := electLeaderUnderCeiling(t)
	lastIndex := leader.raft.GetLastIndex()
	for _, call := range []*request.Request{{}, {}, {Priority: request.PriorityHigh}, {Priority: request.PriorityHigh}} {
		leader.submitCall(call)
	}
	exchangeMessages(leader, follower)
	if count := leader.raft.GetLastIndex() - lastIndex; count != 3 || !leader.NeedsApplyProgress() {
		t.Fatalf("%d proposals were appended under a ceiling of %d bytes, expected one and the two high ones", count, leader.host.Load.GetCeiling())
	}
	leader.raft.SetApplied(leader.raft.GetCommit())
	leader.HandleApplied(false, false)
	if leader.Flush(false); leader.raft.GetLastIndex()-lastIndex != 4 {
		t.Error("the second ordinary proposal still waits after the first was applied")
	}
}

func TestDelegatedEntryIsCountedUntilItsCommitOrItsExpiry(t *testing.T) {
	for name, endDelegation := range map[string]func(leader, follower *testHost){
		"commit": exchangeMessages,
		"expiry": func(leader, _ *testHost) {
			leader.host.Environment.Now += 2 * time.Second
			leader.ExpireRequests()
		},
		"stop": func(leader, _ *testHost) { leader.AbortRequests(request.ErrClosed) },
	} {
		leader, follower := electLeader(t)
		leader.HandleDelegation(leader.host.Environment.GetLink(3), &wire.Envelope{Term: leader.raft.GetTerm()},
			wire.Forward{Entries: []wire.Entry{{Kind: wire.EntryCommand, Origin: wire.AttemptID{Boot: 3, Sequence: 1}}}})
		before := leader.host.CountDelegated()
		if endDelegation(leader, follower); before != 1 || leader.host.CountDelegated() != 0 {
			t.Errorf("the count is %d before the %s and %d after it, expected 1 and 0", before, name, leader.host.CountDelegated())
		}
	}
}
