package main

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func newHostsCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "hosts",
		Short: "List the hosts of the cluster, and exclude lost or retired ones",
		Long:  "List the hosts of the cluster, and exclude lost or retired ones, through any one host of --address.",
	}
	flags.addTo(command, time.Minute)
	addSubcommands(command, newDeclareLostCommand(&flags), newDecommissionCommand(), &cobra.Command{
		Use:   "list",
		Short: "List every host that the catalog records",
		Long: `List every host that the catalog records. The state does not say whether a host is running;
"termraft status" does.

` + listExitCodes,
		Example: "  termraft hosts list",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runClusterList(command, &flags, printHosts) },
	})
	return command
}

func newDeclareLostCommand(flags *adminFlags) *cobra.Command {
	change := clusterChange{
		flags: flags, action: admin.ActionDeclareHostLost, consequence: "give up all data of the host",
		successText: "The host is declared lost. It can rejoin with an empty data directory.",
	}
	command := &cobra.Command{
		Use:   "declare-lost HOST_ID [--confirm]",
		Short: "Give up the data of a host that is not running",
		Long: `Give up the data of a host that is not running, so that a new catalog no longer waits for it. The
other hosts refuse it until it starts with an empty data directory. Managed groups replace it at
once. It stays a member of the others.

` + confirmedExitCodes,
		Example: "  termraft hosts declare-lost 3 --confirm",
		Args:    cobra.ExactArgs(1),
		RunE:    change.executeForHost,
	}
	addConfirmFlag(command, &change.isConfirmed)
	return command
}

// executeForHost makes the change to the host that the only argument names.
func (c *clusterChange) executeForHost(command *cobra.Command, arguments []string) (err error) {
	if c.host, err = parseHostID(arguments[0]); err != nil {
		return err
	}
	c.parameters = url.Values{"host": {fmt.Sprint(c.host)}}
	return c.execute(command)
}

func printHosts(output *strings.Builder, cluster *termraft.ClusterStatus) {
	groupCounts := map[termraft.HostID]int{}
	for _, group := range cluster.Groups {
		for _, id := range slices.Concat(group.Voters, group.Others) {
			groupCounts[id]++
		}
	}
	fmt.Fprintln(output, "HOST\tSTATE\tADDRESS\tZONE\tGROUPS\tCATALOG\tMAX PROTOCOL")
	for _, host := range cluster.Hosts {
		catalogRole := "-"
		if isLocatedOn(cluster.Catalog, host.ID) {
			catalogRole = "member"
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%s\t%d\n", host.ID, sanitizeText(string(host.State)),
			cmp.Or(sanitizeText(host.Address), "-"), cmp.Or(sanitizeText(host.Zone), "-"), groupCounts[host.ID],
			catalogRole, host.MaxProtocolVersion)
	}
	fmt.Fprintf(output, "\nThe minimum protocol version is %d.\n", cluster.MinProtocolVersion)
}
