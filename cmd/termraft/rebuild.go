package main

import (
	"errors"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func newRebuildCommand() *cobra.Command {
	var flags adminFlags
	var selection groupSelection
	command := &cobra.Command{
		Use:   "rebuild (--group IDS | --all-groups)",
		Short: "Replace the state of a host's replicas with their leaders' state",
		Long: `Replace the state of replicas on the host of --address with a snapshot from their leaders.

It repairs a replica that has diverged from its group. --all-groups selects only such replicas. A
replica serves nothing meanwhile, but keeps its log and its vote. If --timeout passes before the
snapshot has arrived, the replica stays as it was. The catalog is group 0.

` + changeExitCodes,
		Example: `  termraft rebuild --address beta:7101 --group 7
  termraft rebuild --address beta:7101 --all-groups`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := flags.newSingleClient(); err != nil {
				return err
			}
			if slices.Contains(selection.ids, termraft.CatalogGroupID) {
				if len(selection.ids) > 1 {
					return errors.New("nothing was changed: --group must name the catalog, group 0, by itself")
				}
				change := clusterChange{
					flags: &flags, action: admin.ActionRebuildCatalogReplica, parameters: url.Values{},
					successText: "The host's replica of the catalog is rebuilt.",
				}
				return change.execute(command)
			}
			change := groupChange{
				flags: &flags, selection: &selection, action: admin.ActionRebuildReplica, parameters: url.Values{},
			}
			return change.execute(command)
		},
	}
	flags.addTo(command, 10*time.Minute)
	selection.addTo(command)
	return command
}
