package termraft_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// deletionFixture has group 1 on hosts 1 to 3. The program of host 3 counts the calls of OnDeleted.
type deletionFixture struct {
	*directoryCluster
	deletionCount atomic.Int64
	// hasCallback gives host 3 a Config.OnUnknownGroup at its next start.
	hasCallback bool
	// onDeleted, if set, runs within each OnDeleted.
	onDeleted func()
}

func runDeletionTest(t *testing.T, test func(c *deletionFixture)) {
	runEmptyDeployment(t, 4, func(cluster *directoryCluster) {
		c := &deletionFixture{directoryCluster: cluster, hasCallback: true}
		c.usesCallback = true
		c.configure = func(config *termraft.Config) {
			if config.HostID == 3 && c.hasCallback {
				config.OnUnknownGroup = func(groupID) (termraft.GroupConfig, bool) { return c.newGroupConfig(), true }
			} else if config.HostID == 3 {
				config.OnUnknownGroup = nil
			}
		}
		c.deployGroups(nil)
		c.createGroup(1, 1, 1, 2, 3)
		c.commitCommand(3, 1, "first")
		test(c)
	})
}

func (c *deletionFixture) newGroupConfig() termraft.GroupConfig {
	return termraft.GroupConfig{ID: 1, StateMachine: newCommandList(), OnDeleted: func() {
		if c.onDeleted != nil {
			c.onDeleted()
		}
		c.deletionCount.Add(1)
	}}
}

func (c *deletionFixture) expectDeleted(expectedCount int64) {
	c.Helper()
	time.Sleep(2 * recoveryBound)
	expectEqual(c.T, "the calls of OnDeleted", c.deletionCount.Load(), expectedCount)
	expectEqual(c.T, "the groups of host 3", fmt.Sprint(len(c.hosts[3].Groups()), c.hosts[3].StoredGroups()), "0 []")
}

var deletionCauses = map[string]func(c *deletionFixture){
	"destruction": func(c *deletionFixture) { c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1)) },
	"move": func(c *deletionFixture) {
		c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{1, 2}}))
		c.waitForMembers(1, 1, 2)
	},
}

func TestOnDeletedIsCalledForAReplicaThatTheProgramHasStopped(t *testing.T) {
	runVariants(t, deletionCauses, func(t *testing.T, deleteReplica func(*deletionFixture)) {
		runDeletionTest(t, func(c *deletionFixture) {
			c.checkError(c.getGroup(3, 1).Stop(c.newContext()))
			deleteReplica(c)
			c.expectDeleted(1)
		})
	})
}

func TestOnDeletedIsCalledOnAHostThatWasDown(t *testing.T) {
	runVariants(t, deletionCauses, func(t *testing.T, deleteReplica func(*deletionFixture)) {
		runDeletionTest(t, func(c *deletionFixture) {
			c.stopHosts(3)
			deleteReplica(c)
			c.startHosts(3)
			c.expectDeleted(1)
			c.restartHosts(3)
			c.expectDeleted(1)
		})
	})
}

func TestDeletionStaysRecordedUntilARunCanReportIt(t *testing.T) {
	runDeletionTest(t, func(c *deletionFixture) {
		c.stopHosts(3)
		deletionCauses["destruction"](c)
		c.hasCallback = false
		c.startHosts(3)
		c.expectDeleted(0)
		c.restartHosts(3)
		_, err := c.hosts[3].StartGroup(c.newGroupConfig())
		c.checkError(err)
		c.expectDeleted(1)

		_, err = c.hosts[3].StartGroup(c.newGroupConfig())
		c.checkError(err)
		c.createGroup(1, 1, 1, 2, 3)
		c.commitCommand(3, 1, "second")
		expectEqual(c.T, "the calls of OnDeleted", c.deletionCount.Load(), 1)
	})
}

func TestOnDeletedIsRepeatedAfterACrashDuringTheCall(t *testing.T) {
	runDeletionTest(t, func(c *deletionFixture) {
		disk := c.disks[3]
		c.onDeleted = func() {
			time.Sleep(electionTimeout) // the deletion is durable by then
			disk = c.cloneDisk(3)
		}
		deletionCauses["destruction"](c)
		c.expectDeleted(1)
		c.stopHosts(3)
		c.disks[3], c.onDeleted = disk, nil
		c.startHosts(3)
		c.expectDeleted(2)
	})
}

func TestDeleteGroupReturnsAfterOnDeleted(t *testing.T) {
	runVariants(t, map[string]func(c *deletionFixture){
		"running":        func(*deletionFixture) {},
		"stopped":        func(c *deletionFixture) { c.checkError(c.getGroup(3, 1).Stop(c.newContext())) },
		"before its run": func(c *deletionFixture) { c.restartHosts(3) },
	}, func(t *testing.T, prepare func(*deletionFixture)) {
		runDeletionTest(t, func(c *deletionFixture) {
			c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 3))
			time.Sleep(recoveryBound)
			prepare(c)
			c.onDeleted = func() { time.Sleep(electionTimeout) }
			c.checkError(c.hosts[3].DeleteGroup(c.newContext(), 1))
			expectEqual(c.T, "the calls of OnDeleted at the return", c.deletionCount.Load(), 1)
			c.expectDeleted(1)
		})
	})
}

