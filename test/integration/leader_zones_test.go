package termraft_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// leaderReturnBound covers the penalty of a host that has just failed, and the least age of the leadership that ends.
const leaderReturnBound = 20 * electionTimeout

func (c *directoryCluster) setLeaderZones(caller hostID, zones ...string) {
	c.Helper()
	for id := range groupID(managedGroupCount) {
		c.checkError(c.hosts[caller].SetLeaderZones(c.newContext(), id+1, zones))
	}
}

func (c *directoryCluster) countLeaderships(hosts ...hostID) (count int) {
	for _, host := range hosts {
		for _, group := range c.hosts[host].Groups() {
			if group.Status().Leader == host {
				count++
			}
		}
	}
	return count
}

// expectLeadersOn waits until hosts lead every group, and checks that no election follows.
func (c *directoryCluster) expectLeadersOn(hosts ...hostID) {
	c.Helper()
	leadsAll := func() bool { return c.countLeaderships(hosts...) == managedGroupCount }
	c.waitWithin(leaderReturnBound, fmt.Sprint("hosts ", hosts, " lead every group"), leadsAll)
	time.Sleep(leaderReturnBound) // the preferred hosts balance their leaderships
	listTerms := func() string {
		terms := map[groupID]uint64{}
		for _, host := range hosts {
			for _, group := range c.hosts[host].Groups() {
				terms[group.ID()] = group.Status().Term
			}
		}
		return fmt.Sprint(terms)
	}
	terms := listTerms()
	time.Sleep(leaderReturnBound)
	expectTrue(c.T, leadsAll(), "a leadership has left the preferred hosts")
	expectEqual(c.T, "the terms", listTerms(), terms)
}

func TestLeadersReturnToTheirZoneAfterRestartsAndDrains(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(1, "zone-2")
		c.expectLeadersOn(2)
		c.stopHosts(2)
		c.expectLeadersOn(1, 3)
		c.startHosts(2)
		c.expectLeadersOn(2)
		c.checkError(c.hosts[2].Drain(c.newContext()))
		c.expectLeadersOn(1, 3)
		c.hosts[2].Undrain()
		c.expectLeadersOn(2)
		c.restartHosts(c.hostIDs...)
		c.expectLeadersOn(2)
		c.expectIntactGroups()
	})
}

func TestLeadersAreBalancedAmongTheirZonesUntilThePreferenceEnds(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(3, "zone-2", "zone-1", "zone-2")
		expectEqual(c.T, "the zones", fmt.Sprint(c.describeCluster(1).Groups[0].LeaderZones), "[zone-1 zone-2]")
		c.expectLeadersOn(1, 2)
		expectEqual(c.T, "the leaderships of host 1", c.countLeaderships(1), managedGroupCount/2)
		c.setLeaderZones(3)
		c.waitWithin(leaderReturnBound, "host 3 has its share", func() bool { return c.countLeaderships(3) == managedGroupCount/3 })
	})
}

func TestDrainHandsOverWithinTheLeaderZones(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(3, "zone-1", "zone-2")
		c.expectLeadersOn(1, 2)
		c.checkError(c.hosts[1].Drain(c.newContext()))
		c.waitWithin(2*electionTimeout, "host 2 leads every group", func() bool { return c.countLeaderships(2) == managedGroupCount })
	})
}

func TestLeadersReachTheOtherLeaderZoneAfterAPartition(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(3, "zone-1", "zone-2")
		c.expectLeadersOn(1, 2)
		c.partitionHosts([]hostID{1}, []hostID{2, 3})
		c.expectLeadersOn(2)
	})
}

// Balancing repairs an election that ignores the zones, so this test counts before a leader is old enough to yield. A
// voter outside the zones can win if it notices the failure first. Without the preference it wins half of the elections.
func TestMostElectionsAfterAPartitionFollowTheLeaderZones(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		const roundCount = 12
		c.setLeaderZones(3, "zone-1", "zone-2")
		var electionCount, outsideCount int
		for range roundCount {
			c.waitWithin(2*time.Minute, "hosts 1 and 2 share the groups", func() bool {
				return c.countLeaderships(1) == managedGroupCount/2 && c.countLeaderships(2) == managedGroupCount/2
			})
			c.partitionHosts([]hostID{1}, []hostID{2, 3})
			c.waitWithin(2*electionTimeout, "the elections", func() bool { return c.countLeaderships(2, 3) == managedGroupCount })
			electionCount += managedGroupCount / 2
			outsideCount += c.countLeaderships(3)
			c.network.HealAll()
			time.Sleep(electionTimeout)
		}
		expectTrue(c.T, outsideCount <= electionCount/4, "host 3 has won %d of %d elections", outsideCount, electionCount)
	})
}

func TestTransferOutlastsANewVoterInTheLeaderZones(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.checkError(c.hosts[1].SetLeaderZones(c.newContext(), 1, []string{"zone-2"}))
		c.checkError(c.getGroup(1, 1).TransferLeadership(c.newContext(), 3))
		c.startHosts(5)
		c.checkError(c.hosts[5].WaitReady(c.newContext()))
		c.checkError(c.getGroup(3, 1).AddMember(c.newContext(), 5))
		time.Sleep(leaderReturnBound)
		expectTrue(c.T, slices.Contains(c.describeCluster(1).Groups[0].Voters, 5), "host 5 is no voter of group 1")
		expectEqual(c.T, "the leader of group 1", c.getGroup(3, 1).Status().Leader, 3)
	})
}

