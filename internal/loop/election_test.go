package loop

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// restartedHost is a loop with an election timeout of one second, whose groups have voters on hosts 1, 2 and 3.
type restartedHost struct {
	*Loop
	groups []*Group
	input  Input
}

// newRestartedHost returns a host that has recovered groupCount logs of lastIndex entries, none known to be committed.
// It has found both of its peers down.
func newRestartedHost(host wire.HostID, groupCount int, lastIndex uint64) *restartedHost {
	first := wire.Position{Index: 1, Term: 1}
	membership := &wire.Membership{Position: first, Lineage: 1, Voters: []wire.Member{
		{Host: 1, Replica: 1}, {Host: 2, Replica: 2}, {Host: 3, Replica: 3},
	}}
	h, stored := &restartedHost{}, &wire.StoredHost{}
	h.input.Events = []Event{PeerDown{host%3 + 1}, PeerDown{(host+1)%3 + 1}}
	for i := range groupCount {
		group := NewGroup(wire.GroupID(i+1), nil)
		h.groups, h.input.Events = append(h.groups, group), append(h.input.Events, StartGroup{group})
		stored.Groups = append(stored.Groups, wire.StoredGroup{
			ID: group.ID, HardState: wire.HardState{Replica: wire.ReplicaID(host), Term: 1}, LastIndex: lastIndex,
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
	for _, task := range output.Tasks {
		if read, isRead := task.(*ReadEntriesTask); isRead {
			read.Err, h.input.Events = readErr, append(h.input.Events, read)
			readCount++
		}
	}
	for _, frame := range output.Frames {
		if peer != nil && frame.Peer == peer.config.Host {
			frame.Peer, frame.Data = h.config.Host, append([]byte(nil), frame.Data...)
			peer.input.Frames = append(peer.input.Frames, frame)
		}
	}
	return readCount
}

// Every campaign stays open, and its retransmissions compete with the groups that have yet to start one.
func TestElectionTimersRunAtABoundedRate(t *testing.T) {
	const groupCount, burstCount, countPerMillisecond = 4000, 2048, 5
	h := newRestartedHost(1, groupCount, 1)
	h.runStep(nil, nil) // starts the groups and arms their timers
	for elapsed := 1; elapsed <= 500; elapsed++ {
		h.runStep(nil, nil)
		campaignCount := 0
		for _, group := range h.groups {
			if group.GetView().IsCampaigning {
				campaignCount++
			}
		}
		limit := burstCount + countPerMillisecond*(elapsed-1)
		// The timers run in batches, a few milliseconds apart.
		if least := min(groupCount, limit-4*countPerMillisecond); campaignCount > limit || campaignCount < least {
			t.Fatalf("%d groups campaign after %d ms, expected %d to %d", campaignCount, elapsed, least, limit)
		}
	}
}

// electLeaderWithUnreadableLog runs a group whose leader needs entries from its disk for its only live follower. It
// returns once the first read has failed with readErr, with a function that runs both hosts for a millisecond.
func electLeaderWithUnreadableLog(t *testing.T, readErr error) (group *Group, advance func()) {
	leader, follower := newRestartedHost(1, 1, 5), newRestartedHost(2, 1, 1)
	readCount := 0
	advance = func() {
		readCount += leader.runStep(follower, readErr)
		follower.runStep(leader, nil)
	}
	for i := 0; i < 3000 && readCount == 0; i++ {
		advance()
	}
	if view := leader.groups[0].GetView(); readCount == 0 || !view.IsLeader {
		t.Fatalf("host 1 has started %d reads and has the state %+v, expected a leader", readCount, view.State)
	}
	advance()
	return leader.groups[0], advance
}

// The follower's campaigns would otherwise make the newer log campaign at once, win, and fail again.
func TestLeaderWithDamagedEntriesAbstains(t *testing.T) {
	group, advance := electLeaderWithUnreadableLog(t, wal.ErrCorrupt)
	for elapsed := range 1000 {
		view := group.GetView()
		if view.IsLeader || view.IsCampaigning || elapsed > 100 && !errors.Is(view.Err, errLogUnreadable) {
			t.Fatalf("the state is %+v after %d ms, expected a follower that reports the damage", view.State, elapsed)
		}
		advance()
	}
	for elapsed := 0; !group.GetView().IsLeader; elapsed++ {
		if elapsed == 1000 {
			t.Fatal("the replica with the newest log has not led again after two election timeouts")
		}
		advance()
	}
}

func TestLeaderKeepsItsTermAfterATransientReadError(t *testing.T) {
	group, advance := electLeaderWithUnreadableLog(t, errors.New("too many open files"))
	for elapsed := range 2000 {
		if view := group.GetView(); !view.IsLeader {
			t.Fatalf("the state is %+v after %d ms, expected a leader", view.State, elapsed)
		}
		advance()
	}
}
