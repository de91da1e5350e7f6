package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft"
)

// printPlacement prints the summary last, where it stays visible after a long list of moves.
func printPlacement(output *strings.Builder, status *termraft.PlacementStatus, listsMoves bool) {
	if listsMoves && countMoves(status) > 0 {
		fmt.Fprintln(output, "GROUP\tFROM\tTO\tREASON\tSTATE")
		printMoves(output, status.ActiveMoves, "in progress")
		printMoves(output, status.PlannedMoves, "planned")
		fmt.Fprintln(output)
	}
	fmt.Fprintln(output, "HOST\tZONE\tREPLICAS\tPLANNED\tSTATE")
	for _, host := range status.Hosts {
		fmt.Fprintf(output, "%d\t%s\t%d\t%d\t%s\n", host.ID, cmp.Or(sanitizeText(host.Zone), "-"), host.ReplicaCount,
			host.PlannedReplicaCount, formatHostState(&host))
	}
	fmt.Fprintf(output, "\n%d of %d groups are managed. %d moves are in progress, and %d more are planned.\n",
		status.ManagedGroupCount, status.GroupCount, len(status.ActiveMoves), len(status.PlannedMoves))
	if status.ManagedGroupCount < status.GroupCount {
		fmt.Fprintln(output, `"termraft groups manage --all-groups" lets the cluster place the others too.`)
	}
	printBlockedGroups(output, status.BlockedGroups)
}

func printMoves(output *strings.Builder, moves []termraft.Move, state string) {
	for _, move := range moves {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\n",
			move.Group, formatOptionalHost(move.Remove), formatOptionalHost(move.Add), sanitizeText(move.Reason), state)
	}
}

func formatOptionalHost(id termraft.HostID) string {
	if id == 0 {
		return "-"
	}
	return fmt.Sprint(id)
}

func formatHostState(host *termraft.HostPlacement) string {
	state := sanitizeText(host.Availability)
	switch {
	case host.Leaving:
		return state + ", being decommissioned"
	case !host.AcceptsReplicas:
		return state + ", takes no replicas"
	case host.Spare && host.PlannedReplicaCount == 0:
		return state + ", spare"
	}
	return state
}

// printBlockedGroups prints one line for each combination of a reason and a cause.
func printBlockedGroups(output *strings.Builder, blockedGroups []termraft.BlockedGroup) {
	groupsByText := map[string][]termraft.GroupID{}
	for _, blocked := range blockedGroups {
		text := sanitizeText(fmt.Sprintf("(%s): %s", blocked.Reason, blocked.Cause))
		groupsByText[text] = append(groupsByText[text], blocked.Group)
	}
	for _, text := range slices.Sorted(maps.Keys(groupsByText)) {
		fmt.Fprintf(output, "%s cannot move %s.\n", formatGroups(groupsByText[text], len(groupsByText[text])), text)
	}
}
