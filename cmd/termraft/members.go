package main

import (
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

func newMembersCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "members",
		Short: "List and change the members of groups, and the addresses of hosts",
		Long: `List and change the members of groups, and the addresses of hosts.

A host acts on the groups that it runs. If no host runs every group, list all running hosts in
--address, separated by commas.`,
	}
	flags.addTo(command, 5*time.Minute)
	addSubcommands(command,
		newMemberChangeCommand(&flags, admin.ActionAddMember, 1, &cobra.Command{
			Use:   "add HOST_ID",
			Short: "Add a host to groups",
			Long: `Add a host to groups as a learner, and wait until it has caught up and votes.
The host must be running.`,
			Example: "  termraft members add 6 --group 1,2",
		}),
		newMemberChangeCommand(&flags, admin.ActionAddNonVoter, 1, &cobra.Command{
			Use:   "add-non-voter HOST_ID",
			Short: "Add a host to groups without a vote, or demote a voter",
			Long: `Make a host a permanent non-voter: it receives the log and serves reads, and counts for no majority.
A voter is demoted, unless the remaining voters lack a healthy majority. "termraft members add"
makes a non-voter a voter.`,
			Example: "  termraft members add-non-voter 6 --all-groups",
		}),
		newMemberChangeCommand(&flags, admin.ActionRemoveMember, 1, &cobra.Command{
			Use:   "remove HOST_ID",
			Short: "Remove a host from groups",
			Long: `Remove a host from groups. A group refuses if its remaining voters lack a healthy majority.
The host keeps its data until "termraft members prune". If --all-groups removes its last replica,
the command also waits until the catalog has moved off it.`,
			Example: "  termraft members remove 3 --all-groups",
		}),
		newMemberChangeCommand(&flags, admin.ActionReplaceMember, 2, &cobra.Command{
			Use:   "replace OLD_HOST_ID NEW_HOST_ID",
			Short: "Replace a host in groups",
			Long: `Add the new host as a learner, and wait until it has caught up and replaced the old one, which may
be down. The new host must be running. The leaders finish a replacement even if this command ends.
If --all-groups replaces the old host's last replica, the command also waits until the catalog has
moved off it.

If the new host is a voter already, the command only removes the old one from a pinned group. It
refuses that for a managed group, with --all-groups, and while the catalog is unavailable.`,
			Example: "  termraft members replace 3 6 --all-groups",
		}),
		newMembersListCommand(&flags), newSetAddressCommand(&flags), newRemoveAddressCommand(&flags),
		newPruneCommand(&flags),
	)
	return command
}

func parseHostID(text string) (termraft.HostID, error) {
	id, err := input.ParseDecimal[termraft.HostID](text)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("the host ID is %q, expected a positive integer", text)
	}
	return id, nil
}

func newMemberChangeCommand(
	flags *adminFlags, action admin.Action, argumentCount int, command *cobra.Command,
) *cobra.Command {
	var selection groupSelection
	selection.addTo(command)
	noWait := command.Flags().Bool("no-wait", false, "return once the change is committed, before a new member votes")
	command.Long += "\n\n" + changeExitCodes
	command.Args = cobra.ExactArgs(argumentCount)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		first, firstErr := parseHostID(arguments[0])
		last, lastErr := parseHostID(arguments[argumentCount-1])
		if firstErr != nil {
			return firstErr
		} else if lastErr != nil {
			return lastErr
		}
		change := groupChange{
			flags: flags, selection: &selection, action: action, shouldWait: !*noWait,
			parameters: url.Values{"host": {fmt.Sprint(first)}, "wait": {fmt.Sprint(!*noWait)}},
		}
		if action == admin.ActionRemoveMember || action == admin.ActionReplaceMember {
			change.leaving = first
		}
		if action != admin.ActionRemoveMember {
			change.joining = last
		}
		if action == admin.ActionReplaceMember {
			change.parameters.Set("replacement", fmt.Sprint(last))
		}
		return change.execute(command)
	}
	return command
}

func newPruneCommand(flags *adminFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "prune",
		Short: "Delete the data of the groups from which a host was removed",
		Long: "Delete, on the hosts of --address, the replicas that were removed from their groups.\n\n" +
			changeExitCodes,
		Example: "  termraft members prune --address 127.0.0.1:7103",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			change := groupChange{
				flags: flags, selection: &groupSelection{isAll: true}, action: admin.ActionDeleteGroup,
				parameters: url.Values{},
			}
			return change.execute(command)
		},
	}
}
