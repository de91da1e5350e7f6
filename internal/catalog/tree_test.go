package catalog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestTreeBoundsTheChildrenAndTheDepth(t *testing.T) {
	for hostCount, expectedDepth := range map[int]int{1: 1, 16: 1, 17: 2, 272: 2, 273: 3, 3000: 3, 10000: 4} {
		var hosts []wire.HostID
		for i := range wire.HostID(hostCount) {
			hosts = append(hosts, 1+i+i/100*7) // several ranges
		}
		tree := hostTree{hosts: catalogstate.NewHostSet(hosts), fanout: DefaultFanout}
		childCounts, depths, maxDepth := map[wire.HostID]int{}, map[wire.HostID]int{}, 0
		for _, host := range hosts {
			var parent wire.HostID
			forwarders := tree.listForwarders(host)
			if len(forwarders) > 0 {
				parent = forwarders[0]
			}
			for _, forwarder := range forwarders {
				if forwarder >= host || len(tree.listForwarders(forwarder)) >= len(forwarders) {
					t.Fatalf("among %d hosts, host %d would refuse to forward for host %d", hostCount, forwarder, host)
				}
			}
			depths[host] = depths[parent] + 1
			maxDepth = max(maxDepth, depths[host])
			if childCounts[parent]++; childCounts[parent] > DefaultFanout {
				t.Fatalf("among %d hosts, host %d has more than %d children", hostCount, parent, DefaultFanout)
			}
		}
		if maxDepth != expectedDepth {
			t.Errorf("the tree of %d hosts has depth %d, expected %d", hostCount, maxDepth, expectedDepth)
		}
	}
}

func TestHostSetSubtractionMatchesASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawHosts := func() (hosts []wire.HostID) {
		for range random.IntN(30) {
			hosts = append(hosts, 1+wire.HostID(random.IntN(20)))
		}
		return catalogstate.SortHosts(hosts)
	}
	for range 1000 {
		hosts, removed := drawHosts(), catalogstate.NewHostSet(drawHosts())
		actual := catalogstate.NewHostSet(hosts).Subtract(removed)
		expected := slices.DeleteFunc(slices.Clone(hosts), func(host wire.HostID) bool {
			return slices.Contains(removed.ListHosts(), host)
		})
		if !slices.Equal(actual, catalogstate.NewHostSet(expected)) || slices.ContainsFunc(expected, removed.HasHost) {
			t.Fatalf("%v without %v is %v, expected %v", hosts, removed, actual, expected)
		}
	}
}
