package proposal

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/peer"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// testHost is a tracker and its replica, in a group with voters on hosts 1, 2 and 3. Host 3 never answers.
type testHost struct{ Tracker }

func newTestHost(id wire.HostID) *testHost {
	e := &raft.Environment{
		Host: id, Boot: wire.BootID(id), ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(uint64(id), 1)), Now: time.Hour,
		TicksPerRound: 1, GroupCount: 1, Limits: raft.Limits{
			AppendBytes: 1 << 20, GroupWindowBytes: 1 << 20, LinkWindowBytes: 1 << 20, FrameBytes: 1 << 20,
			MemoryBytes: 1 << 26,
		},
	}
	first := wire.Position{Index: 1, Term: 1}
	replica := raft.NewReplica(e, &wire.StoredGroup{
		ID: 1, HardState: wire.HardState{Replica: wire.ReplicaID(id), Term: 1}, LastIndex: 1, CommitIndex: 1,
		TermStarts: []wire.Position{first},
		Memberships: []*wire.Membership{{Position: first, Lineage: 1, Voters: []wire.Member{
			{Host: 1, Replica: 1}, {Host: 2, Replica: 2}, {Host: 3, Replica: 3},
		}}},
	})
	replica.Start()
	h := &testHost{}
	h.Start(&Host{
		Environment: e, Peers: peer.NewTable(e, wire.BootID(id), &wire.StoredHost{}, nil, false),
		Monitor: new(health.NewMonitor(e.Now, e.ElectionTimeout)), CommitLatency: &health.Histogram{},
	}, replica, task.NewGroup(1, nil))
	return h
}

func electLeader(t *testing.T) (leader, follower *testHost) {
	leader = newTestHost(1)
	follower = newTestHost(2)
	leader.host.Environment.Now = leader.raft.GetDeadline()
	leader.raft.HandleDeadline()
	exchangeMessages(leader, follower)
	if !leader.raft.IsLeader() || !follower.raft.CanForward() {
		t.Fatal("host 1 does not lead host 2")
	}
	return leader, follower
}

func exchangeMessages(first, second *testHost) {
	for range 10 {
		first.sendMessages(second)
		second.sendMessages(first)
	}
}

// sendMessages flushes h, completes its write, and delivers its messages for receiver.
func (h *testHost) sendMessages(receiver *testHost) {
	h.Flush(false)
	h.raft.TakeWrite()
	h.raft.HandleWritten()
	h.Flush(false)
	link := h.host.Environment.GetLink(receiver.host.Environment.Host)
	from := receiver.host.Environment.GetLink(h.host.Environment.Host)
	for lane, buffer := range link.Buffers {
		link.Buffers[lane] = nil
		for messages := wire.NewDecoder(buffer); messages.Len() > 0; {
			var envelope wire.Envelope
			switch body := wire.NewDecoder(wire.DecodeMessage(&messages, &envelope)); envelope.Kind {
			case wire.KindForward:
				receiver.HandleForward(from, &envelope, wire.DecodeForward(&body))
			case wire.KindForwardRejection:
				receiver.HandleForwardRejection(wire.DecodeForwardRejection(&body))
			default:
				receiver.raft.Step(from, &envelope, &body)
			}
		}
	}
}

func (h *testHost) submitCall(call *request.Request) *request.Request {
	call.StartedAt = h.host.Environment.Now
	h.Submit(call, &Faults{})
	return call
}

func checkResult(t *testing.T, call *request.Request, outcome request.Outcome, err error) {
	t.Helper()
	if result := call.GetResult(); !call.IsDone() || result.Outcome != outcome || !errors.Is(result.Err, err) {
		t.Errorf("the call has the result %+v, expected outcome %d and error %v", *result, outcome, err)
	}
}
