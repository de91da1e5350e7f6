package proposal

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func (h *testHost) submitCommand() *request.Request {
	return h.submitCall(&request.Request{Kind: request.KindPropose, EntryKind: wire.EntryCommand, Data: []byte("command")})
}

// rejectForwards flushes follower, and has the leader h reject what that forwards. The rejections are not delivered yet.
func (h *testHost) rejectForwards(follower *testHost) {
	follower.Flush(false)
	link := follower.host.Environment.GetLink(h.host.Environment.Host)
	messages := wire.NewDecoder(link.Buffers[wire.LaneData])
	link.Buffers[wire.LaneData] = nil
	for messages.Len() > 0 {
		var envelope wire.Envelope
		if body := wire.NewDecoder(wire.DecodeMessage(&messages, &envelope)); envelope.Kind == wire.KindForward {
			h.host.HandleForward(nil, h.host.Environment.GetLink(follower.host.Environment.Host), &envelope, wire.DecodeForward(&body))
		}
	}
}

// checkCommitOrder checks that calls have committed, in ascending order of index.
func checkCommitOrder(t *testing.T, h *testHost, calls ...*request.Request) {
	t.Helper()
	committed := h.proposals.committed.GetItems()
	if len(committed) != len(calls) {
		t.Fatalf("%d calls have committed, expected %d", len(committed), len(calls))
	}
	for i, call := range calls {
		if committed[i].request != call {
			t.Errorf("call %d has not committed at position %d of the commit order", i, i)
		}
	}
}

func TestLaterCommandsDoNotPassRejectedOnes(t *testing.T) {
	leader, follower := electLeader(t)
	calls := []*request.Request{follower.submitCommand(), follower.submitCommand()}
	for range 2 {
		follower.EnableRetries()
		leader.rejectForwards(follower)
		leader.sendMessages(follower)
	}
	calls = append(calls, follower.submitCommand())
	exchangeMessages(leader, follower)
	follower.EnableRetries()
	exchangeMessages(leader, follower)
	checkCommitOrder(t, follower, calls...)
}

func TestRejectedCommandIsNotRepeatedAfterALaterOneWasAccepted(t *testing.T) {
	leader, follower := electLeader(t)
	rejected := follower.submitCommand()
	leader.rejectForwards(follower)
	accepted := follower.submitCommand()
	follower.sendMessages(leader)
	leader.sendMessages(follower)
	follower.EnableRetries()
	exchangeMessages(leader, follower)
	checkCommitOrder(t, follower, accepted)
	checkResult(t, rejected, request.NotLeader, request.ErrForwardLost)
}

func TestForwardingResumesAfterARejectionAndALostAttempt(t *testing.T) {
	leader, follower := electLeader(t)
	follower.submitCommand()
	leader.rejectForwards(follower)
	leader.sendMessages(follower)
	follower.EnableRetries()
	follower.Flush(false)
	follower.host.Environment.GetLink(1).Buffers[wire.LaneData] = nil
	later := follower.submitCommand()
	follower.host.Environment.Now += time.Second / 4
	exchangeMessages(leader, follower)
	checkCommitOrder(t, follower, later)
}

// The transfer ends while the rejection of the first command and the second command are on their way.
func TestFailedTransferRefusesNoForwardedCommand(t *testing.T) {
	leader, follower := electLeader(t)
	follower.raft.SetApplied(follower.raft.GetCommit())
	leader.submitCommand() // the follower's response says that it can lead
	exchangeMessages(leader, follower)
	leader.raft.RequestTransfer(2)
	leader.Flush(false)
	if leader.raft.CheckAdmission(leader.raft.GetTerm(), 0) != wire.RejectionRetry {
		t.Fatal("the transfer does not hold proposals")
	}
	link := leader.host.Environment.GetLink(2)
	clear(link.Buffers[:]) // drops TimeoutNow
	first := follower.submitCommand()
	follower.sendMessages(leader)
	link.Down = true
	leader.Flush(false)
	link.Down = false
	second := follower.submitCommand()
	follower.sendMessages(leader)
	exchangeMessages(leader, follower)
	leader.host.Environment.Now += time.Second / 4
	follower.EnableRetries()
	exchangeMessages(leader, follower)
	checkCommitOrder(t, follower, first, second)
}
