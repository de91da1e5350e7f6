package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

func newAcceptLossCommand() *cobra.Command {
	var flags offlineFlags
	var groups []termraft.GroupID
	command := &cobra.Command{
		Use:   "accept-loss --data-dir DIR",
		Short: "Let a host that has lost data form groups again, empty",
		Long: `Let a stopped host create lost groups again, EMPTY, once it runs.

This concerns each group that the host starts as an initial voter, and of which every member reports
that it has no data. To keep a group's data, use "termraft restore". "termraft groups destroy --force"
and "termraft groups create" do the same for one group, without a restart. Only they work for a group
that "termraft groups create" has made.

Exit codes: 0 done, 1 error, 4 the directory is in use.`,
		Example: `  termraft accept-loss --data-dir host-1
  termraft accept-loss --data-dir host-1 --tombstones 7,12`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runAcceptLoss(command, &flags, groups) },
	}
	flags.addTo(command)
	command.Flags().Var(newDecimalListValue(&groups), "tombstones",
		"`IDs` of groups that may form despite their tombstone")
	return command
}

func runAcceptLoss(command *cobra.Command, flags *offlineFlags, groups []termraft.GroupID) error {
	if err := termraft.AcceptDataLoss(flags.dataDirectory, groups...); err != nil {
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
