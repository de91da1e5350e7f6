package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

func newAdoptCommand() *cobra.Command {
	var flags offlineFlags
	command := &cobra.Command{
		Use:   "adopt --data-dir DIR",
		Short: "Declare a moved or copied data directory to be the host's current one",
		Long: `Declare a moved or copied data directory to be the host's current and only one.

A host that finds its files replaced assumes an outdated copy, and catches up before it votes. That
needs a majority elsewhere, so adopt is necessary if the other running voters of a group are no majority:
after a majority has moved, while another voter is down, or with one or two voters.

Adopt only a copy that was made after the host stopped for the last time, and never start the
original again. An older copy can lose committed entries; for that case use "termraft recover".

Exit codes: 0 adopted, 1 error, 3 the directory is damaged, 4 the directory is in use.`,
		Example: "  cp -a /old-disk/host-1 /new-disk/ && termraft adopt --data-dir /new-disk/host-1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runAdopt(command, &flags) },
	}
	flags.addTo(command)
	return command
}

func runAdopt(command *cobra.Command, flags *offlineFlags) error {
	if err := termraft.AdoptDataDir(flags.dataDirectory); err != nil {
		return err
	}
	report, err := termraft.InspectDataDir(flags.dataDirectory)
	if err != nil {
		return err
	}
	if report.Condition == termraft.ConditionDamaged {
		return attentionError{errors.New("the directory is damaged, so its replicas still catch up before they vote")}
	}
	return flags.printResult(command, report, func(output *strings.Builder) {
		fmt.Fprintf(output, "Adopted %s as host %d of cluster %q, with %d groups.\n",
			flags.dataDirectory, report.HostID, report.ClusterID, countStoredGroups(&report))
	})
}
