package termraft_test

import (
	"maps"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// placeOnRing gives each group voterCount consecutive hosts of a ring.
func placeOnRing(hostCount, groupCount, voterCount int) placement {
	groups := placement{}
	for group := range groupCount {
		for offset := range voterCount {
			groups[groupID(group+1)] = append(groups[groupID(group+1)], hostID((group+offset)%hostCount+1))
		}
	}
	return groups
}

// On the longer ring, all initial voters of every 45th group are new hosts.
func TestNewHostsWithALongerRingCreateNoExistingGroup(t *testing.T) {
	const groupCount = 360
	original := placeOnRing(40, groupCount, 5)
	runDeployment(t, 40, original, func(c *directoryCluster) {
		c.hostIDs = listHosts(1, 45)
		c.restartHosts(listHosts(1, 40)...)
		c.placement = placeOnRing(45, groupCount, 5)
		c.startHosts(listHosts(41, 45)...)
		time.Sleep(recoveryBound)
		for id := groupID(41); id <= groupCount; id += 45 {
			result, err := c.getGroup(41, id).Propose(c.Context(), []byte("split"))
			expectOutcome(c.T, result, err, termraft.NotLeader, termraft.ErrRemoved)
		}
		c.waitForVoters(c.hostIDs...)
		for id, voters := range original {
			c.expectCommandsOn(voters, id, "first")
		}
	})
}

// growSoleVoter adds hosts 2 to 5 to group 1 of host 1, and commits "second".
func (c *directoryCluster) growSoleVoter() {
	c.Helper()
	for _, host := range listHosts(2, 5) {
		c.startJoinedHosts(host)
		c.setPeerAddresses(listHosts(1, host)...)
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), host))
		c.waitForMembers(1, listHosts(1, host)...)
	}
	c.commitCommand(1, 1, "second")
	time.Sleep(electionTimeout)
}

// startJoinedHosts starts ids with the addresses of five hosts, and with group 1 but no InitialVoters.
func (c *directoryCluster) startJoinedHosts(ids ...hostID) {
	c.Helper()
	original := c.hostIDs
	c.hostIDs = listHosts(1, 5)
	for _, host := range ids {
		c.startHosts(host)
		c.startGroup(host, 1, nil)
	}
	c.hostIDs = original
}

func TestEmptiedFirstHostOfAGrownGroupDoesNotCreateItAgain(t *testing.T) {
	runVariants(t, map[string]time.Duration{
		"one second early": time.Second, "one minute early": time.Minute,
	}, func(t *testing.T, delay time.Duration) {
		runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
			c.growSoleVoter()
			c.stopAllHosts()
			c.wipeHosts(1)
			c.startHosts(1)
			time.Sleep(delay)
			expectEqual(c.T, "leader on the empty host", c.getGroup(1, 1).Status().Leader, 0)
			c.startJoinedHosts(2, 3, 4, 5)
			c.waitForMembers(1, listHosts(1, 5)...)
			c.expectCommandsEverywhere("first", "second")
		})
	})
}

func TestReimagedFormerVotersDoNotCreateAMovedGroupAgain(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runVariants(t, map[string]func(*directoryCluster){
		"successors run":         func(*directoryCluster) {},
		"successors are down":    func(c *directoryCluster) { c.stopHosts(newHosts...) },
		"successors are cut off": func(c *directoryCluster) { c.partitionHosts(oldHosts, newHosts) },
	}, func(t *testing.T, injectFault func(*directoryCluster)) {
		runDeployment(t, 3, placement{1: oldHosts}, func(c *directoryCluster) {
			c.startHosts(newHosts...)
			c.setPeerAddresses(listHosts(1, 6)...)
			c.moveGroup(1, oldHosts, newHosts)
			injectFault(c)
			c.wipeHosts(oldHosts...)
			c.startHosts(oldHosts...)
			c.expectNoAnswers(1, oldHosts...)

			c.network.HealAll()
			c.placement = placement{1: newHosts, 2: newHosts} // group 2 shows that the catalog has moved too
			c.restartHosts(newHosts...)
			c.waitForVoters(newHosts...)
			c.expectNoAnswers(1, oldHosts...)
			c.expectCommandsOn(newHosts, 1, "first")
		})
	})
}

