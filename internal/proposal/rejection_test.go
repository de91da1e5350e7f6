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
