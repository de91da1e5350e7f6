package main

import (
	"context"
	"fmt"
	"net/url"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

// discoverAddresses replaces --address by the URLs of all hosts that are neither decommissioned nor declared lost. It
// returns their ids, in the same order.
func (f *adminFlags) discoverAddresses(ctx context.Context) (ids []termraft.HostID, err error) {
	client, _, err := f.selectClient(ctx, 0)
	if err != nil {
		return nil, err
	}
	cluster, err := client.describeCluster(ctx)
	if err != nil {
		return nil, err
	}
	if cluster.PartialReason != "" {
		return nil, fmt.Errorf("%s; list the hosts in --address", sanitizeText(cluster.PartialReason))
	}
	f.addresses = nil
	for _, host := range cluster.Hosts {
		switch address := diagnosis.ResolveURL(host.Metadata[admin.URLMetadataKey], host.Address); {
		case host.State == termraft.HostDecommissioned || host.State == termraft.HostLost:
		case address == "":
			return nil, fmt.Errorf("host %d has published no URL in Config.Metadata[%q]; list the hosts in --address",
				host.ID, admin.URLMetadataKey)
		default:
			f.addresses = append(f.addresses, address)
			ids = append(ids, host.ID)
		}
	}
	return ids, nil
}

// checkDiscoveredHosts fails if a status, which may be nil, is not of the host at the same index of expectedIDs.
func checkDiscoveredHosts(statuses []*admin.Status, expectedIDs []termraft.HostID) error {
	for i, id := range expectedIDs {
		if status := statuses[i]; status != nil && status.HostID != id {
			return fmt.Errorf("--all-hosts: host %d answers at the URL that host %d has published; "+
				"publish URLs that other machines can open, or list the hosts in --address", status.HostID, id)
		}
	}
	return nil
}

// newGroupQuery returns the query of a status that lists only the groups with the ids.
func newGroupQuery(ids []termraft.GroupID) url.Values {
	return url.Values{"groups": {joinValues(ids, ",")}, "limit": {fmt.Sprint(len(ids))}}
}

// countReplicas returns the number of statuses that list each group.
func countReplicas(statuses []*admin.Status) map[termraft.GroupID]int {
	counts := map[termraft.GroupID]int{}
	for _, status := range statuses {
		for _, group := range status.Groups {
			counts[group.ID]++
		}
	}
	return counts
}

func checkGroupsFound(statuses []*admin.Status, ids []termraft.GroupID) error {
	replicaCounts := countReplicas(statuses)
	for _, id := range ids {
		if replicaCounts[id] == 0 {
			return fmt.Errorf("group %d is not running on a host of --address", id)
		}
	}
	return nil
}

// findHost returns the zero value if status does not list the host.
func findHost(status *admin.Status, id termraft.HostID) admin.Host {
	if index := slices.IndexFunc(status.Hosts, func(host admin.Host) bool { return host.ID == id }); index >= 0 {
		return status.Hosts[index]
	}
	return admin.Host{}
}

// checkHostKnown refuses an id other than zero that neither a status nor the catalog lists. A removed member stays in
// the catalog, so a finished change can be repeated. The catalog is asked last, through client.
func checkHostKnown(ctx context.Context, client *adminClient, statuses []*admin.Status, id termraft.HostID) error {
	hasHost := func(status *admin.Status) bool { return findHost(status, id).ID != 0 }
	if id == 0 || slices.ContainsFunc(statuses, hasHost) {
		return nil
	}
	cluster, err := client.describeCluster(ctx)
	if err != nil || slices.ContainsFunc(cluster.Hosts, func(host termraft.ClusterHost) bool { return host.ID == id }) {
		return err
	}
	if cluster.PartialReason != "" {
		return fmt.Errorf("only the catalog can tell whether host %d exists: %s", id, sanitizeText(cluster.PartialReason))
	}
	return fmt.Errorf("host %d is unknown: the hosts of --address find it in no group, address book or catalog", id)
}

func checkSameCluster(statuses []*admin.Status) error {
	for _, status := range statuses {
		if status.ClusterID != statuses[0].ClusterID {
			return fmt.Errorf("--address lists hosts of clusters %q and %q", statuses[0].ClusterID, status.ClusterID)
		}
	}
	return checkSameIncarnation(statuses)
}

// checkSameIncarnation fails if two clusters have one cluster id. Their hosts cannot report that unless they connect.
func checkSameIncarnation(statuses []*admin.Status) error {
	previousByCluster := map[string]*admin.Status{}
	for _, status := range statuses {
		if status.Catalog.Incarnation == 0 {
			continue
		}
		previous := previousByCluster[status.ClusterID]
		if previous != nil && previous.Catalog.Incarnation != status.Catalog.Incarnation {
			return fmt.Errorf("hosts %d and %d were initialized separately, so two clusters have the id %q; "+
				"stop the hosts of the unintended one", previous.HostID, status.HostID, status.ClusterID)
		}
		previousByCluster[status.ClusterID] = status
	}
	return nil
}