func TestHostsWithoutTheirVolumesServeNothingAndLeaveNoTrace(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"all": listHosts(1, 5), "lowest majority": {1, 2, 3}, "highest majority": {3, 4, 5}, "all but one": {1, 2, 3, 4},
	}, func(t *testing.T, unmounted []hostID) {
		runDeployment(t, 5, placement{1: listHosts(1, 5), 2: unmounted, 3: unmounted[:1]}, func(c *directoryCluster) {
			c.stopAllHosts()
			volumes := maps.Clone(c.disks)
			c.wipeHosts(unmounted...)
			c.startHosts(c.hostIDs...)
			for id, voters := range c.placement {
				c.expectNoAnswers(id, voters...)
			}
			c.disks = volumes
			c.restartHosts(unmounted...)
			c.waitForVoters(c.hostIDs...)
			c.expectCommandsEverywhere("first")
			for _, host := range c.hosts {
				expectEqual(c.T, "identity resets", host.Stats().IdentityResets, 0)
			}
		})
	})
}

func TestRecoverySkipsAGroupThatHasMovedAway(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runDeployment(t, 6, placement{1: oldHosts, 2: oldHosts}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.moveGroup(2, oldHosts, newHosts)
		c.commitCommand(4, 2, "second")
		c.startHosts(1)
		c.waitWithin(2*recoveryBound, "host 1 is removed", func() bool { return c.getGroup(1, 2).Status().Removed })
		c.wipeHosts(2, 3)
		c.stopHosts(1)
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(oldHosts...)
		c.waitForVoters(c.hostIDs...)
		c.expectNoAnswers(2, oldHosts...)
		c.expectCommandsOn(oldHosts, 1, "first")
		c.expectCommandsOn(newHosts, 2, "first", "second")
	})
}

func TestRecoveredReplicaOfAGroupThatRunsElsewhereNeverServes(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runVariants(t, map[string]func(c *directoryCluster){
		"moved": func(c *directoryCluster) { c.moveGroup(2, oldHosts, newHosts) },
		"created again": func(c *directoryCluster) {
			c.checkError(c.hosts[4].DestroyGroup(c.Context(), 2))
			c.checkError(c.hosts[4].CreateGroup(c.Context(), 2, termraft.Placement{Voters: newHosts}))
			for _, host := range newHosts {
				c.startGroup(host, 2, nil)
			}
			time.Sleep(time.Minute)
		},
	}, func(t *testing.T, relocateGroup func(c *directoryCluster)) {
		runDeployment(t, 6, placement{1: oldHosts, 2: oldHosts}, func(c *directoryCluster) {
			c.stopHosts(1)
			relocateGroup(c)
			c.commitCommand(4, 2, "second")
			c.wipeHosts(2, 3)
			c.expectRecovery(1, nil, []hostID{2, 3}, 2, 0)
			c.startHosts(1)
			c.expectNoAnswers(2, 1)
			c.commitCommand(4, 2, "third")
			c.expectCommands(1, 1, "first")
		})
	})
}

func TestRecoveredCatalogKeepsAGroupThatRunsElsewhere(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runVariants(t, map[string]time.Duration{
		"host 1 is in the catalog": 0, "the catalog has replaced host 1": 90 * electionTimeout,
	}, func(t *testing.T, downtime time.Duration) {
		runDeployment(t, 3, placement{1: oldHosts, 2: oldHosts}, func(c *directoryCluster) {
			c.stopHosts(1)
			c.hostIDs = listHosts(1, 6)
			c.startHosts(newHosts...)
			time.Sleep(10 * electionTimeout)
			c.moveGroup(2, oldHosts, newHosts)
			c.commitCommand(4, 2, "second")
			time.Sleep(downtime)
			c.wipeHosts(2, 3)
			c.expectRecovery(1, nil, []hostID{2, 3}, 2, 0)
			c.hostIDs = oldHosts
			c.startHosts(1)
			c.expectNoAnswers(2, 1)
			c.expectCommandsOn(newHosts, 2, "first", "second")
			c.expectCommands(1, 1, "first")
		})
	})
}

// Host 6 reports a membership that host 1 never had, and whose other voters were lost and have rejoined empty.
func TestLateReportOfAMinorityLeavesARecoveredGroupServing(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	lostHosts := listHosts(2, 5)
	runDeployment(t, 6, placement{1: oldHosts}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.moveGroup(1, oldHosts, newHosts)
		c.stopHosts(6)
		c.wipeHosts(lostHosts...)
		c.expectRecovery(1, nil, listHosts(2, 6), 1, 0)
		c.startHosts(1)
		time.Sleep(5 * electionTimeout)
		c.commitCommand(1, 1, "second")
		c.startHosts(lostHosts...)
		time.Sleep(10 * electionTimeout)
		c.startHosts(6)
		time.Sleep(10 * electionTimeout)
		c.expectCommandsOn(oldHosts, 1, "first", "second")
	})
}

