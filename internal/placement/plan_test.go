package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestRandomViewsSettleSafelyInOnePlan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		view := drawView(rand.New(rand.NewPCG(seed, 0)))
		first := MakePlan(view)
		if !reflect.DeepEqual(view, drawView(rand.New(rand.NewPCG(seed, 0)))) {
			t.Fatalf("seed %d: MakePlan has modified its view", seed)
		}
		if second := settleView(t, view); !reflect.DeepEqual(first, second) {
			t.Fatalf("seed %d: equal views have different plans", seed)
		}
	}
}

func TestGrowthIsEvenAndMovesOnlyToNewHosts(t *testing.T) {
	for _, zoneCount := range []int{0, 1, 3} {
		for _, voterCount := range []int{1, 3, 5} {
			t.Run(fmt.Sprintf("%d zones, %d voters", zoneCount, voterCount), func(t *testing.T) {
				view := newRingView(5, 5, zoneCount, 300, voterCount)
				settleView(t, view)
				view.Hosts = newRingView(9, 0, zoneCount, 0, 0).Hosts
				plan := settleView(t, view)
				requireEvenCounts(t, plan.ReplicaCounts)
				if i := slices.IndexFunc(plan.Moves, func(m Move) bool { return m.Add <= 5 || m.Remove > 5 }); i >= 0 {
					t.Errorf("move %+v is not from an old host to a new one", plan.Moves[i])
				}
			})
		}
	}
}

// The catalog's leader may change after any part of a plan's moves, and the next one plans again. It may then choose other
// hosts to be left over by the disjoint voter sets, which loses more work.
func TestPartialExecutionConvergesWithoutManyMoreMoves(t *testing.T) {
	for hostCount, extraPercent := range map[int]int{9: 10, 60: 15, 22: 30, 28: 15} {
		random := rand.New(rand.NewPCG(1, 0))
		view := newRingView(hostCount, hostCount/2+1, 3, 30*hostCount, 5)
		moves := MakePlan(view).Moves
		for remainingCount := len(moves) * (100 + extraPercent) / 100; len(moves) > 0; moves = MakePlan(view).Moves {
			isSeen := map[wire.GroupID]bool{}
			moves = slices.DeleteFunc(moves, func(move Move) bool {
				isFirst := !isSeen[move.Group]
				isSeen[move.Group] = true
				return !isFirst || random.IntN(4) > 0
			})
			applyMoves(t, view, moves)
			if remainingCount -= len(moves); remainingCount < 0 {
				t.Fatalf("%d hosts need over %d%% more moves than the first plan has", hostCount, extraPercent)
			}
		}
		requireBalancedLoads(t, view, MakePlan(view).ReplicaCounts)
	}
}

// While the catalog's leader stays, each plan continues the previous one.
func TestContinuedPlansMakeNoExtraMove(t *testing.T) {
	for _, hostCount := range []int{22, 28, 60} {
		random := rand.New(rand.NewPCG(1, 0))
		view := newRingView(hostCount, hostCount/2+1, 3, 10*hostCount, 5)
		moves := MakePlan(view).Moves
		for remainingCount := len(moves); len(moves) > 0; moves = MakePlan(view).Moves {
			movesByGroup := map[wire.GroupID][]Move{}
			for _, move := range moves {
				movesByGroup[move.Group] = append(movesByGroup[move.Group], move)
			}
			var made []Move
			for i := range view.Groups {
				g := &view.Groups[i]
				if g.FinalVoters = ComputeFinalVoters(g.Voters, movesByGroup[g.ID]); len(movesByGroup[g.ID]) > 0 && random.IntN(4) == 0 {
					made = append(made, movesByGroup[g.ID][0])
				}
			}
			applyMoves(t, view, made)
			if remainingCount -= len(made); remainingCount < 0 {
				t.Fatalf("%d hosts need more moves than the first plan has", hostCount)
			}
		}
	}
}

func TestEveryGroupSurvivesTheLossOfAZone(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		view := newRingView(9, 9, 0, 90, voterCount)
		for i, zone := range "aaaaabbcc" {
			view.Hosts[i].Zone = string(zone)
		}
		settleView(t, view)
		for _, g := range view.Groups {
			counts := map[string]int{}
			for _, voter := range g.Voters {
				if counts[view.Hosts[voter-1].Zone]++; counts[view.Hosts[voter-1].Zone] > voterCount/2 {
					t.Fatalf("group %d has the majority of its voters %v in one zone", g.ID, g.Voters)
				}
			}
		}
	}
}

func TestOnlyADeadHostIsRepaired(t *testing.T) {
	view := newRingView(9, 9, 3, 90, 3)
	view.Groups[0].VoterCount = 0
	view.Hosts[0].Availability = Silent
	if plan := MakePlan(view); len(plan.Moves) > 0 || plan.IsMassFailure {
		t.Fatalf("the plan for one silent host is %+v, expected no moves and no mass failure", plan)
	}
	view.Hosts[0].Availability = Dead
	if count := settleView(t, view).ReplicaCounts[0]; count != 1 {
		t.Errorf("the dead host keeps %d replicas, expected only that of the group with explicit voters", count)
	}
}

func TestSpareHostStaysEmptyUntilAGroupNeedsIt(t *testing.T) {
	view := newRingView(4, 3, 0, 40, 3)
	view.Hosts[3].IsSpare = true
	view.Groups[1].NonVoters = []wire.HostID{4}
	if moves := MakePlan(view).Moves; len(moves) > 0 {
		t.Fatalf("the plan has %d moves, expected none", len(moves))
	}
	view.Groups[0].VoterCount = 4
	requireEvenCounts(t, settleView(t, view).ReplicaCounts)
}

