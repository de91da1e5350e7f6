package termraft_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// adoptHostsWithOptions stops hosts, and applies options to their directories.
func (c *directoryCluster) adoptHostsWithOptions(options termraft.AdoptOptions, hosts ...hostID) {
	c.Helper()
	c.stopHosts(hosts...)
	for _, host := range hosts {
		options.DataDir, options.FS = c.getDataDir(host), c.disks[host]
		c.checkError(termraft.AdoptDataDirWithOptions(options))
	}
}

func (c *directoryCluster) rejoinHosts(hosts ...hostID) {
	c.Helper()
	c.adoptHostsWithOptions(termraft.AdoptOptions{Rejoin: true}, hosts...)
}

// expectWaitForAdoption checks that hosts do not serve group 1, and that their status and log name the commands.
func (c *directoryCluster) expectWaitForAdoption(hosts ...hostID) {
	c.Helper()
	c.expectNoAnswers(1, hosts...)
	for _, command := range []string{"`termraft adopt --rejoin`", "`termraft adopt --confirm`"} {
		for _, host := range hosts {
			expectMessage(c.T, c.getGroup(host, 1).Status().Err, command)
			expectMessage(c.T, c.hosts[host].GetCatalogStatus().Err, command)
			expectMessage(c.T, c.hosts[host].WaitReady(newTimeout(c.T, electionTimeout)), command)
		}
		expectTrue(c.T, c.logs.hasLine("level=ERROR", command), "the log does not name %s", command)
	}
}

func TestCopyWithAnOriginalInItsPeersDoesNotWriteToIt(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {3}}, func(c *directoryCluster) {
		c.stopHosts(3)
		copied := c.takeImages()
		copied.addresses = map[hostID]string{3: copied.getAddress(3)}
		dialCount := copied.countDialsOfOriginals()
		c.checkError(c.hosts[1].SetPeerAddress(3, copied.getAddress(3)))
		for range 2 {
			copied.restartHosts(3)
			copied.expectWaitForAdoption(3)
			copied.expectNoAnswers(2, 3)
		}
		expectEqual(c.T, "dials of the original", dialCount.Load(), 0)
		c.startHosts(3)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

func TestMovedHostWaitsForTheOperator(t *testing.T) {
	type decision struct {
		apply      func(*directoryCluster)
		resetCount uint64
	}
	runVariants(t, map[string]decision{
		"adoption":         {func(c *directoryCluster) { c.adoptHosts(3) }, 0},
		"previous address": {func(c *directoryCluster) { delete(c.addresses, 3) }, 0},
		"rejoin":           {func(c *directoryCluster) { c.rejoinHosts(3) }, 1},
		"rejoin of a file copy": {func(c *directoryCluster) {
			c.disks[3] = c.disks[3].(*vfs.Memory).CloneWithNewIdentity()
			c.rejoinHosts(3)
		}, 1},
		"RejoinAtNewAddress": {func(c *directoryCluster) {
			c.configure = func(config *termraft.Config) { config.RejoinAtNewAddress = true }
		}, 1},
	}, func(t *testing.T, d decision) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.stopHosts(3)
			c.addresses[3] = "moved3.invalid:1"
			c.startHosts(3)
			c.expectWaitForAdoption(3)
			c.stopHosts(3)
			d.apply(c)
			for _, resetCount := range []uint64{d.resetCount, 0} {
				c.restartHosts(3)
				c.waitForVoters(c.hostIDs...)
				c.expectCommandsEverywhere("first")
				expectEqual(c.T, "identity resets", c.hosts[3].Stats().IdentityResets, resetCount)
			}
		})
	})
}

// The copy of host 1 has the address of the original host 3 in its Peers, and host 1 is down.
func TestCopyThatHasANewClusterIDServesApartFromItsOriginal(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1)
		drill := c.takeImages()
		delete(drill.addresses, 3)
		drill.disks[2] = drill.disks[2].(*vfs.Memory).CloneWithNewIdentity()
		options := termraft.AdoptOptions{DataDir: drill.getDataDir(1), FS: drill.disks[1], NewClusterID: strings.Repeat("x", 1025)}
		expectMessage(c.T, termraft.AdoptDataDirWithOptions(options), "has 1025 bytes")
		options.NewClusterID = c.clusterID
		for range 2 {
			expectMessage(c.T, termraft.AdoptDataDirWithOptions(options), "that of the original cluster")
			drill.adoptHostsWithOptions(termraft.AdoptOptions{NewClusterID: "drill"}, 1, 2)
		}
		_, err := termraft.Open(drill.newHostConfig(1))
		expectMessage(c.T, err, `it belongs to ClusterID "drill"`)
		drill.clusterID = "drill"
		drill.startHosts(1, 2)
		drill.waitForVoters(1, 2)
		drill.commitCommand(1, 1, "drill")
		drill.expectCommandsEverywhere("first", "drill")
		drill.expectNoIdentityResets()
		expectTrue(c.T, strings.HasPrefix(drill.describeCluster(1).Hosts[1].Address, "copy"), "the drill lists the original host 2")
		c.startHosts(1)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

func TestCopyThatHasANewClusterIDResumesItsDatabases(t *testing.T) {
	runDatabaseDeployment(t, func(c *databaseDeployment) {
		for _, c.clusterID = range []string{"drill", "second drill"} {
			c.adoptHostsWithOptions(termraft.AdoptOptions{NewClusterID: c.clusterID}, c.hostIDs...)
			c.startDatabaseHosts(c.hostIDs...)
			c.commitToDatabases(c.clusterID)
			c.expectNoRestores()
			c.stopAllHosts()
			expectTrue(c.T, strings.Contains(c.databases[1].label, c.clusterID), "the label is %q", c.databases[1].label)
		}
	})
}

func TestHostKeepsItsVotesIfItsListenAddrResolvesDifferently(t *testing.T) {
	config := termraft.Config{ClusterID: "test", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), ListenAddr: "127.0.0.1:0"}
	config.Logger = newMinimalConfig().Logger
	for run := range 2 {
		host, err := termraft.Open(config)
		requireNoError(t, err)
		if run == 0 {
			requireNoError(t, host.InitCluster(newTimeout(t, time.Minute)))
		}
		_, err = host.StartGroup(termraft.GroupConfig{ID: 1, InitialVoters: []hostID{1}, StateMachine: newCommandList()})
		requireNoError(t, err)
		requireNoError(t, host.WaitReady(newTimeout(t, time.Minute)))
		requireNoError(t, host.Close())
	}
}
