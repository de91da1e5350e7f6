package termraft_test

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

func (c *directoryCluster) describeCluster(host hostID) termraft.ClusterStatus {
	c.Helper()
	startedAt := time.Now()
	status, err := c.hosts[host].DescribeCluster(c.Context())
	c.checkError(err)
	expectTrue(c.T, time.Since(startedAt) <= callBound, "DescribeCluster took %v", time.Since(startedAt))
	return status
}

func (c *directoryCluster) expectHostState(caller, id hostID, expected termraft.HostState) {
	c.Helper()
	var state termraft.HostState
	for _, host := range c.describeCluster(caller).Hosts {
		if host.ID == id {
			state = host.State
		}
	}
	expectEqual(c.T, fmt.Sprint("state of host ", id), state, expected)
}

func TestDescribeClusterShowsTheCurrentConfigurationOfEachHost(t *testing.T) {
	runDeployment(t, 6, placement{2: {1, 2, 3}, 1: {4, 5, 6}}, func(c *directoryCluster) {
		for _, expected := range []termraft.ClusterHost{
			{Address: "public.invalid:1", Zone: "zürich", Metadata: map[string]string{"http": `<"80">`, "": ""}},
			{Address: "other.invalid:2", Metadata: map[string]string{"k": strings.Repeat("v", 4<<10-1)}},
		} {
			c.configure = func(config *termraft.Config) {
				config.AdvertiseAddr = expected.Address
				config.Zone = expected.Zone
				config.Metadata = expected.Metadata
			}
			c.rejoinHosts(6)
			c.startHosts(6)
			c.waitForVoters(6)
			expected.ID = 6
			expected.State = termraft.HostActive
			expected.MaxProtocolVersion = transport.ProtocolVersion
			for _, host := range []hostID{1, 6, 6} {
				status := c.describeCluster(host)
				expectEqual(c.T, "PartialReason", status.PartialReason, "")
				expectEqual(c.T, "groups", fmt.Sprint(status.Groups), "[{1 [4 5 6] [] 0 []} {2 [1 2 3] [] 0 []}]")
				expectEqual(c.T, "voter count of the catalog", len(status.Catalog.Voters), 5)
				expectTrue(c.T, reflect.DeepEqual(status.Hosts[5], expected), "host 6 is %.200v", status.Hosts[5])
				clear(status.Hosts[5].Metadata) // the result is a copy
			}
		}
	})
}

func TestHostKeepsItsOwnCopyOfTheMetadata(t *testing.T) {
	runEmptyDeployment(t, 3, func(c *directoryCluster) {
		metadata := map[string]string{"rack": "first"}
		c.configure = func(config *termraft.Config) { config.Metadata = metadata }
		c.startHosts(1)
		metadata["rack"] = "second"
		survey, err := c.hosts[1].SurveyCluster(c.newContext())
		c.checkError(err)
		expectEqual(c.T, "the rack of host 1", survey.Hosts[0].Report.Metadata["rack"], "first")
	})
}

func TestDescribeClusterIsPartialWithoutTheCatalog(t *testing.T) {
	runEmptyDeployment(t, 6, func(c *directoryCluster) {
		c.startHosts(6)
		status := c.describeCluster(6)
		expectTrue(c.T, status.Incarnation == 0 && strings.Contains(status.PartialReason, "InitCluster"), "%+v", status)
		c.stopHosts(6)
		c.deployGroups(placement{1: {4, 5, 6}, 2: {1, 2, 3}})
		c.stopHosts(1, 2, 3)
		for range 2 {
			status = c.describeCluster(6)
			expectTrue(c.T, strings.Contains(status.PartialReason, "no majority of hosts [1 2 3 4 5]"), "%+v", status)
			expectEqual(c.T, "groups", fmt.Sprint(status.Groups), "[{1 [4 5 6] [] 0 []}]")
			expectEqual(c.T, "host count", len(status.Hosts), 6)
			startedAt := time.Now()
			_, err := c.hosts[6].LocateGroup(c.Context(), 2)
			expectError(c.T, err, termraft.ErrCatalogUnavailable, termraft.ErrTimeout)
			expectTrue(c.T, time.Since(startedAt) <= callBound, "LocateGroup took %v", time.Since(startedAt))
			expectError(c.T, c.hosts[6].GetCatalogStatus().Err, termraft.ErrCatalogUnavailable)
			c.restartHosts(6)
		}
	})
}

