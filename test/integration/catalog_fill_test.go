package termraft_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestRebuildCatalogRefusesAnEmptyHost(t *testing.T) {
	runEmptyDeployment(t, 1, func(c *directoryCluster) {
		c.startHosts(1)
		expectMessage(c.T, c.hosts[1].RebuildCatalog(c.newContext()), "this host is empty")
	})
}

// Host 2 survives too, and is a member of the catalog but not of group 1.
func TestRecoveryOfAGroupNeedsNoReportFromOtherMembersOfTheCatalog(t *testing.T) {
	runDeployment(t, 5, placement{1: {1, 3, 4}, 2: {2}}, func(c *directoryCluster) {
		lostHosts := listHosts(3, 5)
		c.wipeHosts(lostHosts...)
		c.stopHosts(1)
		plan, err := c.recoverHost(1, nil, lostHosts...)
		c.checkError(err)
		expectTrue(c.T, plan.CountActions(termraft.RecoveryPromote) == 1, "the plan is %+v", plan)
		expectEqual(c.T, "action for the catalog", plan.Groups[0].Action, termraft.RecoveryKeep)
		c.startHosts(1, 3, 4, 5)
		c.waitForMembers(1, 1, 3, 4)
		expectMessage(c.T, c.hosts[3].WaitReady(c.newContext()), "no majority of hosts")
		c.checkError(c.hosts[2].RebuildCatalog(c.newContext(), lostHosts...))
		c.waitForVoters(c.hostIDs...)
		c.checkError(c.requestGroup(1, 3, 5))
		c.expectCommandsEverywhere("first")
	})
}

func TestRestoredClusterFillsItsCatalogWithoutInit(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {3}}, func(c *directoryCluster) {
		backup := c.takeBackup(3, termraft.BackupOptions{})
		c.wipeHosts(c.hostIDs...)
		c.clusterID = "restored"
		c.usesMemory = false
		for _, host := range c.hostIDs {
			options := termraft.RestoreOptions{DataDir: c.getDataDir(host), ClusterID: c.clusterID, HostID: host, TrustClock: true}
			_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
			c.checkError(err)
		}
		c.startHosts(1, 2)
		expectError(c.T, c.hosts[1].InitCluster(c.newContext()), termraft.ErrClusterExists)
		c.runHostBriefly(3)
		c.waitForVoters(1, 2)
		c.expectCommandsEverywhere("first")
		c.startGroup(1, 2, []hostID{1})
		c.startGroup(1, 3, []hostID{1})
		c.expectNoAnswers(2, 1)
		expectMessage(c.T, c.getGroup(1, 3).Status().Err, "hosts [3]", "which groups they store")
		c.startHosts(3)
		c.waitForVoters(c.hostIDs...)
		c.expectNoAnswers(2, 1)
		c.expectCommands(3, 2, "first")
		expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(2).Groups), "[{1 [1 2 3] [] 0 []} {2 [3] [] 0 []} {3 [1] [] 0 []}]")
		c.waitForLocation(2, termraft.CatalogGroupID, c.hostIDs...)
	})
}

func TestUpgradedClusterFillsItsCatalogWithoutInit(t *testing.T) {
	runOnNamedSamples(t, samplesWithoutCatalog, func(t *testing.T, sample *clusterSample) {
		c := newDirectoryCluster(t, "sample", len(sampleHostIDs), 0)
		c.directory = ""
		for _, host := range c.hostIDs {
			c.disks[host] = sampleFS{sample.disk, sample}
		}
		const newGroup = 1000
		c.startHosts(1, 2)
		expectError(t, c.hosts[1].InitCluster(c.newContext()), termraft.ErrClusterExists)
		err := c.requestGroup(2, newGroup, 2)
		expectMessage(t, err, "hosts [3]")
		expectError(t, err, termraft.ErrOutcomeUnknown)
		c.startHosts(3)
		c.waitForLocation(2, newGroup, 2)
		expectError(t, c.requestGroup(2, newGroup, 2), termraft.ErrGroupExists)
		c.checkError(c.requestGroup(2, newGroup+1, 2))
		c.waitForLocation(3, termraft.CatalogGroupID, c.hostIDs...)
		for id, group := range sample.Groups {
			expectError(t, c.requestGroup(1, id, 1), termraft.ErrGroupExists)
			if len(group.Voters) > 0 {
				c.waitForLocation(3, id, slices.Sorted(slices.Values(group.Voters))...)
			}
		}
	})
}

func TestLostHostsThatReturnTogetherServeNothing(t *testing.T) {
	lostHosts := listHosts(3, 5)
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: lostHosts}, func(c *directoryCluster) {
		c.stopHosts(lostHosts...)
		c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), lostHosts...))
		c.startHosts(lostHosts...)
		c.expectNoAnswers(2, lostHosts...)
		for _, host := range lostHosts {
			expectError(c.T, c.requestGroup(host, 5, lostHosts...), termraft.ErrHostLost)
			expectError(c.T, c.hosts[host].GetCatalogStatus().Err, termraft.ErrHostLost)
			expectError(c.T, c.getGroup(host, 2).Status().Err, termraft.ErrHostLost)
		}
		c.expectStaleFlags(c.takeBackup(4, termraft.BackupOptions{AllowStale: true}), true, true)
		c.commitCommand(1, 1, "second")
	})
}
