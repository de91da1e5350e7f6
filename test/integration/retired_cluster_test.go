package termraft_test

import (
	"maps"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// startBesideRetiredHost replaces the cluster, in which host 3 is the sole voter of group 1, by one in which host 1 is.
// It then starts host 3 on its retired volume and host 2 on an empty one, and expects no answer from host 2.
// prepareRetirement runs while host 3 is the last running host of the first cluster.
func (c *directoryCluster) startBesideRetiredHost(prepareRetirement func()) {
	c.usesCallback = true
	c.restartHosts(2)
	c.checkError(c.getGroup(3, 1).AddNonVoter(c.Context(), 2))
	c.stopHosts(1, 2)
	prepareRetirement()
	c.stopHosts(3)
	retired := c.cloneDisk(3)
	c.wipeHosts(c.hostIDs...)
	c.deployGroups(placement{1: {1}})
	c.checkError(c.getGroup(1, 1).AddNonVoter(c.Context(), 2))
	c.stopAllHosts()
	c.wipeHosts(2)
	c.disks[3] = retired
	c.startHosts(2, 3)
	time.Sleep(recoveryBound)
	if c.getGroup(2, 1) != nil {
		c.expectNoAnswers(1, 2)
	}
}

func TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster(t *testing.T) {
	runDeployment(t, 3, placement{1: {3}}, func(c *directoryCluster) { c.startBesideRetiredHost(func() {}) })
}

func TestEmptyHostDoesNotJoinARetiredClusterWhoseCatalogServes(t *testing.T) {
	runDeployment(t, 3, placement{1: {3}}, func(c *directoryCluster) {
		c.startBesideRetiredHost(func() { c.checkError(c.hosts[3].RebuildCatalog(c.newContext(), 1, 2)) })
	})
}

// runRetiredHosts replaces the cluster by one with the same id. It then stops all hosts, empties host 7, and gives
// hosts 5 and 6 their retired volumes, which hold the majority of group 1.
func runRetiredHosts(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 7, placement{1: {5, 6, 7}}, func(c *directoryCluster) {
		c.commitCommand(5, 1, "in the retired cluster")
		c.stopAllHosts()
		retired5, retired6 := c.cloneDisk(5), c.cloneDisk(6)
		c.wipeHosts(c.hostIDs...)
		c.deployGroups(placement{1: {5, 6, 7}, 2: {1, 2, 3}})
		c.stopAllHosts()
		c.wipeHosts(7)
		c.disks[5], c.disks[6] = retired5, retired6
		test(c)
	})
}

func TestEmptyHostDoesNotJoinRetiredHostsThatHaveMetTheirSuccessor(t *testing.T) {
	knownissue.ExpectFailure(t, "host 7 serves a read of group 1", func(t *testing.T) {
		runRetiredHosts(t, func(c *directoryCluster) {
			c.startHosts(listHosts(1, 6)...)
			time.Sleep(recoveryBound)
			c.stopAllHosts()
			c.startHosts(5, 6, 7)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 7)
			expectMessage(c.T, c.hosts[7].GetCatalogStatus().Err, "`termraft members add`")
		})
	})
}

// Hosts 1 to 4 have run on retired volumes, and then on their own again.
func TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenReplaced(t *testing.T) {
	runDeployment(t, 7, placement{1: {5, 6, 7}}, func(c *directoryCluster) {
		c.stopAllHosts()
		retired := maps.Clone(c.disks)
		c.wipeHosts(c.hostIDs...)
		c.deployGroups(placement{1: {5, 6, 7}})
		for range 2 {
			c.stopHosts(1, 2, 3, 4)
			for _, host := range listHosts(1, 4) {
				c.disks[host], retired[host] = retired[host], c.disks[host]
			}
			c.startHosts(1, 2, 3, 4)
			time.Sleep(recoveryBound)
		}
		c.stopHosts(1, 2, 3, 4)
		c.wipeHosts(7)
		c.startHosts(7)
		c.waitForCommands(7, 1, "first")
	})
}

