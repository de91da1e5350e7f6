package loop

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The other voter is down, so each slot of the window lasts until the first tick after its timeout.
func TestUnansweredCampaignsFillTheWindowInTurn(t *testing.T) {
	const groupCount, windowSize, minSlotMilliseconds, maxSlotMilliseconds = 4000, 250, 100, 200
	h := newRestartedHost(1, groupCount, 1)
	h.runStep(nil, nil) // starts the groups and arms their timers
	for elapsed := range 1000 {
		h.runStep(nil, nil)
		campaignCount := 0
		for _, group := range h.groups {
			if group.GetView().IsCampaigning {
				campaignCount++
			}
		}
		least, limit := windowSize*(1+elapsed/maxSlotMilliseconds), windowSize*(1+(elapsed+1)/minSlotMilliseconds)
		if campaignCount > limit || campaignCount < least {
			t.Fatalf("%d groups campaign after %d ms, expected %d to %d", campaignCount, elapsed, least, limit)
		}
	}
}

// The groups that wait for their creation must leave the loop, and the rate of elections, to the catalog.
func TestEmptyReplicasDelayNoElectionAndBecomeIdle(t *testing.T) {
	const emptyCount = 10_000
	h := newRestartedHost(1, 1, 1)
	lastIndex := len(h.input.Events) - 1
	storedStart := h.input.Events[lastIndex]
	h.input.Events = h.input.Events[:lastIndex]
	for id := range wire.GroupID(emptyCount) {
		h.input.Events = append(h.input.Events, StartGroup{Group: task.NewGroup(id+2, nil)})
	}
	h.runStep(nil, nil)
	h.input.Events = append(h.input.Events, storedStart)
	for range 10 {
		h.runStep(nil, nil)
	}
	if !h.groups[0].GetView().IsCampaigning {
		t.Errorf("the group that started after %d empty ones does not campaign after 10 ms", emptyCount)
	}
	for range 500 {
		h.runStep(nil, nil)
	}
	for id := range wire.GroupID(emptyCount) {
		if !h.replicas[id+2].isIdle {
			t.Fatalf("the empty replica of group %d has housekeeping at every tick", id+2)
		}
	}
}

// electLeaderWithUnreadableLog runs a group whose leader needs entries from its disk for its only live follower. It
// returns once the first read has failed with readErr, with a function that runs both hosts for a millisecond.
func electLeaderWithUnreadableLog(t *testing.T, readErr error) (group *task.Group, advance func()) {
	leader := newRestartedHost(1, 1, 5)
	follower := newRestartedHost(2, 1, 1)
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
