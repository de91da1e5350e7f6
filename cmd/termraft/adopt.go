package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

type adoptFlags struct {
	offlineFlags
	isConfirmed, rejoin bool
	newClusterID        string
}

func newAdoptCommand() *cobra.Command {
	var f adoptFlags
	command := &cobra.Command{
		Use:   "adopt --data-dir DIR (--rejoin | [--new-cluster-id ID] --confirm)",
		Short: "Declare what a moved or copied data directory is",
		Long: `Declare what a moved or copied data directory is. A host at a new address neither joins nor serves
until then. Stop the host first.

--rejoin gives the replicas new ids, so the directory may be outdated. They vote again once a majority
of each group's other voters has admitted them. The host's clients then write to that cluster.

--confirm alone declares the directory to be the host's current and only one, and keeps its votes, also
after a --rejoin that no majority has admitted. That is necessary if the other running voters of a group
are no majority: after a majority has moved, while another voter is down, or with one or two voters.
Confirm only a copy that was made after the host stopped for the last time, and never start the
original again. An older copy can lose committed entries; for that case use "termraft recover".

--new-cluster-id makes a copy part of a separate cluster, as for a drill. Give all copies the same id,
and start them with it as --cluster-id.

Exit codes: 0 adopted, 1 error, 3 the change awaits --confirm or the directory is damaged, 4 the
directory is in use.`,
		Example: `  termraft adopt --data-dir /var/lib/termraft --rejoin
  cp -a /old-disk/host-1 /new-disk/ && termraft adopt --data-dir /new-disk/host-1 --confirm
  termraft adopt --data-dir /drill/host-1 --new-cluster-id drill-7 --confirm`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runAdopt(command, &f) },
	}
	f.addTo(command)
	flags := command.Flags()
	flags.BoolVar(&f.rejoin, "rejoin", false, "rejoin the groups with new replica ids")
	flags.StringVar(&f.newClusterID, "new-cluster-id", "", "make this copy part of a separate cluster with this id")
	flags.BoolVar(&f.isConfirmed, "confirm", false, "keep the replicas' votes")
	command.MarkFlagsMutuallyExclusive("rejoin", "new-cluster-id")
	return command
}

func runAdopt(command *cobra.Command, flags *adoptFlags) error {
	if command.Flags().Changed("new-cluster-id") && flags.newClusterID == "" {
		return errors.New(`--new-cluster-id is ""; it must name the new cluster`)
	}
	isChangeAllowed := flags.isConfirmed || flags.rejoin
	if isChangeAllowed {
		options := termraft.AdoptOptions{DataDir: flags.dataDirectory, Rejoin: flags.rejoin, NewClusterID: flags.newClusterID}
		if err := termraft.AdoptDataDirWithOptions(options); err != nil {
			return err
		}
	}
	report, err := termraft.InspectDataDir(flags.dataDirectory)
	switch {
	case err != nil:
		return err
	case !isChangeAllowed && flags.newClusterID != "":
		return attentionError{fmt.Errorf("nothing was changed; add --confirm to take this directory of host %d out of cluster %q for good",
			report.HostID, report.ClusterID)}
	case !isChangeAllowed:
		return attentionError{fmt.Errorf("nothing was changed; add --confirm if this is the current and only directory of host %d "+
			"of cluster %q, or --rejoin if it may be outdated", report.HostID, report.ClusterID)}
	case report.Condition == termraft.ConditionDamaged:
		return attentionError{errors.New("the directory is damaged, so its replicas still catch up before they vote; " +
			"at a new address, start the host once, stop it, and run `termraft adopt --rejoin`")}
	}
	return flags.printResult(command, report, func(output *strings.Builder) {
		fmt.Fprintf(output, "Adopted %s as host %d of cluster %q, with %d groups.\n",
			flags.dataDirectory, report.HostID, report.ClusterID, countStoredGroups(&report))
		if flags.rejoin {
			fmt.Fprintln(output, "Its replicas rejoin as new members at the next start.")
		}
	})
}
