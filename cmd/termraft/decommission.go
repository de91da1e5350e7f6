package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func newDecommissionCommand() *cobra.Command {
	var flags adminFlags
	var shouldCancel bool
	change := clusterChange{
		flags: &flags, action: admin.ActionDecommissionHost,
		consequence: "move the host's replicas to other hosts, and refuse its ID permanently",
		successText: "The host is decommissioned and can be switched off. Its ID cannot be used again.",
	}
	cancellation := clusterChange{
		flags: &flags, action: admin.ActionRecommissionHost,
		successText: "The host stays, and gets replicas of managed groups again.",
	}
	command := &cobra.Command{
		Use:   "decommission HOST_ID [--confirm | --cancel]",
		Short: "Move every replica off a host, and retire its ID",
		Long: `Move every replica off a host, which may be down, and retire its ID: the other hosts refuse it from
then on, even with a valid certificate. Each voter is replaced before it is removed, also in pinned
groups. Nothing is changed if a group has no majority or no other host to move to.

Progress goes to standard error. The cluster continues if the command ends; repeat it to wait again.

` + confirmedExitCodes,
		Example: "  termraft decommission 3 --confirm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if shouldCancel {
				return cancellation.executeForHost(command, arguments)
			}
			return change.executeForHost(command, arguments)
		},
	}
	change.showProgress = func(ctx context.Context, client *adminClient) {
		progress := progressPrinter{command: command}
		_, _ = client.pollPlacement(ctx, flags.timeout, func(status *termraft.PlacementStatus) bool {
			progress.printLine(describeDecommission(status, change.host))
			return false // the change itself has the result
		})
	}
	flags.addTo(command, placementTimeout)
	addConfirmFlag(command, &change.isConfirmed)
	command.Flags().BoolVar(&shouldCancel, "cancel", false, "keep a host that is not decommissioned yet")
	command.MarkFlagsMutuallyExclusive("confirm", "cancel")
	return command
}

// describeDecommission returns what remains to be done for host id, or "" unless that is leaving.
func describeDecommission(status *termraft.PlacementStatus, id termraft.HostID) string {
	i := slices.IndexFunc(status.Hosts, func(host termraft.HostPlacement) bool { return host.ID == id && host.Leaving })
	if i < 0 {
		return ""
	}
	if status.Hosts[i].ReplicaCount == 0 {
		return fmt.Sprintf("Host %d has no replicas left; the catalog is moving off it.", id)
	}
	text := fmt.Sprintf("Host %d has %d replicas left; %d moves are in progress.",
		id, status.Hosts[i].ReplicaCount, len(status.ActiveMoves))
	if status.Hosts[i].PlannedReplicaCount > 0 {
		text += fmt.Sprintf(` %d cannot move; see "termraft rebalance --dry-run".`, status.Hosts[i].PlannedReplicaCount)
	}
	return text
}
