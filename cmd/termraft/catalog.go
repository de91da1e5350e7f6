package main

import (
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft/admin"
)

// pinnedGroupsNotice follows each command that results in a new catalog.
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
	addSubcommands(command, newCatalogChangeCommand(clusterChange{
		flags: &flags, action: admin.ActionRebuildCatalog,
		consequence: "replace the catalog, pin every group, and forget the groups of which no remaining host has data",
		successText: `A new catalog is filling. "termraft hosts list" shows the hosts that it awaits.` + "\n" +
			pinnedGroupsNotice,
	}, &cobra.Command{
		Use:   "rebuild [--confirm]",
		Short: "Replace a catalog that has permanently lost its majority",
		Long: `Replace a catalog that has permanently lost its majority, while the hosts keep serving. The command is
refused if the old catalog answers within five election timeouts.

The new catalog learns the groups from the hosts. It creates none until every known host has reported,
or was passed to "termraft hosts declare-lost". A group of which no remaining host has data is
forgotten, so its initial voters create it again, empty.`,
		Example: "  termraft catalog rebuild --confirm",
	}), newCatalogChangeCommand(clusterChange{
		flags: &flags, action: admin.ActionFinalizeUpgrade,
		consequence: "refuse builds with an older protocol version permanently",
		successText: "The highest protocol version that all hosts speak is now the minimum.",
	}, &cobra.Command{
		Use:   "finalize-upgrade [--confirm]",
		Short: "Make the newest common protocol version the minimum",
		Long: `Make the highest protocol version that every host speaks the minimum. Until then, an upgrade of
termraft can be rolled back. "termraft hosts list" shows the versions.`,
		Example: "  termraft catalog finalize-upgrade --confirm",
	}))
	return command
}

func newCatalogChangeCommand(change clusterChange, command *cobra.Command) *cobra.Command {
	change.parameters = url.Values{}
	addConfirmFlag(command, &change.isConfirmed)
	command.Long += "\n\n" + confirmedExitCodes
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error { return change.execute(command) }
	return command
}
