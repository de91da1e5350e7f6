package loop

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host.CheckSafeToStop reads Group.Redundant after half an election timeout. The leader's heartbeat may take three of
// those five ticks, so an idle follower cannot wait for its own next round to publish it.
func TestIdleFollowerPublishesRedundancyWithinOneTick(t *testing.T) {
	h := newRestartedHost(1, 2, 1)
	h.config.GroupsPerTick = 1
	h.runStep(nil, nil)
	r := h.replicas[1]
	r.raft.Applied = 1
	for sequence := uint64(1); sequence <= 12; sequence++ {
		expected := sequence%2 == 1
		envelope := wire.Envelope{Group: 1, Term: 1, From: 2, To: 1, Lineage: 1}
		messages := wire.AppendMessage(nil, &envelope, wire.Heartbeat{Redundant: expected})
		data := wire.FinishFrame(messages, &wire.FrameInfo{Boot: 2, Sequence: sequence})
		h.input.Frames = append(h.input.Frames, Frame{Peer: 2, Data: data})
		for elapsed := range 700 {
			h.runStep(nil, nil)
			if actual := r.group.Redundant.Load(); elapsed == 125 && actual != expected {
				t.Fatalf("Redundant is %t 125 ms after heartbeat %d, expected %t", actual, sequence, expected)
			}
		}
		if !r.isIdle || h.environment.TicksPerRound != maxTicksPerRound {
			t.Fatalf("isIdle is %t with %d ticks a round, expected true with %d",
				r.isIdle, h.environment.TicksPerRound, maxTicksPerRound)
		}
	}
}
