package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// runTransfers makes the moves as the catalog's leader does: one for each group and at most 16 to a host in a round,
// of which a random part finishes, with a new plan for every round. It returns the highest scatter of any round.
func runTransfers(t *testing.T, view *View) (peak scatter) {
	t.Helper()
	const maxRoundCount, moveLimit = 2000, 16
	random, moveCount := rand.New(rand.NewPCG(1, 0)), 0
	inProgress, hasBegun := map[wire.GroupID]Move{}, map[wire.GroupID]bool{}
	for round := range maxRoundCount {
		plan := MakePlan(view)
		if len(plan.Moves)+len(inProgress) == 0 {
			t.Logf("%d rounds, %d moves, peak %+v, end %+v", round, moveCount, peak, measureScatter(view))
			requireLoadsNearMean(t, view, plan.ReplicaCounts)
			requireFewSets(t, view)
			return peak
		}
		moves, incomingCounts := map[wire.GroupID][]Move{}, map[wire.HostID]int{}
		for id, move := range inProgress {
			moves[id] = []Move{move}
			incomingCounts[move.Add]++
		}
		for _, move := range plan.Moves {
			moves[move.Group] = append(moves[move.Group], move)
		}
		var transfers []Transfer
		for _, g := range view.Groups {
			if len(moves[g.ID]) > 0 {
				transfers = append(transfers, Transfer{
					Voters: g.Voters, Moves: moves[g.ID], IsInProgress: g.Learners != nil, HasBegun: hasBegun[g.ID],
				})
			}
		}
		deferred := plan.FindDeferredGroups(transfers)
		for i := range view.Groups {
			g := &view.Groups[i]
			g.FinalVoters = ComputeFinalVoters(g.Voters, moves[g.ID])
			hasBegun[g.ID] = hasBegun[g.ID] && len(moves[g.ID]) > 0
			if len(moves[g.ID]) == 0 || deferred[g.ID] {
				continue
			}
			move := moves[g.ID][0]
			if g.Learners == nil && incomingCounts[move.Add] < moveLimit {
				incomingCounts[move.Add]++
				hasBegun[g.ID] = move.Reason.IsOptional()
				inProgress[g.ID], g.Learners = move, []wire.Learner{{Host: move.Add, Replaces: move.Remove}}
			}
			if g.Learners != nil && random.IntN(4) > 0 {
				g.Voters, g.Learners = append(removeID(g.Voters, move.Remove), move.Add), nil
				delete(inProgress, g.ID)
				moveCount++
			}
		}
		current := measureScatter(view)
		peak = scatter{max(peak.peerCount, current.peerCount), max(peak.setCount, current.setCount)}
	}
	t.Fatalf("moves remain after %d rounds and %d moves, expected none", maxRoundCount, moveCount)
	return peak
}

func TestHostsKeepFewPeersWhileGroupsMove(t *testing.T) {
	type change struct {
		hostCount, zoneCount int
		deadHosts            []wire.HostID
		addedCount           int
	}
	rack := []wire.HostID{18, 19, 35, 36, 52}
	for _, c := range []change{
		{60, 0, rack, 0}, {60, 3, rack, 0}, {60, 0, rack[:1], 0}, {60, 0, rack[:2], 0}, {60, 0, nil, 5}, {20, 3, nil, 10},
		{20, 3, rack[:1], 0}, {23, 0, nil, 1}, {21, 3, nil, 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			view := newRingView(c.hostCount, 0, c.zoneCount, 10*c.hostCount, 5)
			settleView(t, view)
			for _, id := range c.deadHosts {
				view.Hosts[id-1].Availability = Dead
			}
			for i := range c.addedCount {
				addHost(view, view.Hosts[i].Zone)
			}
			if peak := runTransfers(t, view); peak.peerCount > 16 {
				t.Errorf("a host had %d peers, expected at most 16", peak.peerCount)
			}
		})
	}
}

func TestOnlyOptionalMovesOfCompactHostsAreDeferred(t *testing.T) {
	// The repairs give host 1 more than 16 peers.
	var transfers []Transfer
	for added := wire.HostID(4); added <= 20; added++ {
		move := Move{Group: wire.GroupID(added), Add: added, Remove: 3, Reason: ReasonRepair}
		if added == 4 {
			move.Reason = ReasonBalance
		}
		transfers = append(transfers, Transfer{Voters: []wire.HostID{1, 2, 3}, Moves: []Move{move}})
	}
	scattered, random := newRingView(60, 0, 0, 600, 5), rand.New(rand.NewPCG(1, 0))
	for i := range scattered.Groups {
		for _, index := range random.Perm(60)[:5] {
			scattered.Groups[i].Voters = append(scattered.Groups[i].Voters, wire.HostID(index+1))
		}
	}
	for name, c := range map[string]struct {
		view     *View
		expected map[wire.GroupID]bool
	}{
		"compact":   {newRingView(20, 20, 0, 20, 3), map[wire.GroupID]bool{4: true}},
		"small":     {newRingView(16, 16, 0, 16, 3), nil},
		"scattered": {scattered, nil},
	} {
		plan := MakePlan(c.view)
		if deferred := plan.FindDeferredGroups(transfers); !maps.Equal(deferred, c.expected) {
			t.Errorf("%s cluster: the deferred groups are %v, expected %v", name, deferred, c.expected)
		}
	}
}
