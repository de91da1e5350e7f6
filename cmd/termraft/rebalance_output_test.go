package main

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestPlanShowsMovesHostsAndBlockedGroups(t *testing.T) {
	status := termraft.PlacementStatus{
		Hosts: []termraft.HostPlacement{
			{ID: 1, Zone: "east\x1b", Availability: "live", Leaving: true, ReplicaCount: 4, PlannedReplicaCount: 2},
		},
		ActiveMoves:  []termraft.Move{{Group: 7, Add: 2, Remove: 1, Reason: "decommission"}},
		PlannedMoves: []termraft.Move{{Group: 8, Remove: 1, Reason: "voter count"}},
		BlockedGroups: []termraft.BlockedGroup{
			{Group: 5, Reason: "repair", Cause: "no host"}, {Group: 6, Reason: "repair", Cause: "no host"},
		},
	}
	var output strings.Builder
	printPlacement(&output, &status, true)
	output.WriteString(describeDecommission(&status, 1))
	for _, expected := range []string{
		"7\t1\t2\tdecommission\tin progress", "8\t1\t-\tvoter count\tplanned", "1\teast \t4\t2\tlive, being decommissioned",
		"2 groups (5,6) cannot move (repair): no host", "Host 1 has 4 replicas left", "2 cannot move",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, &output)
		}
	}
}
