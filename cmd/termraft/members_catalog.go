package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

// vacateTimeout bounds one attempt, after which the next host is asked.
const vacateTimeout = 2 * time.Second

var errHostHasGroups = errors.New("it is a member of groups that no host of --address runs")

var errCatalogUnconfirmed = errors.New("the catalog has not confirmed that it has no replica there")

// waitForCatalogMove waits until the catalog has left a host that has lost its last replica. An operator switches that
// host off next, and a few such retirements would otherwise leave the catalog without a majority.
func waitForCatalogMove(command *cobra.Command, clients []*adminClient, id termraft.HostID, deadline time.Time) error {
	printNotice := sync.OnceFunc(func() { command.PrintErrf("Waiting until the catalog has moved off host %d.\n", id) })
	var err error
	unconfirmedCount := 0
	pollUntil(command.Context(), deadline, func() bool {
		err = checkCatalogMoved(command.Context(), clients, id)
		if errors.Is(err, errCatalogUnconfirmed) {
			unconfirmedCount++
		}
		if err == nil || errors.Is(err, errHostHasGroups) || unconfirmedCount > len(clients) {
			return true
		}
		printNotice()
		clients = slices.Concat(clients[1:], clients[:1]) // one host may be disconnected from the catalog
		return false
	})
	switch {
	case errors.Is(err, errHostHasGroups):
		command.PrintErrf("The catalog stays on host %d, because %v.\n", id, err)
	case err != nil:
		return attentionError{fmt.Errorf("the groups are changed, but keep host %d running: %w", id, err)}
	}
	return nil
}

// checkCatalogMoved returns nil if the first of clients knows that host id is no member of the catalog.
func checkCatalogMoved(ctx context.Context, clients []*adminClient, id termraft.HostID) error {
	cluster, err := clients[0].describeCluster(ctx)
	switch {
	case err != nil:
		return err
	case cluster.PartialReason != "" && isLocatedOn(cluster.Catalog, id):
		return fmt.Errorf("the catalog cannot move off it: %s", sanitizeText(cluster.PartialReason))
	case cluster.PartialReason != "": // cluster.Catalog may be outdated
		return fmt.Errorf("%w: %s", errCatalogUnconfirmed, sanitizeText(cluster.PartialReason))
	case len(cluster.Catalog.Voters) > 0 && !isLocatedOn(cluster.Catalog, id):
		return nil
	}
	var recordedGroups []termraft.GroupID
	for _, group := range cluster.Groups {
		if isLocatedOn(group, id) {
			recordedGroups = append(recordedGroups, group.ID)
		}
	}
	if len(recordedGroups) == 0 { // no removal has told the catalog of a host that never had a replica
		parameters := url.Values{"host": {fmt.Sprint(id)}}
		if _, err := clients[0].runChange(ctx, admin.ActionVacateHost, parameters, vacateTimeout); err != nil {
			return err
		}
	}
	// The change has covered every group that one of clients runs, so the record of such a group is only outdated.
	statuses, errs := fetchStatuses(ctx, clients, newGroupQuery(recordedGroups))
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for _, status := range statuses {
		if status.HostID != id {
			status.Groups = slices.DeleteFunc(status.Groups, func(g admin.Group) bool { return g.Role == "removed" })
		}
	}
	if checkGroupsFound(statuses, recordedGroups) != nil {
		return errHostHasGroups
	}
	return fmt.Errorf(`it is still a member of the catalog; repeat the command, or run `+
		`"termraft decommission %d"`, id)
}

func isLocatedOn(location termraft.GroupLocation, id termraft.HostID) bool {
	return slices.Contains(location.Voters, id) || slices.Contains(location.Others, id)
}
