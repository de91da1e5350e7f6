package termraft_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runCallbackDeployment runs test on three groups, which hosts 2 to 4 have joined through Config.OnUnknownGroup.
func runCallbackDeployment(t *testing.T, test func(c *directoryCluster)) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: {1}, 2: {1}, 3: {1}})
		for id := range c.placement {
			for _, host := range listHosts(2, 4) {
				c.checkError(c.getGroup(1, id).AddMember(c.Context(), host))
			}
			c.waitForMembers(id, c.hostIDs...)
		}
		test(c)
	})
}

// expectCaughtUpVoter checks, without waiting, that host votes in every group and has applied its commands.
func (c *directoryCluster) expectCaughtUpVoter(host hostID) {
	c.Helper()
	for id := range c.placement {
		group := c.getGroup(host, id)
		if group == nil {
			c.Fatalf("host %d is ready, but does not run group %d", host, id)
		}
		if status := group.Status(); status.Recovering || status.Role == termraft.Learner || status.AppliedIndex == 0 {
			c.Fatalf("host %d is ready, but group %d has the status %+v", host, id, status)
		}
	}
}

func TestWaitReadyOnAReimagedHostCoversGroupsThatHaveNotStarted(t *testing.T) {
	runCallbackDeployment(t, func(c *directoryCluster) {
		for _, host := range []hostID{2, 3, 4, 1, 2} {
			c.wipeHosts(host)
			c.startHosts(host)
			c.waitForVoters(host)
			c.expectCaughtUpVoter(host)
		}
		c.expectCommandsEverywhere("first")
	})
}

func TestWaitReadyOnARolledBackHostCoversLaterGroups(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: {1, 2, 3}})
		snapshot := c.cloneDisk(4)
		c.checkError(c.getGroup(1, 1).AddMember(c.Context(), 4))
		c.waitForMembers(1, c.hostIDs...)
		time.Sleep(electionTimeout)
		c.disks[4] = snapshot
		c.restartHosts(4)
		c.waitForVoters(4)
		c.expectCaughtUpVoter(4)
	})
}

func TestIsolatedEmptyHostIsNotReady(t *testing.T) {
	runCallbackDeployment(t, func(c *directoryCluster) {
		c.wipeHosts(4)
		c.partitionHosts([]hostID{4}, listHosts(1, 3))
		c.startHosts(4)
		expectError(c.T, c.hosts[4].WaitReady(c.newContext()), context.DeadlineExceeded)
	})
}

func TestGroupsStartThroughTheCallbackWithoutALeader(t *testing.T) {
	runVariants(t, map[string]bool{
		"one member calls StartGroup": true, "no member calls StartGroup": false,
	}, func(t *testing.T, callsStartGroup bool) {
		runCallbackDeployment(t, func(c *directoryCluster) {
			if !callsStartGroup {
				clear(c.placement)
			}
			c.restartHosts(c.hostIDs...)
			time.Sleep(recoveryBound)
			for id := groupID(1); id <= 3; id++ {
				c.expectCommandsOn(c.hostIDs, id, "first")
			}
		})
	})
}

func TestStartGroupTakesOverFromTheCallback(t *testing.T) {
	runCallbackDeployment(t, func(c *directoryCluster) {
		for delay := time.Duration(0); delay <= electionTimeout; delay += electionTimeout / 20 {
			c.restartHosts(2)
			time.Sleep(delay)
			for id := range c.placement {
				c.startGroup(2, id, nil)
			}
			c.waitForVoters(2)
			c.expectCommandsEverywhere("first")
		}
	})
}

func TestRestartWithTheSameStateMachineAppliesNothingTwice(t *testing.T) {
	type variant struct {
		stopGroup func(c *directoryCluster) error
		isRefused bool
	}
	runVariants(t, map[string]variant{
		"Stop": {stopGroup: func(c *directoryCluster) error { return c.getGroup(3, 1).Stop(c.Context()) }},
		"DeleteGroup": {
			stopGroup: func(c *directoryCluster) error { return c.hosts[3].DeleteGroup(c.Context(), 1) }, isRefused: true,
		},
		"Stop without time for a snapshot": {isRefused: true, stopGroup: func(c *directoryCluster) error {
			_ = c.getGroup(3, 1).Stop(newTimeout(c.T, 0)) // the stop continues in the background
			time.Sleep(electionTimeout)
			return nil
		}},
	}, func(t *testing.T, v variant) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			machine := c.machines[c.getGroup(3, 1)]
			c.checkError(v.stopGroup(c))
			c.commitCommand(1, 1, "second")
			group, err := c.hosts[3].StartGroup(termraft.GroupConfig{ID: 1, InitialVoters: c.hostIDs, StateMachine: machine})
			if v.isRefused {
				c.expectErrorText(err, "GroupConfig.StateMachine has state")
				c.startGroup(3, 1, c.hostIDs)
			} else {
				c.checkError(err)
				c.machines[group] = machine
			}
			c.waitForVoters(3)
			c.expectCommandsEverywhere("first", "second")
		})
	})
}

func TestHostLearnsOfItsRemovalAfterItsFormerPeersHaveDeletedTheGroup(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"they run": nil, "they are retired": {1, 2},
	}, func(t *testing.T, retired []hostID) {
		runDeployment(t, 6, placement{1: {1, 2, 3}, 2: {3, 4, 5}}, func(c *directoryCluster) {
			c.stopHosts(3)
			c.moveGroup(1, []hostID{3, 1, 2}, listHosts(4, 6))
			for _, host := range []hostID{1, 2} {
				c.checkError(c.hosts[host].DeleteGroup(c.Context(), 1))
			}
			c.stopHosts(retired...)
			c.startHosts(3)
			c.checkError(c.hosts[3].WaitReady(c.newContext()))
			expectTrue(c.T, c.getGroup(3, 1).Status().Removed, "the status is %+v", c.getGroup(3, 1).Status())
			c.checkError(c.hosts[3].CheckSafeToStop(c.Context()))
			_, err := c.hosts[3].Backup(c.newContext(), io.Discard, termraft.BackupOptions{})
			c.checkError(err)
		})
	})
}
