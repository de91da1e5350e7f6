package scenario

import (
	"slices"
	"strings"
	"testing"
)

func TestPlacementSeparatesReplicasAndBoundsPeers(t *testing.T) {
	for _, test := range []struct {
		fields                           string
		machineCount, minPeers, maxPeers int
	}{
		{`"hosts": 3000, "groups": 6000`, 1000, 8, 8},
		{`"hosts": 3000, "groups": 6000, "scatter_width": 40`, 1000, 20, 40},
		{`"hosts": 3000, "groups": 6000, "layout": "planner", "zones": 25`, 1000, 4, 4},
		{`"hosts": 15, "groups": 300, "scatter_width": 14`, 5, 12, 12},
		{`"hosts": 10, "groups": 30, "faults": [{"kind": "replace_member", "hosts": [3]}]`, 5, 8, 9},
	} {
		s := mustParseFields(t, test.fields)
		placement, err := NewPlacement(s, test.machineCount)
		if err != nil {
			t.Fatal(err)
		}
		peers := make([][]int, s.Hosts)
		for group := range s.Groups {
			replicas := placement.ListReplicas(group)
			machines := map[int]bool{}
			for _, host := range replicas {
				machines[placement.GetMachine(host)], peers[host] = true, append(peers[host], replicas...)
			}
			if len(machines) != s.Replicas || !machines[placement.GetDriver(group)] {
				t.Fatalf("%s: group %d is on the machines %v, with the driver %d",
					test.fields, group, machines, placement.GetDriver(group))
			}
		}
		mostPeers := 0
		for _, hosts := range peers {
			slices.Sort(hosts)
			mostPeers = max(mostPeers, len(slices.Compact(hosts))-1)
		}
		if mostPeers < test.minPeers || mostPeers > test.maxPeers {
			t.Errorf("%s: a host has %d peers, expected %d to %d", test.fields, mostPeers, test.minPeers, test.maxPeers)
		}
		ports := map[[2]int]bool{}
		for host := range placement.CountHosts() {
			ports[[2]int{placement.GetMachine(host), placement.GetSlot(host)}] = true
		}
		if len(ports) != placement.CountHosts() {
			t.Errorf("%s: %d hosts have %d distinct slots", test.fields, placement.CountHosts(), len(ports))
		}
	}
}

func TestDefaultPlacementIsARing(t *testing.T) {
	placement, err := NewPlacement(mustParseFields(t, `"hosts": 7, "replicas": 3`), 1)
	if err != nil {
		t.Fatal(err)
	}
	if replicas := placement.ListReplicas(6); !slices.Equal(replicas, []int{6, 0, 1}) {
		t.Errorf("group 6 is on %v, expected [6 0 1]", replicas)
	}
}

func TestLoadRunsOnTheSelectedMachines(t *testing.T) {
	for fields, expected := range map[string][]int{
		`"client_machines": 2`: {0, 0, 0, 0, 0, 5, 5}, `"load_machines": [1]`: {0, 10, 0, 0, 0, 0, 0},
	} {
		placement, err := NewPlacement(mustParseFields(t, fields), 7)
		if err != nil {
			t.Fatal(err)
		}
		for machine, groupCount := range expected {
			groups, hosts := placement.ListDrivenGroups(machine), placement.ListHosts(machine)
			if len(groups) != groupCount || (len(hosts) == 0) != (machine >= 5) {
				t.Errorf("%s: machine %d drives %v and runs %v", fields, machine, groups, hosts)
			}
		}
	}
}

func TestLoadAvoidsMachinesWithExternalFaults(t *testing.T) {
	placement, err := NewPlacement(mustParseFields(t, `"hosts": 5, "replicas": 2, "faults": [
		{"kind": "kill", "hosts": [1, 2], "external": true}, {"kind": "kill", "hosts": [4]}]`), 5)
	if err != nil {
		t.Fatal(err)
	}
	for group, expected := range []int{0, 1, 3, 3, 4} {
		if driver := placement.GetDriver(group); driver != expected {
			t.Errorf("the driver of group %d is machine %d, expected %d", group, driver, expected)
		}
	}
}

func TestPlacementRefusesImpossibleFleets(t *testing.T) {
	for fields, expected := range map[string]string{
		`"hosts": 7`:           "hosts is 7: two replicas of group 3 would share a machine",
		`"client_machines": 1`: "replicas is 5",
		`"load_machines": [5]`: "load_machines is [5]",
		`"load": "embedded", "faults": [{"kind": "replace_member", "hosts": [0]}]`: `load is "embedded"`,
	} {
		_, err := NewPlacement(mustParseFields(t, fields), 5)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected it to contain %q", fields, err, expected)
		}
	}
}
