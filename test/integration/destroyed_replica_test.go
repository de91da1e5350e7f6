package termraft_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestEmptyReplicaOfALostGroupEndsWithItsDestruction(t *testing.T) {
	runDeletionTest(t, func(c *deletionFixture) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.expectDeleted(1)
		c.createGroup(1, 1, 3)
		c.wipeHosts(3)
		c.startHosts(3)
		c.waitWithin(recoveryBound, "host 3 runs an empty replica", func() bool { return len(c.hosts[3].Groups()) == 1 })
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.expectDeleted(2)
	})
}

// Host 8 misses the destruction, and asks the emptied host 7 for its vote.
func TestOutdatedMemberLeavesNoEmptyReplicaOnAnotherHost(t *testing.T) {
	runEmptyDeployment(t, 8, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(nil)
		c.createGroup(1, 1, 6, 7, 8)
		c.commitCommand(8, 1, "first")
		c.partitionHosts(listHosts(1, 7), []hostID{8})
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		options := termraft.GroupCreationOptions{SkippedHosts: []hostID{8}}
		c.checkError(c.hosts[1].CreateGroupWithOptions(c.newContext(), 1, termraft.Placement{Voters: listHosts(1, 3)}, options))
		c.wipeHosts(7)
		// HealAll would deliver the destruction to host 8, even if another partition followed at once.
		c.network.Heal(c.getAddress(7), c.getAddress(8))
		c.network.Heal(c.getAddress(8), c.getAddress(7))
		c.startHosts(7)
		c.waitWithin(2*recoveryBound, "host 8 has started a replica on host 7", func() bool { return len(c.hosts[7].Groups()) == 1 })
		time.Sleep(electionTimeout)
		c.stopHosts(8)
		time.Sleep(2 * recoveryBound)
		expectEqual(c.T, "the number of replicas on host 7", len(c.hosts[7].Groups()), 0)
	})
}

// Host 7 is partitioned while the successor is created, grows to every host and shrinks again. See
// journal/bugs/empty-replica-keeps-a-stale-record.md.
func TestEmptyReplicaOfADestroyedGroupStopsAfterItsSuccessorIsPlaced(t *testing.T) {
	runEmptyDeployment(t, 8, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(nil)
		c.createGroup(1, 1, 6, 7, 8)
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.waitForDeletion(1, 6, 7, 8)
		time.Sleep(electionTimeout)
		c.startGroup(7, 1, nil)
		time.Sleep(recoveryBound)
		c.partitionHosts(append(listHosts(1, 6), 8), []hostID{7})
		c.createGroup(1, 1, 1, 2, 3)
		for _, voterCount := range []int{8, 3} {
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: voterCount}))
			time.Sleep(recoveryBound)
		}
		c.network.HealAll()
		time.Sleep(400 * electionTimeout)
		expectEqual(c.T, "the number of replicas on host 7", len(c.hosts[7].Groups()), 0)
	})
}

func TestStoppedReplicaIsDeletedOnlyIfItIsRemoved(t *testing.T) {
	runDeletionTest(t, func(c *deletionFixture) {
		c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 3))
		time.Sleep(recoveryBound)
		c.restartHosts(3)
		c.checkError(c.getGroup(2, 1).Stop(c.newContext()))
		for host, expected := range map[hostID]bool{1: false, 2: false, 3: true} {
			isDeleted, err := c.hosts[host].DeleteStoppedIfRemoved(c.newContext(), 1)
			c.checkError(err)
			expectEqual(c.T, fmt.Sprint("isDeleted on host ", host), isDeleted, expected)
		}
		c.expectDeleted(1)
		expectEqual(c.T, "the groups of host 2", fmt.Sprint(c.hosts[2].StoredGroups()), "[1]")
	})
}

func TestRebuiltCatalogKeepsDestroyedIDsBeforeTheUpgradeIsFinalized(t *testing.T) {
	lostHosts := listHosts(3, 5)
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: {1, 2}, 3: {1, 2}, 4: lostHosts}, func(original *directoryCluster) {
		c := original.startUnfinalizedCluster(original.takeBackup(1, termraft.BackupOptions{}))
		for id := groupID(2); id <= 4; id++ {
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), id))
		}
		c.waitForDeletion(3, 1, 2)
		c.startGroup(1, 3, nil)
		c.checkError(c.requestGroup(1, 3, 1))
		time.Sleep(electionTimeout)
		c.wipeHosts(lostHosts...)
		c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), lostHosts...))
		c.startHosts(lostHosts...)
		time.Sleep(recoveryBound)
		expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(1).Groups), "[{1 [1 2 3] [] 0 []} {3 [1] [] 0 []}]")
		c.commitCommand(1, 3, "first")
	})
}

func TestRebuildWithoutACopyKeepsADestroyedIDDestroyed(t *testing.T) {
	lostHosts := listHosts(1, 5)
	runDeployment(t, 6, placement{1: {6}, 2: {6}}, func(c *directoryCluster) {
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 2))
		c.waitForDeletion(2, 6)
		time.Sleep(electionTimeout)
		c.stopAllHosts()
		c.startHosts(6)
		c.checkError(c.hosts[6].RebuildCatalog(c.newContext(), lostHosts...))
		time.Sleep(recoveryBound)
		expectEqual(c.T, "groups", fmt.Sprint(c.describeCluster(6).Groups), "[{1 [6] [] 0 []}]")
		c.takeBackup(6, termraft.BackupOptions{})
		c.createGroup(6, 2, 6)
	})
}

// See journal/bugs/late-start-of-a-destroyed-group.md.
func TestStartThatEndsAfterTheDestructionLeavesNoReplica(t *testing.T) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		const groupCount = 10
		var openCount atomic.Int64
		c.usesCallback = true
		c.configure = func(config *termraft.Config) {
			startGroup, isSlow := config.OnUnknownGroup, config.HostID == 3
			config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
				if isSlow {
					time.Sleep(electionTimeout / 2)
				}
				openCount.Add(1)
				groupConfig, _ := startGroup(id)
				groupConfig.OnDeleted = func() { openCount.Add(-1) }
				return groupConfig, true
			}
		}
		c.restartHosts(c.hostIDs...)
		time.Sleep(recoveryBound)
		var callers sync.WaitGroup
		for id := range groupID(groupCount) {
			callers.Go(func() {
				ctx := newTimeout(c.T, 6*recoveryBound)
				if err := c.hosts[1].CreateGroup(ctx, id+1, termraft.Placement{VoterCount: 3}); err != nil {
					c.Error(err)
				} else if err := c.hosts[1].DestroyGroup(ctx, id+1); err != nil {
					c.Error(err)
				}
			})
		}
		callers.Wait()
		time.Sleep(6 * recoveryBound)
		for _, host := range c.hostIDs {
			expectEqual(c.T, fmt.Sprint("the number of running groups on host ", host), len(c.hosts[host].Groups()), 0)
			expectEqual(c.T, fmt.Sprint("the number of stored groups on host ", host), len(c.hosts[host].StoredGroups()), 0)
		}
		expectEqual(c.T, "the number of runs without a call of OnDeleted", openCount.Load(), 0)

		c.checkError(c.requestGroup(1, 1, 1, 2, 3))
		time.Sleep(recoveryBound)
		c.commitCommand(3, 1, "first")
	})
}
