package loop

import (
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// restartedHost is a loop with an election timeout of one second, whose groups have voters on hosts 1, 2 and 3.
type restartedHost struct {
	*Loop
	groups []*task.Group
	input  Input
}

// newRestartedHost returns a host that has recovered groupCount logs of lastIndex entries, none known to be committed.
// It has found both of its peers down.
func newRestartedHost(host wire.HostID, groupCount int, lastIndex uint64) *restartedHost {
	return newRestartedHostWithCommit(host, groupCount, lastIndex, 0)
}

func newRestartedHostWithCommit(host wire.HostID, groupCount int, lastIndex, commitIndex uint64) *restartedHost {
	first := wire.Position{Index: 1, Term: 1}
	membership := &wire.Membership{Position: first, Lineage: 1, Voters: []wire.Member{
		{Host: 1, Replica: 1}, {Host: 2, Replica: 2}, {Host: 3, Replica: 3},
	}}
	h := &restartedHost{}
	stored := &wire.StoredHost{State: wire.HostState{Incarnation: 1}}
	h.input.Events = []Event{PeerDown{host%3 + 1}, PeerDown{(host+1)%3 + 1}}
	for i := range groupCount {
		group := task.NewGroup(wire.GroupID(i+1), nil)
		h.groups = append(h.groups, group)
		h.input.Events = append(h.input.Events, StartGroup{Group: group})
		stored.Groups = append(stored.Groups, wire.StoredGroup{
			ID: group.ID, HardState: wire.HardState{Replica: wire.ReplicaID(host), Term: 1}, LastIndex: lastIndex, CommitIndex: commitIndex,
			TermStarts: []wire.Position{first}, Memberships: []*wire.Membership{membership},
		})
	}
	h.Loop = New(Config{
		Host: host, ElectionTimeout: time.Second, Random: rand.New(rand.NewPCG(uint64(host), 1)),
		Limits: GetDefaultLimits(256<<20, 64<<10),
	}, stored, time.Hour)
	return h
}

// runStep runs a step one millisecond after the previous one. Its write succeeds, its log reads fail with readErr, and
// its frames are lost unless they are for peer, which may be nil.
func (h *restartedHost) runStep(peer *restartedHost, readErr error) (readCount int) {
	input := h.input
	h.input = Input{}
	output := h.Step(h.environment.Now+time.Millisecond, &input)
	if output.Write.Batch != nil {
		h.input.Events = append(h.input.Events, WriteResult{Number: output.Write.Number})
	}
	for _, work := range output.Tasks {
		if read, isRead := work.(*task.ReadEntries); isRead {
			read.Err = readErr
			h.input.Events = append(h.input.Events, Completed{read})
			readCount++
		}
	}
	for _, frame := range output.Frames {
		if peer != nil && frame.Peer == peer.config.Host {
			frame.Peer = h.config.Host
			frame.Data = append([]byte(nil), frame.Data...)
			peer.input.Frames = append(peer.input.Frames, frame)
		}
	}
	return readCount
}
