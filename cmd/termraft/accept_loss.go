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
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "accept-loss --data-dir DIR [--confirm]",
		Short: "Let a host that has lost data form groups again, empty",
		Long: `Let a stopped host create lost groups again, EMPTY, once it runs.

This concerns each group that the host starts as an initial voter, and of which every member reports
that it has no data. To keep a group's data, use "termraft restore". "termraft groups destroy --force"
and "termraft groups create" do the same for one group, without a restart. Only they work for a group
that "termraft groups create" has made.

Exit codes: 0 done, 1 error, 3 awaits --confirm, 4 the directory is in use.`,
		Example: `  termraft accept-loss --data-dir host-1 --confirm
  termraft accept-loss --data-dir host-1 --tombstones 7,12 --confirm`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runAcceptLoss(command, &flags, groups, isConfirmed)
		},
	}
	flags.addTo(command)
	command.Flags().Var(newDecimalListValue(&groups), "tombstones",
		"`IDs` of groups that may form despite their tombstone")
	addConfirmFlag(command, &isConfirmed)
	return command
}

func runAcceptLoss(command *cobra.Command, flags *offlineFlags, groups []termraft.GroupID, isConfirmed bool) error {
	report, err := termraft.InspectDataDir(flags.dataDirectory)
	if err != nil {
		return err
	}
	if !isConfirmed {
		return attentionError{fmt.Errorf("nothing was changed; add --confirm to let host %d of cluster %q create its lost "+
			"groups again, empty", report.HostID, report.ClusterID)}
	}
	if err = termraft.AcceptDataLoss(flags.dataDirectory, groups...); err != nil {
		return err
	}
	return flags.printResult(command, report, func(output *strings.Builder) {
		fmt.Fprintf(output, "Host %d of cluster %q may form groups again.\n", report.HostID, report.ClusterID)
	})
}
