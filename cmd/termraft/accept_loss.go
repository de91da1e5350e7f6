package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

func newAcceptLossCommand() *cobra.Command {
	var flags offlineFlags
	var groups []uint
	command := &cobra.Command{
		Use:   "accept-loss --data-dir DIR",
		Short: "Let a host that has lost data form groups again, empty",
		Long: `Let a stopped host that has lost data form groups again.

Such a host cannot tell a new group from one that it has lost, so it forms none. After this command,
a lost group that no other host has starts again EMPTY. To keep its data, use "termraft restore".

Exit codes: 0 done, 1 error, 4 the directory is in use.`,
		Example: `  termraft accept-loss --data-dir host-1
  termraft accept-loss --data-dir host-1 --tombstones 7,12`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runAcceptLoss(command, &flags, groups) },
	}
	flags.addTo(command)
	command.Flags().UintSliceVar(&groups, "tombstones", nil, "`IDs` of groups that may form despite their tombstone")
	return command
}

func runAcceptLoss(command *cobra.Command, flags *offlineFlags, groups []uint) error {
	ids := make([]termraft.GroupID, len(groups))
	for i, id := range groups {
		ids[i] = termraft.GroupID(id)
	}
	if err := termraft.AcceptDataLoss(flags.dataDirectory, ids...); err != nil {
		return err
	}
	report, err := termraft.InspectDataDir(flags.dataDirectory)
	if err != nil {
		return err
	}
	return flags.printResult(command, report, func(output *strings.Builder) {
		fmt.Fprintf(output, "Host %d of cluster %q may form groups again.\n", report.HostID, report.ClusterID)
	})
}