func TestEmptyPeersAreNoEvidenceForRetiredHosts(t *testing.T) {
	knownissue.ExpectFailure(t, "host 7 serves a read of group 1", func(t *testing.T) {
		runRetiredHosts(t, func(c *directoryCluster) {
			c.wipeHosts(4)
			c.startHosts(1, 2, 3, 5, 6)
			time.Sleep(recoveryBound)
			c.stopAllHosts()
			c.startHosts(4, 5, 6, 7)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 7)
		})
	})
}

// Hosts 1 to 4 run on retired volumes, and then rejoin with empty ones. The absent hosts are down while they rejoin.
func TestEmptiedVoterRejoinsAfterRetiredHostsHaveBeenEmptied(t *testing.T) {
	runVariants(t, map[string][]hostID{"no absent host": nil, "absent host 5": {5}, "absent host 6": {6}},
		func(t *testing.T, absentHosts []hostID) {
			runDeployment(t, 7, placement{1: {5, 6, 7}}, func(c *directoryCluster) {
				c.stopAllHosts()
				retired := maps.Clone(c.disks)
				c.wipeHosts(c.hostIDs...)
				c.deployGroups(placement{1: {5, 6, 7}})
				c.stopHosts(1, 2, 3, 4)
				for _, host := range listHosts(1, 4) {
					c.disks[host] = retired[host]
				}
				c.startHosts(1, 2, 3, 4)
				time.Sleep(recoveryBound)
				c.stopHosts(1, 2, 3, 4)
				c.stopHosts(absentHosts...)
				c.wipeHosts(1, 2, 3, 4)
				c.startHosts(1, 2, 3, 4)
				time.Sleep(recoveryBound)
				c.stopHosts(1, 2, 3, 4)
				c.startHosts(absentHosts...)
				time.Sleep(recoveryBound)
				c.wipeHosts(7)
				c.startHosts(7)
				c.waitForCommands(7, 1, "first")
			})
		})
}

// Host 2 reaches only one of the two other hosts in its Peers.
func TestEmptiedSeedRejoinsWithoutAnotherSeed(t *testing.T) {
	runVariants(t, map[string]func(*directoryCluster) error{
		"that is down":           func(*directoryCluster) error { return nil },
		"that is declared lost":  func(c *directoryCluster) error { return c.hosts[3].DeclareHostLost(c.newContext(), 1) },
		"that is decommissioned": func(c *directoryCluster) error { return c.hosts[3].DecommissionHost(c.newContext(), 1) },
	}, func(t *testing.T, retireSeed func(*directoryCluster) error) {
		runGrownDeployment(t, placement{1: {2, 3, 4}}, func(c *directoryCluster) {
			time.Sleep(recoveryBound)
			c.stopHosts(1)
			time.Sleep(recoveryBound)
			c.checkError(retireSeed(c))
			time.Sleep(recoveryBound)
			c.wipeHosts(2)
			c.startHosts(2)
			c.waitForCommands(2, 1, "first")
		})
	})
}

func TestEmptiedHostIsInvitedByARecoveryWhileAnotherLostHostIsDown(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		time.Sleep(electionTimeout)
		c.stopAllHosts()
		c.wipeHosts(2, 3)
		_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
			DataDir: c.getDataDir(1), FS: c.disks[1], LostHosts: listHosts(2, 3), UsedTerm: 1000,
		})
		c.checkError(err)
		c.startHosts(1)
		time.Sleep(3 * recoveryBound)
		c.startHosts(2)
		c.waitForCommands(2, 1, "first")
	})
}

func TestEmptyHostJoinsASoleVoterWithoutTheCatalog(t *testing.T) {
	for name, test := range map[string]struct{ stopped, emptied []hostID }{
		"a second host has the incarnation": {stopped: []hostID{1, 4}, emptied: []hostID{2}},
		"all peers answer":                  {emptied: []hostID{1, 2, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 5, placement{1: {3}}, func(c *directoryCluster) {
				c.usesCallback = true
				c.stopHosts(test.stopped...)
				c.stopHosts(test.emptied...)
				c.wipeHosts(test.emptied...)
				c.startHosts(test.emptied...)
				c.checkError(c.getGroup(3, 1).AddNonVoter(c.newContext(), 2))
				time.Sleep(recoveryBound)
				c.commitCommand(2, 1, "joined")
			})
		})
	}
}

