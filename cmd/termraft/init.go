package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

const defaultInitTimeout = 5 * time.Minute

func newInitCommand() *cobra.Command {
	var flags adminFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Initialize a new cluster, once in its life",
		Long: `Initialize a new cluster. Until then, its hosts create no group.

The command waits for the hosts of --address, which may still be starting, and for the five lowest
hosts of their --peers. It can be repeated after an interruption. It is refused if a host that
answers, or that makes contact in their first two election timeouts, is initialized.

Never put it in a start script. Empty data directories also result from lost disks and missing
volumes, and a cluster that is initialized again has lost its data.

` + clusterExitCodes,
		Example:           "  termraft init --address alpha:7101,beta:7101,gamma:7101",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := initializeCluster(command.Context(), flags)
			if err != nil {
				return err
			}
			return flags.printResult(command, result, func(output *strings.Builder) {
				fmt.Fprintln(output, "The cluster is initialized.")
			})
		},
	}
	flags.addTo(command, defaultInitTimeout)
	return command
}

// initializeCluster waits until every host of flags answers, and then asks the first to initialize the cluster.
func initializeCluster(ctx context.Context, flags adminFlags) (*admin.ChangeResult, error) {
	clients, err := flags.newClients()
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(flags.timeout)
	var statuses []*admin.Status
	pollUntil(ctx, deadline, func() bool {
		var errs []error
		statuses, errs = fetchStatuses(ctx, clients, newGroupQuery(nil))
		err = errors.Join(errs...)
		return !slices.ContainsFunc(errs, mayBeStarting) || slices.ContainsFunc(statuses, isInitialized)
	})
	if i := slices.IndexFunc(statuses, isInitialized); i >= 0 {
		err = fmt.Errorf("host %d reports that %w", statuses[i].HostID, termraft.ErrClusterExists)
	} else if err == nil {
		err = cmp.Or(checkSameCluster(statuses), checkCommonPeers(statuses))
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	flags.timeout = max(time.Until(deadline), time.Second)
	change := clusterChange{flags: &flags, action: admin.ActionInitCluster, parameters: url.Values{}}
	return clients[0].runClusterChange(ctx, &change)
}

// checkCommonPeers fails if the initialization of the first host would leave out another one.
func checkCommonPeers(statuses []*admin.Status) error {
	isPeer := map[termraft.HostID]bool{}
	for _, host := range statuses[0].Hosts {
		isPeer[host.ID] = true
	}
	for _, status := range statuses[1:] {
		if !slices.ContainsFunc(status.Hosts, func(host admin.Host) bool { return isPeer[host.ID] }) {
			return fmt.Errorf("the peers of hosts %d and %d have no host in common; correct their --peers",
				statuses[0].HostID, status.HostID)
		}
	}
	return nil
}

// mayBeStarting reports whether err is a failed dial or a timeout, as opposed to a refused certificate or request.
func mayBeStarting(err error) bool {
	var operation *net.OpError
	return errors.As(err, &operation) && operation.Op == "dial" || errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) // from a port forwarder without a backend
}
