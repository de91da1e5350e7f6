package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// addAssignedGroups adds count groups to view, with the voters that plan assigns.
func addAssignedGroups(t *testing.T, view *View, plan *Plan, count, batchSize, voterCount int) {
	t.Helper()
	for batch := range slices.Chunk(make([]Group, count), batchSize) {
		assigned := plan.AssignVoters(voterCount, len(batch))
		if len(assigned) != len(batch) {
			t.Fatalf("%d groups have got voters, expected %d", len(assigned), len(batch))
		}
		for _, voters := range assigned {
			view.Groups = append(view.Groups, Group{ID: wire.GroupID(len(view.Groups) + 1), Voters: voters, VoterCount: voterCount})
		}
	}
}

func TestAssignedGroupsNeedNoMove(t *testing.T) {
	for _, c := range []struct{ hostCount, zoneCount, voterCount int }{{5, 0, 3}, {9, 3, 3}, {16, 0, 5}, {30, 3, 3}, {52, 0, 5}, {100, 0, 3}, {17, 0, 3}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			view := newRingView(c.hostCount, 0, c.zoneCount, minGroupsPerHost*c.hostCount, c.voterCount)
			settleView(t, view)
			for range 4 {
				plan := MakePlan(view)
				addAssignedGroups(t, view, &plan, len(view.Groups)+1, 256, c.voterCount)
				if moves := MakePlan(view).Moves; len(moves) > 0 {
					t.Fatalf("%d groups need %d moves, such as %+v", len(view.Groups), len(moves), moves[0])
				}
			}
		})
	}
}

func TestAssignerChoosesOnlyDestinations(t *testing.T) {
	assignedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		view := drawView(random)
		plan := MakePlan(view)
		for range 20 {
			voterCount := 1 + random.IntN(5)
			isUnfit := func(id wire.HostID) bool { return !view.Hosts[id-1].IsDestination() }
			for _, voters := range plan.AssignVoters(voterCount, 1+random.IntN(5)) {
				if !slices.IsSorted(voters) || len(slices.Compact(voters)) != voterCount || slices.ContainsFunc(voters, isUnfit) {
					t.Fatalf("seed %d: the %d voters are %v; hosts: %+v", seed, voterCount, voters, view.Hosts)
				}
				assignedCount++
			}
		}
	}
	if assignedCount == 0 {
		t.Error("no group has got voters")
	}
}

func TestAssignerAvoidsUnusedSpares(t *testing.T) {
	view := newRingView(5, 4, 0, 8, 3)
	view.Hosts[3].IsSpare, view.Hosts[4].IsSpare = true, true
	plan := MakePlan(view)
	addAssignedGroups(t, view, &plan, 40, 1, 3)
	if counts := MakePlan(view).ReplicaCounts; !slices.Equal(counts, []int{36, 36, 36, 36, 0}) {
		t.Errorf("the replica counts are %v, expected 36 on each host but the unused spare", counts)
	}
}

func TestAssignerLeavesNewVoterSetsToThePlan(t *testing.T) {
	for groupCount, voterCount := range map[int]int{5: 3, 600: 5} {
		view := newRingView(30, 0, 0, groupCount, 3)
		plan := settleView(t, view)
		if voters := plan.AssignVoters(voterCount, 1); voters != nil {
			t.Errorf("beside %d groups of 3 voters, one of %d has got the voters %v", groupCount, voterCount, voters)
		}
	}
}