// listClusterCalls returns a valid call of each method of host that needs the catalog.
func listClusterCalls(host *termraft.Host) map[string]func(context.Context) error {
	return map[string]func(context.Context) error{
		"FinalizeUpgrade":   host.FinalizeUpgrade,
		"DeclareHostLost":   func(ctx context.Context) error { return host.DeclareHostLost(ctx, 3) },
		"DecommissionHost":  func(ctx context.Context) error { return host.DecommissionHost(ctx, 3) },
		"DestroyGroup":      func(ctx context.Context) error { return host.DestroyGroup(ctx, 1) },
		"ForceDestroyGroup": func(ctx context.Context) error { return host.ForceDestroyGroup(ctx, 1) },
		"CreateGroup": func(ctx context.Context) error {
			return host.CreateGroup(ctx, 2, termraft.Placement{Voters: []hostID{1}})
		},
		"LocateGroup": func(ctx context.Context) error {
			_, err := host.LocateGroup(ctx, 1)
			return err
		},
	}
}

func TestClusterCallsThatFailSayWhyAndChangeNothing(t *testing.T) {
	runDeployment(t, 3, placement{1: {1}}, func(c *directoryCluster) {
		host, before := c.hosts[1], c.describeCluster(1)
		calls := listClusterCalls(host)
		expectCause := func(timeout time.Duration, cause error) {
			for name, call := range calls {
				expectError(c.T, fmt.Errorf("%s: %w", name, call(newTimeout(c.T, timeout))), cause)
			}
		}
		c.stopHosts(2, 3)
		time.Sleep(recoveryBound)
		expectCause(recoveryBound, termraft.ErrCatalogUnavailable)
		c.startHosts(2, 3)
		time.Sleep(recoveryBound)
		calls["InitCluster"] = host.InitCluster
		calls["RebuildCatalog"] = func(ctx context.Context) error { return host.RebuildCatalog(ctx) }
		calls["DescribeCluster"] = func(ctx context.Context) error {
			_, err := host.DescribeCluster(ctx)
			return err
		}
		expectCause(0, context.DeadlineExceeded)
		c.stopHosts(1)
		expectCause(recoveryBound, termraft.ErrClosed)
		after := c.describeCluster(2)
		expectTrue(c.T, reflect.DeepEqual(after, before), "the cluster is %+v, expected %+v", after, before)
	})
}

func TestClusterCallsNameInvalidArguments(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		host, before := c.hosts[1], c.describeCluster(1)
		expectMessage(c.T, c.requestGroup(1, 0, 1), "group id is 0")
		expectMessage(c.T, c.requestGroup(1, 2), "Placement.Voters is empty")
		expectMessage(c.T, c.requestGroup(1, 2, 1, 1), "Placement.Voters is [1 1]")
		expectMessage(c.T, c.requestGroup(1, 2, 0), "Placement.Voters is [0]")
		expectMessage(c.T, c.requestGroup(1, 2, 1, 9), "host 9 has no address")
		expectMessage(c.T, host.DeleteGroup(c.newContext(), 0), "group id is 0")
		expectMessage(c.T, host.RemovePeerAddress(0), "host id is 0")
		for _, destroyGroup := range []func(context.Context, groupID) error{host.DestroyGroup, host.ForceDestroyGroup} {
			expectMessage(c.T, destroyGroup(c.newContext(), 0), "group id is 0")
			expectError(c.T, destroyGroup(c.newContext(), 9), termraft.ErrGroupNotFound)
		}
		for _, excludeHost := range []func(context.Context, hostID) error{host.DeclareHostLost, host.DecommissionHost} {
			for _, id := range []hostID{0, 1, 2} { // invalid, this host, a running member
				err := excludeHost(c.newContext(), id)
				expectError(c.T, err, termraft.ErrInvalidChange)
				expectMessage(c.T, err, fmt.Sprint("host ", id))
			}
		}
		expectError(c.T, host.DeclareHostLost(c.newContext(), 9), termraft.ErrInvalidChange)
		expectError(c.T, host.RebuildCatalog(c.newContext()), termraft.ErrCatalogHasMajority)
		after := c.describeCluster(1)
		expectTrue(c.T, reflect.DeepEqual(after, before), "the cluster is %+v, expected %+v", after, before)
	})
}
