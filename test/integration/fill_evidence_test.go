package termraft_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// restoreToNewDisks replaces the cluster with a restore of its backup, whose groups keep their voters. It starts no host.
func (c *directoryCluster) restoreToNewDisks() {
	c.Helper()
	backup := c.takeBackup(1, termraft.BackupOptions{})
	c.wipeHosts(c.hostIDs...)
	c.clusterID = "restored"
	for _, host := range c.hostIDs {
		c.disks[host] = vfs.NewMemory()
		options := termraft.RestoreOptions{DataDir: c.getDataDir(host), ClusterID: c.clusterID, HostID: host, FS: c.disks[host], TrustClock: true}
		_, err := termraft.RestoreDataDir(options, bytes.NewReader(backup))
		c.checkError(err)
	}
}

// startWithoutVolumes starts hosts on empty directories, and returns a function that restarts them on their volumes.
func (c *directoryCluster) startWithoutVolumes(hosts ...hostID) (mountVolumes func()) {
	volumes := map[hostID]vfs.FS{}
	for _, host := range hosts {
		volumes[host], c.disks[host] = c.disks[host], vfs.NewMemory()
	}
	c.startHosts(hosts...)
	return func() {
		c.stopHosts(hosts...)
		for host, volume := range volumes {
			c.disks[host] = volume
		}
		c.startHosts(hosts...)
	}
}

func TestRestoredGroupIsNotCreatedAgainWhileItsVolumesAreMissing(t *testing.T) {
	variants := map[string][]hostID{"sole replica": {3}, "three replicas": listHosts(3, 5)}
	runVariants(t, variants, func(t *testing.T, voters []hostID) {
		runDeployment(t, 2+len(voters), placement{1: {1, 2}, 2: voters}, func(c *directoryCluster) {
			c.restoreToNewDisks()
			c.startHosts(1, 2)
			mountVolumes := c.startWithoutVolumes(voters...)
			c.startGroup(1, 3, []hostID{1})
			c.waitForLocation(1, 3, 1) // the fill has ended
			c.expectNoAnswers(2, voters...)
			mountVolumes()
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsOn(voters, 2, "first")
		})
	})
}

func TestRestoredHostsDoNotCreateAGroupAgainThatHasMovedOutsideTheirPeers(t *testing.T) {
	runDeployment(t, 2, placement{1: {1}, 2: {1}}, func(c *directoryCluster) {
		c.moveGroup(2, []hostID{1}, []hostID{2})
		c.restoreToNewDisks()
		c.hostIDs = []hostID{1}
		c.startHosts(1)
		c.expectErrorText(c.requestGroup(1, 3, 1), "no group is created until hosts [2]")
		c.expectNoAnswers(2, 1)
		c.hostIDs = listHosts(1, 2)
		c.startHosts(2)
		c.startGroup(2, 2, nil)
		c.waitForVoters(2)
		c.expectCommands(2, 2, "first")
	})
}

func TestFillWaitsForAnEmptyHostUntilItIsDeclaredLost(t *testing.T) {
	runOnNamedSamples(t, samplesWithoutCatalog, func(t *testing.T, sample *clusterSample) {
		c := newDirectoryCluster(t, "sample", len(sampleHostIDs), 0)
		c.directory = ""
		for _, host := range c.hostIDs {
			c.disks[host] = sampleFS{sample.disk, sample}
		}
		const newGroup = 1000
		c.startHosts(1, 2)
		c.startWithoutVolumes(3)
		expectMessage(t, c.requestGroup(2, newGroup, 2), "hosts [3]", "earlier data directories")
		c.checkError(c.hosts[1].DeclareHostLost(c.newContext(), 3))
		c.waitForLocation(3, newGroup, 2)
		time.Sleep(electionTimeout)
		c.checkError(c.requestGroup(3, newGroup+1, 3))
		isRefused := func(host hostID) bool { return c.hosts[host].GetCatalogStatus().Err != nil }
		expectTrue(t, !slices.ContainsFunc(c.hostIDs, isRefused), "a host cannot reach the catalog")
	})
}