func TestMassFailureStopsBalancing(t *testing.T) {
	view := newRingView(12, 9, 0, 90, 3)
	view.Hosts[0].Availability = Silent
	view.Hosts[4].Availability = Silent
	if plan := MakePlan(view); len(plan.Moves) > 0 || !plan.IsMassFailure {
		t.Errorf("the plan has %d moves and IsMassFailure %v, expected none and true", len(plan.Moves), plan.IsMassFailure)
	}
}

func TestMovesOfOneGroup(t *testing.T) {
	ids := func(ids ...wire.HostID) []wire.HostID { return ids }
	// Host 1 is leaving, 2 is dead, 3 is silent and 4 is stalled.
	for name, test := range map[string]struct {
		group   Group
		moves   []Move
		blocked []BlockedGroup
	}{
		"explicit voters leave a host": {
			group: Group{Voters: ids(1, 2, 5, 6)}, moves: []Move{{Add: 7, Remove: 1, Reason: ReasonDecommission}},
		},
		"only a leaving non-voter is removed": {
			group: Group{Voters: ids(5), NonVoters: ids(1, 2, 6), VoterCount: 1},
			moves: []Move{{Remove: 1, Reason: ReasonDecommission}},
		},
		"a non-voter is no destination": {
			group:   Group{Voters: ids(2, 5, 6), NonVoters: ids(7), VoterCount: 3},
			blocked: []BlockedGroup{{Need: ReasonRepair, Cause: CauseNoDestination}},
		},
		"a stalled learner gives way": {
			group: Group{Voters: ids(2, 5, 6), Learners: []wire.Learner{{Host: 4, Replaces: 2}}, VoterCount: 3},
			moves: []Move{{Remove: 4, Reason: ReasonCancel}, {Add: 7, Remove: 2, Reason: ReasonRepair}},
		},
		"a learner of an unmanaged group stays": {group: Group{Voters: ids(5), Learners: []wire.Learner{{Host: 3}}}},
		"failed voters are removed first": {
			group: Group{Voters: ids(5, 3, 2, 6, 7), VoterCount: 3},
			moves: []Move{{Remove: 2, Reason: ReasonVoterCount}, {Remove: 3, Reason: ReasonVoterCount}},
		},
		"a minority does not move": {
			group:   Group{Voters: ids(2, 3, 5), VoterCount: 3},
			blocked: []BlockedGroup{{Need: ReasonRepair, Cause: CauseNoMajority}},
		},
		"a target waits for its silent host": {
			group:   Group{Voters: ids(5, 6, 7), Target: ids(3, 5)},
			blocked: []BlockedGroup{{Need: ReasonTarget, Cause: CauseNoDestination}},
		},
	} {
		view := newRingView(7, 0, 0, 0, 0)
		view.Hosts[0].IsLeaving = true
		for i, availability := range []Availability{Dead, Silent, Stalled} {
			view.Hosts[i+1].Availability = availability
		}
		view.Groups = []Group{test.group}
		if plan := MakePlan(view); !slices.Equal(plan.Moves, test.moves) || !slices.Equal(plan.Blocked, test.blocked) {
			t.Errorf("%s: the plan is %+v, expected moves %+v and blocked groups %+v", name, plan, test.moves, test.blocked)
		}
	}
}

// newLargeViews returns clusters of hostCount hosts and ten times as many groups, by name.
func newLargeViews(t testing.TB, hostCount int) map[string]*View {
	views := map[string]*View{
		"settled":    newRingView(hostCount, 0, 3, 10*hostCount, 5),
		"ring":       newRingView(hostCount, hostCount, 3, 10*hostCount, 5),
		"creation":   newRingView(hostCount, 0, 3, 10*hostCount, 5),
		"doubling":   newRingView(hostCount/2, 0, 3, 10*hostCount, 5),
		"tenth more": newRingView(hostCount/10*9, 0, 0, 10*hostCount, 5),
		"dead hosts": newRingView(hostCount, 0, 3, 10*hostCount, 5),
		"new zones":  newRingView(hostCount, hostCount, 0, 10*hostCount, 5),
	}
	for _, name := range []string{"settled", "doubling", "tenth more", "dead hosts"} {
		settleView(t, views[name])
	}
	views["doubling"].Hosts = newRingView(hostCount, 0, 3, 0, 0).Hosts
	views["tenth more"].Hosts = newRingView(hostCount, 0, 0, 0, 0).Hosts
	for i := range hostCount {
		if i%50 == 0 {
			views["dead hosts"].Hosts[i].Availability = Dead
		}
		views["new zones"].Hosts[i].Zone = fmt.Sprint(3 * i / hostCount)
	}
	return views
}

func TestHostsOfALargeClusterKeepFewPeers(t *testing.T) {
	for name, view := range newLargeViews(t, 300) {
		t.Run(name, func(t *testing.T) {
			requireBalancedLoads(t, view, settleView(t, view).ReplicaCounts)
			requireFewSets(t, view)
		})
	}
}

func BenchmarkMakePlan(b *testing.B) {
	for name, view := range newLargeViews(b, 10_000) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				MakePlan(view)
			}
			settled := &View{Hosts: view.Hosts, Groups: slices.Clone(view.Groups)}
			b.ReportMetric(float64(len(settleView(b, settled).Moves)), "moves")
			b.ReportMetric(computeMeanPeerCount(settled), "peers/host")
		})
	}
}