func TestReimagedFormerCatalogVotersRefuseInit(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runDeployment(t, 3, placement{1: oldHosts}, func(c *directoryCluster) {
		c.startHosts(newHosts...)
		c.setPeerAddresses(listHosts(1, 6)...)
		c.moveGroup(1, oldHosts, newHosts)
		c.waitForLocation(4, termraft.CatalogGroupID, newHosts...)
		time.Sleep(time.Minute)
		c.wipeHosts(oldHosts...)
		c.startHosts(oldHosts...)
		time.Sleep(2 * electionTimeout)
		expectError(c.T, c.hosts[1].InitCluster(c.newContext()), termraft.ErrClusterExists)
	})
}

func TestRecoveryDoesNotReviveADestroyedGroup(t *testing.T) {
	oldHosts := listHosts(1, 3)
	runDeployment(t, 6, placement{1: oldHosts, 2: oldHosts}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.checkError(c.hosts[4].DestroyGroup(c.Context(), 2))
		c.wipeHosts(2, 3)
		c.expectRecovery(1, nil, []hostID{2, 3}, 2, 0)
		c.startHosts(1)
		c.expectNoAnswers(2, 1)
		c.expectCommands(1, 1, "first")
	})
}

func TestVolumeRolledBackToASoleVoterIsDetected(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"Peers lists the others": listHosts(1, 5), "Peers lists no other": {1},
	}, func(t *testing.T, peers []hostID) {
		runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
			snapshot := c.cloneDisk(1)
			c.growSoleVoter()
			c.stopHosts(1)
			time.Sleep(30 * electionTimeout)
			c.disks[1] = snapshot
			c.hostIDs = peers
			c.startHosts(1)
			c.waitWithin(recoveryBound, "host 1 reads", func() bool { return c.getGroup(1, 1).ReadBarrier(c.Context()) == nil })
			c.expectCommands(1, 1, "first", "second")
			c.commitCommand(1, 1, "third")
			c.waitForMembers(1, listHosts(1, 5)...)
			c.expectCommandsEverywhere("first", "second", "third")
			expectEqual(c.T, "identity resets", c.hosts[1].Stats().IdentityResets, 1)
		})
	})
}

// rebuildWithoutHost4 replaces a cluster of four hosts by one of three with the same id, which commits "second".
func (c *directoryCluster) rebuildWithoutHost4() {
	c.Helper()
	c.stopAllHosts()
	c.hostIDs = listHosts(1, 3)
	c.wipeHosts(c.hostIDs...)
	c.deployGroups(placement{1: c.hostIDs})
	c.restartHosts(c.hostIDs...)
	c.waitForVoters(c.hostIDs...)
	c.commitCommand(1, 1, "second")
}

func TestRetiredHostOfAnEarlierClusterIsRefused(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 4)}, func(c *directoryCluster) {
		c.rebuildWithoutHost4()
		c.startHosts(4)
		c.startGroup(4, 1, nil)
		c.expectNoAnswers(1, 4)
		for _, host := range c.hostIDs {
			expectEqual(c.T, "identity resets", c.hosts[host].Stats().IdentityResets, 0)
		}
		c.expectCommandsOn(c.hostIDs, 1, "first", "second")
	})
}

// Host 4 still leads group 2 of the earlier cluster, of which host 3 is a learner.
func TestRetiredLeaderDoesNotCaptureAnEmptyHost(t *testing.T) {
	runDeployment(t, 4, placement{1: listHosts(1, 3), 2: {4}}, func(c *directoryCluster) {
		c.checkError(c.getGroup(4, 2).AddMember(c.Context(), 3))
		c.rebuildWithoutHost4()
		c.startHosts(4)
		c.waitWithin(recoveryBound, "host 4 leads", func() bool { return c.getGroup(4, 2).Status().Leader == 4 })
		c.wipeHosts(3)
		c.startHosts(3)
		time.Sleep(10 * electionTimeout)
		c.stopHosts(4)
		c.waitForVoters(3)
		c.expectCommandsOn(c.hostIDs, 1, "first", "second")
	})
}
