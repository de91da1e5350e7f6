package main

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// placementFlags holds --voter-count, --voters and --zone.
type placementFlags struct {
	termraft.Placement
	leaderZones []string
}

func (f *placementFlags) addVoterCountFlag(command *cobra.Command) {
	command.Flags().Var(newDecimalValue(&f.VoterCount, 0), "voter-count", "`number` of voters, which the cluster places")
	addCompletions(command, "voter-count", "3", "5")
}

func (f *placementFlags) addVotersFlag(command *cobra.Command) {
	command.Flags().Var(newDecimalListValue(&f.Voters), "voters", "host `IDs` of the voters, comma-separated")
	addCompletions(command, "voters")
}

func (f *placementFlags) formatParameters(command *cobra.Command) url.Values {
	parameters := url.Values{}
	if command.Flags().Changed("voter-count") {
		parameters.Set("voter_count", fmt.Sprint(f.VoterCount))
	}
	if command.Flags().Changed("voters") {
		parameters.Set("voters", joinValues(f.Voters, ","))
	}
	if len(f.leaderZones) > 0 {
		parameters.Set("zones", strings.Join(f.leaderZones, "\n"))
	}
	return parameters
}

const asynchronousMoveNote = "\n\nThe command returns before the groups have moved; \"termraft rebalance\" waits for that."

func newManageGroupsCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "manage (--all-groups | --group ID,...) [--voter-count N]",
		Short: "Let the cluster place, balance and repair groups",
		Long: `Let the cluster keep the voters of groups on running hosts, spread over zones and evenly over the
hosts. Without --voter-count, each group keeps its number of voters.` + asynchronousMoveNote,
		Example: "  termraft groups manage --all-groups\n  termraft groups manage --group 1,2 --voter-count 5",
	}
	setUpPlacementCommand(command, flags, admin.ActionManageGroups).addVoterCountFlag(command)
	return command
}

func newPinGroupsCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "pin (--all-groups | --group ID,...) [--voters HOST_ID,...]",
		Short: "Keep groups on their hosts, or move them to given ones",
		Long: `Keep groups on their present hosts, or move them to --voters and keep them there. The cluster then
moves them only off a host that is decommissioned, and does not replace a dead one.` + asynchronousMoveNote,
		Example: "  termraft groups pin --group 7 --voters 1,2,3",
	}
	setUpPlacementCommand(command, flags, admin.ActionPinGroups).addVotersFlag(command)
	return command
}

func newPreferZonesCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "prefer (--all-groups | --group ID,...) (--zone ZONE... | --any-zone)",
		Short: "Keep the leaders of groups in given zones",
		Long: `Keep the leader of each group in one of the given zones, while a voter there is healthy and is not
drained. No replica moves. The command returns before the leaders have changed, which takes a few
election timeouts. A later "termraft transfer" overrides the preference until that leader's term ends.`,
		Example: "  termraft groups prefer --all-groups --zone eu-west-1a --zone eu-west-1b\n  termraft groups prefer --group 7 --any-zone",
	}
	placement := setUpPlacementCommand(command, flags, admin.ActionSetLeaderZones)
	command.Flags().StringArrayVar(&placement.leaderZones, "zone", nil, "preferred `zone` of the leaders; repeat it for several")
	addCompletions(command, "zone")
	allowsAnyZone := command.Flags().Bool("any-zone", false, "end the preference")
	changeGroups := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		hasEmptyZone := slices.ContainsFunc(placement.leaderZones, func(zone string) bool { return strings.TrimSpace(zone) == "" })
		if hasEmptyZone || *allowsAnyZone == (len(placement.leaderZones) > 0) {
			return errors.New("nothing was changed: set either --zone, which must not be empty, or --any-zone")
		}
		return changeGroups(command, arguments)
	}
	return command
}

func setUpPlacementCommand(command *cobra.Command, flags *adminFlags, action admin.Action) *placementFlags {
	var placement placementFlags
	var selection groupSelection
	selection.addTo(command)
	command.Flag("all-groups").Usage = "every group of the cluster"
	command.Long += "\n\n" + changeExitCodes
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, _, err := flags.selectClient(command.Context(), 0)
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		parameters := placement.formatParameters(command)
		parameters.Set("groups", joinValues(selection.ids, ","))
		if selection.isAll {
			parameters.Set("groups", "all")
		}
		result, err := client.runClusterChange(command.Context(),
			&clusterChange{flags: flags, action: action, parameters: parameters})
		if err != nil {
			return err
		}
		report := changeReport{Results: []*admin.ChangeResult{result}}
		return errors.Join(flags.printResult(command, report, report.printText), report.checkFailures(nil))
	}
	return &placement
}