func TestLaterOfTransferAndLeaderZonesWins(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.checkError(c.getGroup(3, 1).TransferLeadership(c.newContext(), 3))
		c.setLeaderZones(1, "zone-2")
		c.expectLeadersOn(2)
		c.checkError(c.getGroup(3, 1).TransferLeadership(c.newContext(), 3))
		time.Sleep(leaderReturnBound)
		expectEqual(c.T, "the leader of group 1", c.getGroup(3, 1).Status().Leader, 3)
	})
}

func TestLeaderZonesFollowMovesAndChangedZones(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(1, "zone-2")
		c.startHosts(5)
		c.checkError(c.hosts[1].DecommissionHost(newTimeout(c.T, time.Minute), 2))
		c.stopHosts(2)
		c.expectLeadersOn(5)
		c.configure = func(config *termraft.Config) {
			c.configureZone(config)
			config.Zone = map[hostID]string{3: "zone-2", 5: "zone-0"}[config.HostID]
		}
		c.restartHosts(3)
		c.waitForVoters(3)
		c.restartHosts(5)
		c.expectLeadersOn(3)
	})
}

func TestHostThatMissesNewLeaderZonesFetchesThem(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(1, "zone-2")
		c.expectLeadersOn(2)
		c.partitionHosts([]hostID{1, 2}, []hostID{3})
		time.Sleep(silenceBound / 2)
		c.setLeaderZones(1, "zone-0")
		time.Sleep(silenceBound / 2)
		c.network.HealAll()
		c.expectLeadersOn(3)
	})
}

func TestBackupKeepsLeaderZones(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		c.setLeaderZones(1, "zone-2")
		backup := c.takeBackup(1, termraft.BackupOptions{})
		info, err := termraft.VerifyBackup(bytes.NewReader(backup))
		c.checkError(err)
		expectEqual(c.T, "the zones in the backup", fmt.Sprint(info.Groups[0].LeaderZones), "[zone-2]")
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		_, err = c.hosts[1].RestoreGroup(c.newContext(), 1, bytes.NewReader(backup), termraft.GroupRestoreOptions{TrustClock: true})
		c.checkError(err)
		c.expectLeadersOn(2)
		c.restoreCluster(backup).expectLeadersOn(2)
	})
}

func TestSetLeaderZonesRefusesInvalidArguments(t *testing.T) {
	runManagedCluster(t, 3, func(c *directoryCluster) {
		host := c.hosts[1]
		for _, zones := range [][]string{{"zone-1", "zone-9"}, {""}, {"a", "b", "c", "d", "e", "f", "g", "h", "i"}} {
			expectError(c.T, host.SetLeaderZones(c.newContext(), 1, zones), termraft.ErrInvalidChange)
		}
		expectError(c.T, host.SetLeaderZones(c.newContext(), 99, []string{"zone-1"}), termraft.ErrGroupNotFound)
		expectMessage(c.T, host.SetLeaderZones(c.newContext(), 0, nil), "must be positive")
		hasZones := func(location termraft.GroupLocation) bool { return location.LeaderZones != nil }
		expectTrue(c.T, !slices.ContainsFunc(c.describeCluster(1).Groups, hasZones), "a refused call has set zones")
	})
}

func TestSetLeaderZonesRequiresTheFinalization(t *testing.T) {
	runDeployment(t, 3, placement{1: listHosts(1, 3)}, func(original *directoryCluster) {
		c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
		expectError(c.T, c.hosts[1].SetLeaderZones(c.newContext(), 1, []string{"east"}), termraft.ErrUpgradeNotFinalized)
		c.checkError(c.hosts[1].FinalizeUpgrade(c.newContext()))
		c.expectErrorText(c.hosts[1].SetLeaderZones(c.newContext(), 1, []string{"east"}), `no host has the zone "east"`)
	})
}

// See journal/bugs/rebuild-undoes-a-transfer.md.
func TestTransferOutlastsARebuildOfTheCatalogUntilNewLeaderZones(t *testing.T) {
	runDeployment(t, 8, placement{1: listHosts(6, 8)}, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.Zone = fmt.Sprint("zone-", config.HostID) }
		c.restartHosts(6, 7, 8)
		time.Sleep(recoveryBound)
		expectLeader := func(expected hostID) {
			c.Helper()
			time.Sleep(leaderReturnBound)
			expectEqual(c.T, "the leader of group 1", c.getGroup(6, 1).Status().Leader, expected)
		}
		c.checkError(c.hosts[6].SetLeaderZones(c.newContext(), 1, []string{"zone-7"}))
		expectLeader(7)
		c.checkError(c.getGroup(6, 1).TransferLeadership(c.newContext(), 6))
		c.stopHosts(1, 2, 3)
		c.checkError(c.hosts[4].RebuildCatalog(c.newContext(), 1, 2, 3))
		expectLeader(6)
		c.checkError(c.hosts[6].SetLeaderZones(c.newContext(), 1, []string{"zone-8"}))
		expectLeader(8)
	})
}
