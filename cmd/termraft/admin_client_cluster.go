package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

const (
	clusterExitCodes   = "Exit codes: 0 done, 1 error or refused, 3 not finished within --timeout."
	confirmedExitCodes = "Exit codes: 0 done, 1 error or refused, 3 awaits --confirm, or not finished within --timeout."
	listExitCodes      = "Exit codes: 0 complete, 1 error, 3 the catalog does not answer and the list is partial."
)

// clusterChange is a change that any one host makes for the whole cluster.
type clusterChange struct {
	flags      *adminFlags
	action     admin.Action
	parameters url.Values
	// host is the subject of the change, or zero. It is not asked to make the change.
	host termraft.HostID
	// consequence describes a destructive change, which is made only if isConfirmed is set.
	consequence string
	isConfirmed bool
	successText string
	// showProgress, if set, runs during the change, until its context is done.
	showProgress func(context.Context, *adminClient)
}

func addConfirmFlag(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVar(isConfirmed, "confirm", false, "make the change; without it, only describe the change")
}

func (c *clusterChange) execute(command *cobra.Command) error {
	client, statuses, err := c.flags.selectClient(command.Context(), c.host)
	if err == nil && c.needsInitializedHost() && !slices.ContainsFunc(statuses, isInitialized) {
		client, statuses, err = c.waitForInitializedHost(command)
	}
	if err == nil {
		err = c.checkHost(command.Context(), client, statuses)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if c.consequence != "" && !c.isConfirmed {
		return attentionError{fmt.Errorf("nothing was changed in cluster %q; add --confirm to %s",
			statuses[0].ClusterID, c.consequence)}
	}
	result, err := client.runClusterChange(command.Context(), c)
	if err != nil {
		return err
	}
	return c.flags.printResult(command, result, func(output *strings.Builder) { fmt.Fprintln(output, c.successText) })
}

func (c *clusterChange) needsInitializedHost() bool {
	return c.action != admin.ActionInitCluster && c.action != admin.ActionRemovePeerAddress
}

// waitForInitializedHost is selectClient for hosts that may be about to join their cluster.
func (c *clusterChange) waitForInitializedHost(command *cobra.Command) (client *adminClient, statuses []*admin.Status, err error) {
	const cause = "no host of --address has joined an initialized cluster; a new cluster needs `termraft init`"
	command.PrintErrf("Waiting for up to %v, because %s.\n", c.flags.timeout, cause)
	pollUntil(command.Context(), time.Now().Add(c.flags.timeout), func() bool {
		client, statuses, err = c.flags.selectClient(command.Context(), c.host)
		if err == nil && !slices.ContainsFunc(statuses, isInitialized) {
			err = attentionError{errors.New(cause)}
		}
		return err == nil
	})
	return client, statuses, err
}

// checkHost refuses an unknown subject, and the declaration that a running host is lost.
func (c *clusterChange) checkHost(ctx context.Context, client *adminClient, statuses []*admin.Status) error {
	reachesHost := func(status *admin.Status) bool {
		return status.HostID == c.host || findHost(status, c.host).State == "reachable"
	}
	if c.action == admin.ActionDeclareHostLost && slices.ContainsFunc(statuses, reachesHost) {
		return fmt.Errorf("host %d has answered within the last election timeout; stop it first", c.host)
	}
	return checkHostKnown(ctx, client, statuses, c.host)
}

func (c *adminClient) runClusterChange(ctx context.Context, change *clusterChange) (*admin.ChangeResult, error) {
	if change.showProgress != nil {
		var progress sync.WaitGroup
		defer progress.Wait()
		progressContext, stopProgress := context.WithCancel(ctx)
		defer stopProgress()
		progress.Go(func() { change.showProgress(progressContext, c) })
	}
	result, err := c.runChange(ctx, change.action, change.parameters, change.flags.timeout)
	return result, classifyChangeError(err)
}

func classifyChangeError(err error) error {
	var response *responseError
	if errors.As(err, &response) && response.statusCode == http.StatusServiceUnavailable {
		return attentionError{fmt.Errorf("the change has not finished, and may still take effect: %w", err)}
	}
	return err
}

// selectClient returns the first host of --address, other than excluded, that answers. It prefers one that reaches the
// catalog, and then an initialized one. It also returns the statuses of all hosts that answer.
func (f *adminFlags) selectClient(
	ctx context.Context, excluded termraft.HostID,
) (*adminClient, []*admin.Status, error) {
	clients, err := f.newClients()
	if err != nil {
		return nil, nil, err
	}
	statuses, errs := fetchStatuses(ctx, clients, newGroupQuery(nil))
	selected := -1
	for i, status := range statuses {
		switch {
		case status == nil:
		case status.HostID == excluded:
			errs[i] = fmt.Errorf("host %d cannot make this change to itself; add another host to --address", excluded)
		case selected < 0 || rankCatalogAccess(status) > rankCatalogAccess(statuses[selected]):
			selected = i
		}
	}
	if selected < 0 {
		return nil, nil, errors.Join(errs...)
	}
	statuses = slices.DeleteFunc(statuses, func(status *admin.Status) bool { return status == nil })
	return clients[selected], statuses, checkSameCluster(statuses)
}

func rankCatalogAccess(status *admin.Status) int {
	switch {
	case len(status.Problems) > 0 && status.Problems[0].Kind == admin.ProblemDecommissioned:
		return 0
	case !isInitialized(status):
		return 1
	case status.Catalog.State == string(diagnosis.CatalogNoMajority):
		return 2
	}
	return 3
}

func isInitialized(status *admin.Status) bool {
	return status != nil && status.Catalog.State != string(diagnosis.CatalogNotInitialized)
}

func (c *adminClient) describeCluster(ctx context.Context) (*termraft.ClusterStatus, error) {
	return callJSON[termraft.ClusterStatus](ctx, c, http.MethodGet, "cluster", url.Values{}, 0)
}

// runClusterList prints the description of the cluster, as JSON or through printText.
func runClusterList(
	command *cobra.Command, flags *adminFlags, printText func(*strings.Builder, *termraft.ClusterStatus),
) error {
	client, _, err := flags.selectClient(command.Context(), 0)
	if err != nil {
		return err
	}
	cluster, err := client.describeCluster(command.Context())
	if err != nil {
		return err
	}
	err = flags.printResult(command, cluster, func(output *strings.Builder) { printText(output, cluster) })
	if err == nil && cluster.PartialReason != "" {
		return attentionError{fmt.Errorf("the list holds only the last knowledge of %s: %s",
			client.baseURL.Host, sanitizeText(cluster.PartialReason))}
	}
	return err
}
