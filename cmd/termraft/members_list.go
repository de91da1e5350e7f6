package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// groupMembers is one element of the output of `termraft members list`.
type groupMembers struct {
	Group   termraft.GroupID `json:"group"`
	Leader  termraft.HostID  `json:"leader"`
	Term    uint64           `json:"term"`
	Members []admin.Member   `json:"members"`
}

func newMembersListCommand(flags *adminFlags) *cobra.Command {
	var groups []termraft.GroupID
	var member termraft.HostID
	command := &cobra.Command{
		Use:   "list",
		Short: "List each group's leader and members",
		Long: `List each group's leader and members. Only a group's leader reports unreachable and lagging members.

Exit codes: 0 listed, 1 error.`,
		Example: "  termraft members list --group 7\n  termraft members list --member 3 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runMembersList(command, flags, groups, member)
		},
	}
	addGroupFlag(command, &groups, "only these group `IDs`")
	command.Flags().Var(newDecimalValue(&member, 0), "member",
		"only the groups of which the host with this `ID` is a member")
	addCompletions(command, "member")
	return command
}

func runMembersList(
	command *cobra.Command, flags *adminFlags, groups []termraft.GroupID, member termraft.HostID,
) error {
	clients, err := flags.newClients()
	if err != nil {
		return err
	}
	query := url.Values{"groups": {joinValues(groups, ",")}, "limit": {fmt.Sprint(math.MaxInt32)}}
	statuses, errs := fetchStatuses(command.Context(), clients, query)
	if err := errors.Join(errs...); err != nil {
		return err
	}
	hostErr := checkHostKnown(command.Context(), clients[0], statuses, member)
	if err := errors.Join(checkGroupsFound(statuses, groups), hostErr); err != nil {
		return err
	}
	list := slices.DeleteFunc(mergeMembers(statuses), func(group groupMembers) bool {
		isMember := func(m admin.Member) bool { return m.HostID == member }
		return member != 0 && !slices.ContainsFunc(group.Members, isMember)
	})
	return flags.printResult(command, list, func(output *strings.Builder) {
		fmt.Fprintln(output, "GROUP\tLEADER\tTERM\tMEMBERS")
		for _, g := range list {
			fmt.Fprintf(output, "%d\t%s\t%d\t%s\n", g.Group, formatLeader(g.Leader), g.Term, joinValues(g.Members, " "))
		}
	})
}

// mergeMembers takes each group from the replica with the highest term, and among those from the leader.
func mergeMembers(statuses []*admin.Status) []groupMembers {
	byGroup := map[termraft.GroupID]groupMembers{}
	for _, status := range statuses {
		for _, group := range status.Groups {
			known, isKnown := byGroup[group.ID]
			isNewer := !isKnown || group.Term > known.Term || group.Term == known.Term && group.Leader == status.HostID
			if isNewer && group.Role != "removed" {
				byGroup[group.ID] = groupMembers{group.ID, group.Leader, group.Term, group.Members}
			}
		}
	}
	list := make([]groupMembers, 0, len(byGroup))
	for _, id := range slices.Sorted(maps.Keys(byGroup)) {
		list = append(list, byGroup[id])
	}
	return list
}
