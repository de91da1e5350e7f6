package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

func newGroupsCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "groups",
		Short: "Create, place, destroy, locate and list the groups of the cluster",
		Long:  "Create, place, destroy, locate and list the groups of the cluster, through any one host of --address.",
	}
	flags.addTo(command, time.Minute)
	addSubcommands(command, newManageGroupsCommand(&flags), newPinGroupsCommand(&flags), newPreferZonesCommand(&flags))
	addSubcommands(command, newCreateGroupCommand(&flags), newDestroyGroupCommand(&flags), &cobra.Command{
		Use:   "locate GROUP_ID",
		Short: "Show the hosts of one group",
		Long: `Show the hosts of one group. The catalog learns of a membership change shortly after it commits.

Exit codes: 0 found, 1 error or no such group.`,
		Example: "  termraft groups locate 7",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runLocateGroup(command, &flags, arguments[0])
		},
	}, &cobra.Command{
		Use:     "list",
		Short:   "List every group of the cluster with its hosts",
		Long:    "List the catalog and every group that it records, with their hosts.\n\n" + listExitCodes,
		Example: "  termraft groups list --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runClusterList(command, &flags, func(output *strings.Builder, cluster *termraft.ClusterStatus) {
				printLocations(output, append([]termraft.GroupLocation{cluster.Catalog}, cluster.Groups...)...)
			})
		},
	})
	return command
}

func parseGroupID(text string) (termraft.GroupID, error) {
	id, err := input.ParseDecimal[termraft.GroupID](text)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("the group ID is %q, expected a positive integer", text)
	}
	return id, nil
}

func newCreateGroupCommand(flags *adminFlags) *cobra.Command {
	var placement placementFlags
	var skippedHosts []termraft.HostID
	command := &cobra.Command{
		Use:   "create GROUP_ID... (--voter-count N | --voters HOST_ID,...)",
		Short: "Create empty groups",
		Long: `Create empty groups in turn, and wait until each of their voters has stored a replica. An ID must be
new, or that of a destroyed group. The first failure ends the command. A request that times out stays
in the catalog until it is fulfilled, replaced by another one, or destroyed.
After "groups destroy --force", every host must answer first.

` + clusterExitCodes,
		Example: "  termraft groups create 301 302 303 --voter-count 3\n  termraft groups create 304 --voters 1,2,3",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runCreateGroups(command, flags, &placement, skippedHosts, arguments)
		},
	}
	placement.addVoterCountFlag(command)
	placement.addVotersFlag(command)
	addSkipHostsFlag(command, &skippedHosts)
	command.MarkFlagsOneRequired("voter-count", "voters")
	command.MarkFlagsMutuallyExclusive("voter-count", "voters")
	return command
}

func addSkipHostsFlag(command *cobra.Command, hosts *[]termraft.HostID) {
	command.Flags().Var(newDecimalListValue(hosts), "skip-hosts",
		"`IDs` of silent hosts not to wait for, because the group has certainly not moved to them")
}

// addSkipHostsParameter omits an empty list, because a host of an earlier release refuses the parameter.
func addSkipHostsParameter(parameters url.Values, hosts []termraft.HostID) {
	if len(hosts) > 0 {
		parameters.Set("skip_hosts", joinValues(hosts, ","))
	}
}

func runCreateGroups(
	command *cobra.Command, flags *adminFlags, placement *placementFlags, skippedHosts []termraft.HostID, idTexts []string,
) (err error) {
	ids := make([]termraft.GroupID, len(idTexts))
	for i, text := range idTexts {
		if ids[i], err = parseGroupID(text); err != nil {
			return err
		}
	}
	for _, id := range ids {
		change := clusterChange{
			flags: flags, action: admin.ActionCreateGroup, successText: fmt.Sprintf("Group %d is created.", id),
			parameters: placement.formatParameters(command),
		}
		change.parameters.Set("group", fmt.Sprint(id))
		addSkipHostsParameter(change.parameters, skippedHosts)
		if err = change.execute(command); err != nil {
			return err
		}
	}
	return nil
}

func newDestroyGroupCommand(flags *adminFlags) *cobra.Command {
	change := clusterChange{flags: flags, action: admin.ActionDestroyGroup}
	var isForced bool
	command := &cobra.Command{
		Use:   "destroy GROUP_ID [--force] [--confirm]",
		Short: "End a group and delete its data on every host",
		Long: `End a group, and delete its data on every host, also on one that returns later. The group first
commits its end in its own log. Only "termraft groups create" uses its ID again.

--force is for a group that has lost its majority. A majority that is only disconnected keeps
acknowledging writes, and deletes them once it is reconnected.

` + confirmedExitCodes,
		Example: "  termraft groups destroy 301 --confirm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parseGroupID(arguments[0])
			if err != nil {
				return err
			}
			change.parameters = url.Values{"group": {fmt.Sprint(id)}, "force": {fmt.Sprint(isForced)}}
			change.consequence = fmt.Sprintf("delete all data of group %d on every host", id)
			change.successText = fmt.Sprintf("Group %d is destroyed.", id)
			return change.execute(command)
		},
	}
	command.Flags().BoolVar(&isForced, "force", false, "do not wait for the group to commit its end")
	addConfirmFlag(command, &change.isConfirmed)
	return command
}

func runLocateGroup(command *cobra.Command, flags *adminFlags, idText string) error {
	id, err := parseGroupID(idText)
	if err != nil {
		return err
	}
	client, _, err := flags.selectClient(command.Context(), 0)
	if err != nil {
		return err
	}
	query := url.Values{"group": {fmt.Sprint(id)}}
	location, err := callJSON[termraft.GroupLocation](command.Context(), client, http.MethodGet, "location", query, 0)
	if err != nil {
		return err
	}
	return flags.printResult(command, location, func(output *strings.Builder) { printLocations(output, *location) })
}

func printLocations(output *strings.Builder, locations ...termraft.GroupLocation) {
	fmt.Fprintln(output, "GROUP\tVOTERS\tOTHER MEMBERS\tPLACEMENT")
	for _, location := range locations {
		placement := "pinned"
		if location.VoterCount > 0 {
			placement = fmt.Sprintf("managed, voter count %d", location.VoterCount)
		} else if location.ID == termraft.CatalogGroupID {
			placement = "managed"
		}
		if len(location.LeaderZones) > 0 {
			placement += ", leader in " + sanitizeText(strings.Join(location.LeaderZones, " or "))
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", formatGroupID(location.ID),
			cmp.Or(joinValues(location.Voters, ","), "-"), cmp.Or(joinValues(location.Others, ","), "-"), placement)
	}
}
