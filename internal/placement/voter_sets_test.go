package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// scatter holds the highest number of peers, and of voter sets, of any host.
type scatter struct{ peerCount, setCount int }

func measureScatter(view *View) (result scatter) {
	peers, sets := map[wire.HostID]map[wire.HostID]bool{}, map[wire.HostID]map[string]bool{}
	for _, g := range view.Groups {
		key := fmt.Sprint(slices.Sorted(slices.Values(g.Voters)))
		for _, voter := range g.Voters {
			if peers[voter] == nil {
				peers[voter], sets[voter] = map[wire.HostID]bool{}, map[string]bool{}
			}
			sets[voter][key] = true
			for _, peer := range removeID(g.Voters, voter) {
				peers[voter][peer] = true
			}
			result = scatter{max(result.peerCount, len(peers[voter])), max(result.setCount, len(sets[voter]))}
		}
	}
	return result
}

// addHost adds a host in zone, and returns its id.
func addHost(view *View, zone string) wire.HostID {
	id := wire.HostID(len(view.Hosts) + 1)
	view.Hosts = append(view.Hosts, Host{ID: id, Zone: zone, AcceptsReplicas: true})
	return id
}

// churnHosts replaces a quarter of the hosts, and then adds half as many. It calls settle after each change.
func churnHosts(view *View, random *rand.Rand, settle func()) {
	hostCount := len(view.Hosts)
	for _, i := range random.Perm(hostCount)[:hostCount/4] {
		view.Hosts[i].Availability = Dead
		settle()
		addHost(view, view.Hosts[i].Zone)
		settle()
	}
	for i := range hostCount / 2 {
		addHost(view, view.Hosts[i].Zone)
		settle()
	}
}

// requireBalancedLoads demands even counts unless voter sets of five leave hosts over. Those cannot be within 10% while
// each host has at most four shares of equal weight.
func requireBalancedLoads(t *testing.T, view *View, counts []int) {
	t.Helper()
	var usedCounts []int
	for i, count := range counts {
		if view.Hosts[i].IsDestination() {
			usedCounts = append(usedCounts, count)
		}
	}
	if len(usedCounts) <= maxMeshHostCount || len(usedCounts)%5 == 0 {
		requireEvenCounts(t, usedCounts)
	} else {
		requireLoadsNearMean(t, view, counts)
	}
}

// requireLoadsNearMean compares the destinations with their mean.
func requireLoadsNearMean(t *testing.T, view *View, counts []int) {
	t.Helper()
	hostCount, total, leastCount := 0, 0, slices.Max(counts)
	for i, count := range counts {
		if view.Hosts[i].IsDestination() {
			hostCount++
			total += count
			leastCount = min(leastCount, count)
		}
	}
	mean := float64(total) / float64(hostCount)
	if most := slices.Max(counts); float64(most) > 1.1*mean+2 {
		t.Fatalf("a host has %d replicas, expected at most a tenth and two more than the mean of %.1f", most, mean)
	}
	if float64(leastCount) < 0.7*mean-1 { // a host may lack one of its four shares
		t.Fatalf("a host has %d replicas, expected about three quarters of the mean of %.1f or more", leastCount, mean)
	}
}

func requireFewSets(t *testing.T, view *View) {
	t.Helper()
	if result := measureScatter(view); result.peerCount > 16 || result.setCount > 4 {
		t.Fatalf("hosts have up to %d peers and %d voter sets, expected at most 16 and 4", result.peerCount, result.setCount)
	}
}

func TestHostsKeepFewVoterSetsThroughRepairsAndGrowth(t *testing.T) {
	type size struct{ hostCount, zoneCount, groupsPerHost int }
	for _, s := range []size{{20, 0, 2}, {20, 0, 15}, {20, 3, 2}, {20, 3, 15}, {20, 20, 15}, {120, 3, 15}, {120, 20, 2}} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			t.Parallel()
			view := newRingView(s.hostCount, 0, s.zoneCount, s.groupsPerHost*s.hostCount, 5)
			settleView(t, view)
			churnHosts(view, rand.New(rand.NewPCG(1, 0)), func() {
				requireLoadsNearMean(t, view, settleView(t, view).ReplicaCounts)
				requireFewSets(t, view)
			})
			// No host is left over. Small groups are not always worth the moves.
			if count := measureScatter(view).setCount; s.groupsPerHost > 2 && count > 1 {
				t.Errorf("a host ends with %d voter sets, expected 1", count)
			}
		})
	}
}

func TestCreatedGroupsGetDisjointVoterSets(t *testing.T) {
	for _, zoneCount := range []int{0, 3, 5, 20} {
		view := newRingView(300, 0, zoneCount, 600, 5)
		if moves := settleView(t, view).Moves; len(moves) != 5*600 {
			t.Errorf("%d zones: the plan has %d moves, expected only the 3000 initial voters", zoneCount, len(moves))
		}
		if result := measureScatter(view); result.setCount > 1 {
			t.Errorf("%d zones: a host has %d voter sets, expected 1", zoneCount, result.setCount)
		}
	}
}

func TestGroupsCreatedInTurnHardlyMove(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{20, 23} {
		view, moveCount := newRingView(hostCount, 0, 3, 0, 0), 0
		for id := range wire.GroupID(300) {
			view.Groups = append(view.Groups, Group{ID: id + 1, VoterCount: 5})
			moveCount += len(settleView(t, view).Moves) - 5
			requireFewSets(t, view)
		}
		if moveCount > 150 {
			t.Errorf("%d hosts: creating 300 groups has moved %d replicas, expected at most a tenth of them", hostCount, moveCount)
		}
	}
}

func TestScatteredClusterIsRegrouped(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	view := newRingView(42, 0, 3, 600, 5)
	for i := range view.Groups {
		for _, index := range random.Perm(42)[:5] {
			view.Groups[i].Voters = append(view.Groups[i].Voters, wire.HostID(index+1))
		}
	}
	requireLoadsNearMean(t, view, settleView(t, view).ReplicaCounts)
	requireFewSets(t, view)
}