// interruptOnStart makes host 4 unreachable as soon as it has been asked to start a group, so that its replica stays empty.
func (c *directoryCluster) interruptOnStart(isInterrupting *atomic.Bool) func(*termraft.Config) {
	return func(config *termraft.Config) {
		newGroup := config.OnUnknownGroup
		config.OnUnknownGroup = func(id groupID) (termraft.GroupConfig, bool) {
			if config.HostID == 4 && isInterrupting.Load() {
				c.partitionHosts(listHosts(1, 3), []hostID{4})
			}
			return newGroup(id)
		}
	}
}

func TestDestinationOfAnInterruptedMoveDropsItsEmptyReplica(t *testing.T) {
	runVariants(t, map[string]bool{"cut off": false, "restarted": true}, func(t *testing.T, isRestarted bool) {
		runEmptyDeployment(t, 4, func(c *directoryCluster) {
			var isInterrupting atomic.Bool
			c.usesCallback = true
			c.configure = c.interruptOnStart(&isInterrupting)
			c.deployGroups(nil)
			c.createGroup(1, 1, 1, 2, 3)
			isInterrupting.Store(true)
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: []hostID{1, 2, 4}}))
			c.waitWithin(recoveryBound, "host 4 runs the group", func() bool { return c.getGroup(4, 1) != nil })
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{Voters: listHosts(1, 3)}))
			time.Sleep(2 * silenceBound)
			c.waitForMembers(1, 1, 2, 3)
			isInterrupting.Store(false)
			c.network.HealAll()
			if isRestarted {
				c.restartHosts(4)
				expectEqual(c.T, "the stored groups", fmt.Sprint(c.hosts[4].StoredGroups()), "[1]")
				c.startGroup(4, 1, nil)
			}
			c.waitForVoters(4)
			c.waitWithin(2*recoveryBound, "host 4 has no replica", func() bool { return len(c.hosts[4].StoredGroups()) == 0 })
		})
	})
}

func TestDecommissionIsRefusedWhileTheCatalogIsBeingFilled(t *testing.T) {
	runManagedDeployment(t, 8, func(c *directoryCluster) {
		c.wipeHosts(1, 2, 3)
		// The voters of group 1 answer the inventory, and fail before they report to the new catalog.
		time.AfterFunc(2*electionTimeout, func() { c.partitionHosts(listHosts(4, 5), listHosts(6, 8)) })
		c.checkError(c.hosts[4].RebuildCatalog(c.newContext(), 1, 2, 3))
		err := c.hosts[4].DecommissionHost(c.newContext(), 7)
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, "may not know all groups")
		c.expectHostState(4, 7, termraft.HostAwaited)
	})
}

func TestRestoredGroupStaysManaged(t *testing.T) {
	runGroupRestoreTest(t, 3, func(c *restoreFixture) {
		c.checkError(c.hosts[1].ManageGroup(c.newContext(), 1)) // after the backup, which therefore lacks it
		c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 1))
		c.checkError(c.restoreGroup(1))
		location, err := c.hosts[1].LocateGroup(c.newContext(), 1)
		c.checkError(err)
		expectEqual(c.T, "the voter count", location.VoterCount, 3)
	})
}

func TestHostThatKeepsRestartingGetsNoReplicaForBalance(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(nil)
		for id := range groupID(8) {
			c.createGroup(1, id+1, 1, 2, 3)
		}
		for range 6 {
			c.restartHosts(4)
			time.Sleep(2 * electionTimeout)
		}
		time.Sleep(recoveryBound)
		expectEqual(c.T, "the impairment", c.hosts[4].Stats().Impairment, termraft.ImpairmentRestarting)
		for id := range groupID(8) {
			c.checkError(c.hosts[1].ManageGroup(c.newContext(), id+1))
		}
		time.Sleep(4 * recoveryBound)
		c.expectReplicaCounts(8, 8, 8, 0)
		c.waitWithin(2*time.Minute, "host 4 has replicas", func() bool { return len(c.hosts[4].Groups()) > 0 })
	})
}

func TestLearnerOfAPinnedGroupThatWasRemovedBeforeItsFirstMessageLearnsOfThat(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		var isInterrupting atomic.Bool
		c.usesCallback = true
		c.configure = c.interruptOnStart(&isInterrupting)
		c.deployGroups(nil)
		c.createGroup(1, 1, 1, 2, 3)
		isInterrupting.Store(true)
		c.checkError(c.getGroup(1, 1).AddMember(c.newContext(), 4))
		c.waitWithin(recoveryBound, "host 4 runs the group", func() bool { return c.getGroup(4, 1) != nil })
		time.Sleep(silenceBound)
		c.checkError(c.getGroup(1, 1).RemoveMember(c.newContext(), 4))
		time.Sleep(silenceBound)
		c.network.HealAll()
		c.waitWithin(2*recoveryBound, "host 4 knows of its removal", func() bool { return c.getGroup(4, 1).Status().Removed })
		c.waitForVoters(4)
	})
}
