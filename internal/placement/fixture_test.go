package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// newRingView returns managed groups on consecutive hosts among the first usedCount of hostCount. Hosts take the zones
// in turn.
func newRingView(hostCount, usedCount, zoneCount, groupCount, voterCount int) *View {
	view := &View{}
	for i := range hostCount {
		view.Hosts = append(view.Hosts, Host{ID: wire.HostID(i + 1), AcceptsReplicas: true})
		if zoneCount > 0 {
			view.Hosts[i].Zone = fmt.Sprint(i % zoneCount)
		}
	}
	for i := range groupCount {
		g := Group{ID: wire.GroupID(i + 1), VoterCount: voterCount}
		for offset := range min(voterCount, usedCount) {
			g.Voters = append(g.Voters, wire.HostID((i+offset)%usedCount+1))
		}
		view.Groups = append(view.Groups, g)
	}
	return view
}

// drawView returns a cluster with every kind of host and group.
func drawView(random *rand.Rand) *View {
	hostCount := 1 + random.IntN(1+random.IntN(40))
	view := newRingView(hostCount, 0, 0, random.IntN(120), 0)
	zoneCount, faultRate := random.IntN(5), random.IntN(3)
	hasSpaceLimits := random.IntN(3) == 0
	for i := range view.Hosts {
		h := &view.Hosts[i]
		h.Zone = []string{"", "a", "b", "c", "d"}[random.IntN(zoneCount+1)]
		if random.IntN(10) < faultRate {
			h.Availability = []Availability{Stalled, Silent, Dead, Full, Crashing}[random.IntN(5)]
		}
		h.IsSpare = random.IntN(4) == 0
		h.IsImpaired = random.IntN(20) < faultRate
		h.IsLeaving = random.IntN(20) < faultRate
		h.AcceptsReplicas = random.IntN(20) >= faultRate
		if h.HasSpaceLimit = hasSpaceLimits; hasSpaceLimits {
			h.SpareBytes = random.Int64N(200) - 20
		}
	}
	drawHosts := func(count int) (ids []wire.HostID) {
		for _, i := range random.Perm(count) {
			ids = append(ids, wire.HostID(i+1))
		}
		return ids
	}
	usedCount := 1 + random.IntN(hostCount)
	for i := range view.Groups {
		g, ids := &view.Groups[i], drawHosts(usedCount)
		g.Voters = slices.Clone(ids[:min(1+random.IntN(5), usedCount)])
		if spare := ids[len(g.Voters):]; len(spare) > 0 && random.IntN(8) == 0 {
			g.NonVoters = spare[:1]
		} else if len(spare) > 0 && random.IntN(8) == 0 {
			g.Learners = []wire.Learner{{Host: spare[0], Replaces: g.Voters[0]}}
		}
		g.ReplicaBytes = random.Int64N(20)
		if kind := random.IntN(8); kind == 0 {
			g.Target = drawHosts(hostCount)[:min(1+random.IntN(5), hostCount)]
		} else if kind > 1 {
			g.VoterCount = 1 + random.IntN(5)
		}
	}
	return view
}

func removeID(ids []wire.HostID, removed wire.HostID) []wire.HostID {
	return slices.DeleteFunc(slices.Clone(ids), func(id wire.HostID) bool { return id == removed })
}

func countReachable(view *View, ids []wire.HostID) (count int) {
	for _, id := range ids {
		if view.Hosts[id-1].Availability.IsReachable() {
			count++
		}
	}
	return count
}

func hasMajority(view *View, g *Group) bool { return countReachable(view, g.Voters) > len(g.Voters)/2 }

