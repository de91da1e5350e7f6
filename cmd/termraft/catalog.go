package main

import (
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// pinnedGroupsNotice follows a command that results in an empty catalog.
const pinnedGroupsNotice = `No group is balanced or repaired until "termraft groups manage --all-groups".`

func newCatalogCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "catalog",
		Short: "Rebuild the record of hosts and groups, or finalize an upgrade",
		Long: `The catalog is the internal group that records the hosts and groups of the cluster. "termraft status"
shows its state, and "termraft hosts list" and "termraft groups list" its content.`,
	}
	flags.addTo(command, time.Minute)
	addSubcommands(command, newCatalogRebuildCommand(&flags), newCatalogChangeCommand(clusterChange{
		flags: &flags, action: admin.ActionFinalizeUpgrade, parameters: url.Values{},
		consequence: "refuse builds with an older protocol version permanently",
		successText: "The highest protocol version that all hosts speak is now the minimum.",
	}, &cobra.Command{
		Use:   "finalize-upgrade [--confirm]",
		Short: "Make the newest common protocol version the minimum",
		Long: `Make the highest protocol version that every host speaks the minimum. Until then, an upgrade of
termraft can be rolled back. Every host must answer. "termraft hosts list" shows the versions.`,
		Example: "  termraft catalog finalize-upgrade --confirm",
	}))
	return command
}

func newCatalogRebuildCommand(flags *adminFlags) *cobra.Command {
	var lostHosts []termraft.HostID
	var finalizesUpgrade bool
	parameters := url.Values{}
	command := newCatalogChangeCommand(clusterChange{
		flags: flags, action: admin.ActionRebuildCatalog, parameters: parameters,
		consequence: "replace the catalog, and give up the data of the hosts in --lost",
		successText: `The catalog is rebuilt. "termraft groups list" shows whether its groups are still managed.`,
	}, &cobra.Command{
		Use:   "rebuild [--lost ID,...] [--finalize] [--confirm]",
		Short: "Replace a catalog that has permanently lost its majority",
		Long: `Replace a catalog that has permanently lost its majority, while the hosts keep serving. The command is
refused if the old catalog can serve.

It waits for an answer from every host that --lost does not name. An empty data directory is no answer,
because its volume may only be missing. The lost hosts are refused until their directories are empty.

The new catalog starts from the newest surviving copy, without its moves and unfinished decommissions.
If none survives, every group is pinned, and one of which no host has data is forgotten.`,
		Example: "  termraft catalog rebuild --lost 3,4,5 --confirm",
		PreRun: func(*cobra.Command, []string) {
			parameters.Set("lost", joinValues(lostHosts, ","))
			if finalizesUpgrade { // the previous release refuses the parameter
				parameters.Set("finalize", "true")
			}
		},
	})
	command.Flags().Var(newDecimalListValue(&lostHosts), "lost", "`IDs` of the hosts whose disks are given up, comma-separated")
	command.Flags().BoolVar(&finalizesUpgrade, "finalize", false, "also finalize the upgrade, which can then not be rolled back")
	return command
}

func newCatalogChangeCommand(change clusterChange, command *cobra.Command) *cobra.Command {
	addConfirmFlag(command, &change.isConfirmed)
	command.Long += "\n\n" + confirmedExitCodes
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error { return change.execute(command) }
	return command
}