func TestEmptyHostIsAddedByASoleVoterWhileAllOtherHostsAreDown(t *testing.T) {
	runDeployment(t, 3, placement{1: {3}}, func(c *directoryCluster) {
		c.usesCallback = true
		c.stopHosts(1, 2)
		c.wipeHosts(2)
		c.checkError(c.getGroup(3, 1).AddMember(c.newContext(), 2))
		time.Sleep(recoveryBound)
		c.startHosts(2)
		time.Sleep(recoveryBound)
		if c.getGroup(2, 1) == nil {
			c.Fatal("host 2 has not joined")
		}
		c.waitForMembers(1, 2, 3)
		c.commitCommand(2, 1, "joined")
	})
}

// runWithEmptiedNonVoter runs test after host 2, a non-voter, has lost its disk, while only the sole voter on host 3 runs.
// It then expects host 2 to rejoin.
func runWithEmptiedNonVoter(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 3, placement{1: {3}}, func(c *directoryCluster) {
		c.usesCallback = true
		c.restartHosts(2)
		c.checkError(c.getGroup(3, 1).AddNonVoter(c.newContext(), 2))
		time.Sleep(recoveryBound)
		c.stopAllHosts()
		c.wipeHosts(2)
		c.startHosts(2, 3)
		time.Sleep(recoveryBound)
		test(c)
		time.Sleep(recoveryBound)
		if c.getGroup(2, 1) == nil {
			c.Fatal("host 2 has not rejoined")
		}
		c.commitCommand(2, 1, "rejoined")
	})
}

// Hosts 2 and 3 have the same disks and messages as in TestEmptyHostDoesNotJoinTheSoleVoterOfARetiredCluster.
func TestEmptiedMemberWaitsUntilASoleVoterAddsItAgain(t *testing.T) {
	runWithEmptiedNonVoter(t, func(c *directoryCluster) {
		time.Sleep(recoveryBound)
		expectTrue(c.T, c.getGroup(2, 1) == nil, "host 2 has joined without a call that adds it")
		expectMessage(c.T, c.hosts[2].GetCatalogStatus().Err, "termraft members add")
		c.expectCommands(3, 1, "first")
		c.checkError(c.getGroup(3, 1).AddNonVoter(c.newContext(), 2))
	})
}

// Host 7 sees the same as beside two hosts of a retired cluster. See journal/bugs/retired-sole-voter.md.
func TestEmptiedVoterRejoinsTwoVotersWithoutTheCatalog(t *testing.T) {
	runDeployment(t, 7, placement{1: {5, 6, 7}}, func(c *directoryCluster) {
		c.stopHosts(1, 2, 3, 4, 7)
		c.wipeHosts(7)
		c.startHosts(7)
		c.waitForCommands(7, 1, "first")
	})
}

// Hosts 1 to 4 may have begun the successor of the cluster that has declared them lost.
func TestEmptiedVoterWaitsBesideFewerHostsThanItsLostPeers(t *testing.T) {
	runDeployment(t, 7, placement{1: {5, 6, 7}}, func(c *directoryCluster) {
		c.stopHosts(1, 2, 3, 4)
		c.checkError(c.hosts[5].RebuildCatalog(c.newContext(), 1, 2, 3, 4))
		time.Sleep(recoveryBound)
		c.wipeHosts(7)
		c.startHosts(7)
		time.Sleep(recoveryBound)
		c.expectNoAnswers(1, 7)
		expectMessage(c.T, c.hosts[7].GetCatalogStatus().Err, "`termraft members add`")
		c.commitCommand(5, 1, "second")
		c.checkError(c.getGroup(5, 1).AddMember(c.newContext(), 7))
		c.waitForCommands(7, 1, "first", "second")
	})
}