// applyMoves promotes the learners that no move cancels, and makes the other moves. It fails on an unsafe one.
func applyMoves(t testing.TB, view *View, moves []Move) {
	t.Helper()
	for ; len(moves) > 0 && moves[0].Reason == ReasonCancel; moves = moves[1:] {
		view.Groups[moves[0].Group-1].Learners = nil
	}
	for i := range view.Groups {
		g := &view.Groups[i]
		if len(g.Learners) > 0 && hasMajority(view, g) &&
			(g.VoterCount == 0 || view.Hosts[g.Learners[0].Host-1].Availability == Live) {
			g.Voters = append(removeID(g.Voters, g.Learners[0].Replaces), g.Learners[0].Host)
			view.Hosts[g.Learners[0].Host-1].SpareBytes -= g.ReplicaBytes
			g.Learners = nil
		}
	}
	for _, move := range moves {
		g := &view.Groups[move.Group-1]
		if problem := findProblem(view, g, move); problem != "" {
			t.Fatalf("move %+v of group %+v %s; hosts: %+v", move, *g, problem, view.Hosts)
		}
		if move.Add != 0 && !slices.Contains(g.NonVoters, move.Add) {
			view.Hosts[move.Add-1].SpareBytes -= g.ReplicaBytes
		}
		g.Voters = removeID(g.Voters, move.Remove)
		g.NonVoters = removeID(removeID(g.NonVoters, move.Remove), move.Add)
		if move.Add != 0 {
			g.Voters = append(g.Voters, move.Add)
		}
	}
}

func findProblem(view *View, g *Group, move Move) string {
	isRequested := slices.Contains(g.Target, move.Add)
	isLeaving := move.Remove != 0 && view.Hosts[move.Remove-1].IsLeaving
	switch {
	case len(g.Voters) > 0 && !hasMajority(view, g):
		return "needs a majority"
	case slices.Contains(g.Voters, move.Add) || slices.Contains(g.NonVoters, move.Add) && !isRequested:
		return "adds a member"
	case move.Add != 0 && !view.Hosts[move.Add-1].IsDestination() && !isRequested:
		return "adds an unavailable host"
	case move.Add != 0 && view.Hosts[move.Add-1].HasSpaceLimit && view.Hosts[move.Add-1].SpareBytes < 2*g.ReplicaBytes &&
		!slices.Contains(g.NonVoters, move.Add):
		return "adds a host without space"
	case move.Remove != 0 && !slices.Contains(g.Voters, move.Remove) && !isLeaving:
		return "removes a host that is no voter"
	case g.VoterCount == 0 && g.Target == nil && !isLeaving:
		return "changes explicit voters"
	case move.Add == 0 && slices.Contains(g.Voters, move.Remove) && len(g.Voters) <= max(g.VoterCount, len(g.Target)):
		return "removes a voter that is needed"
	case move.Add == 0 && !hasMajority(view, &Group{Voters: removeID(g.Voters, move.Remove)}):
		return "costs the majority"
	}
	return ""
}

// settleView makes the moves of one plan, and checks that a second plan has none.
func settleView(t testing.TB, view *View) Plan {
	t.Helper()
	plan := MakePlan(view)
	applyMoves(t, view, plan.Moves)
	if second := MakePlan(view); len(second.Moves) > 0 {
		t.Fatalf("the second plan has %d moves, such as %+v of %+v, expected none; hosts: %+v",
			len(second.Moves), second.Moves[0], view.Groups[second.Moves[0].Group-1], view.Hosts)
	} else if !slices.Equal(second.ReplicaCounts, plan.ReplicaCounts) {
		t.Fatalf("the replica counts are %v, expected the planned %v", second.ReplicaCounts, plan.ReplicaCounts)
	}
	return plan
}

func computeMeanPeerCount(view *View) float64 {
	pairs := map[[2]wire.HostID]bool{}
	for _, g := range view.Groups {
		for _, voter := range g.Voters {
			for _, peer := range removeID(g.Voters, voter) {
				pairs[[2]wire.HostID{voter, peer}] = true
			}
		}
	}
	return float64(len(pairs)) / float64(len(view.Hosts))
}

func requireEvenCounts(t *testing.T, counts []int) {
	t.Helper()
	if least, most := slices.Min(counts), slices.Max(counts); 10*most > 11*least {
		t.Fatalf("hosts have %d to %d replicas, expected a difference of at most 10%%", least, most)
	}
}
