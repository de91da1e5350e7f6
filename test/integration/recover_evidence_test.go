package termraft_test

import (
	"maps"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Host 1 has missed that group 2 moved to hosts 4 to 6, and recovers it together with the catalog or without.
func TestRecoveredReplicaWaitsForEveryHostThatWasNotNamedAsLost(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	type variant struct {
		// firstHostCount hosts are the first voters of the catalog.
		firstHostCount int
		isUnmounted    bool
	}
	runVariants(t, map[string]variant{
		"catalog kept, hosts silent": {6, false}, "catalog recovered, hosts silent": {3, false},
		"catalog kept, volumes missing": {6, true}, "catalog recovered, volumes missing": {3, true},
	}, func(t *testing.T, v variant) {
		runDeployment(t, v.firstHostCount, placement{2: oldHosts}, func(c *directoryCluster) {
			c.stopHosts(1)
			c.hostIDs = listHosts(1, 6)
			c.restartHosts(newHosts...)
			c.waitForVoters(newHosts...)
			c.moveGroup(2, oldHosts, newHosts)
			c.commitCommand(4, 2, "second")
			c.wipeHosts(2, 3)
			c.stopHosts(newHosts...)
			volumes := maps.Clone(c.disks)
			if v.isUnmounted {
				c.wipeHosts(newHosts...)
				c.startHosts(newHosts...)
			}
			c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
			for range 2 {
				c.restartHosts(1)
				c.expectNoAnswers(2, 1)
				expectMessage(c.T, c.getGroup(1, 2).Status().Err, "hosts [4 5 6]", "not named as lost")
			}

			c.stopHosts(newHosts...)
			c.disks = volumes
			c.startHosts(newHosts...)
			for _, host := range newHosts {
				c.startGroup(host, 2, nil)
			}
			c.expectNoAnswers(2, 1)
			c.expectCommandsOn(newHosts, 2, "first", "second")
		})
	})
}

func TestRecoveryGoesAheadOnceTheSilentHostAnswersOrIsNamed(t *testing.T) {
	runVariants(t, map[string]func(c *directoryCluster){
		"it answers": func(c *directoryCluster) { c.startHosts(6) },
		"a second recovery names it": func(c *directoryCluster) {
			c.stopHosts(1)
			plan, err := c.recoverHost(1, nil, listHosts(2, 6)...)
			expectTrue(c.T, err == nil && plan.AddsLostHosts, "the plan is %+v, with error %v", plan, err)
			c.startHosts(1)
		},
		"a rebuild names it": func(c *directoryCluster) {
			c.checkError(c.hosts[1].RebuildCatalog(c.newContext(), listHosts(2, 6)...))
		},
	}, func(t *testing.T, resolve func(c *directoryCluster)) {
		runDeployment(t, 6, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			c.stopAllHosts()
			c.expectRecovery(1, nil, listHosts(2, 5), 1, 0)
			c.startHosts(1)
			c.expectNoAnswers(1, 1)
			resolve(c)
			c.waitWithin(recoveryBound, "host 1 leads", func() bool { return c.getGroup(1, 1).Status().Leader == 1 })
			c.expectCommands(1, 1, "first")
		})
	})
}

// Host 1 has missed that the catalog moved, and that it has since destroyed group 3.
func TestRecoveredCatalogDoesNotReplaceTheRunningOne(t *testing.T) {
	oldHosts, newHosts := listHosts(1, 3), listHosts(4, 6)
	runDeployment(t, 3, placement{2: oldHosts, 3: {2}}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.hostIDs = listHosts(1, 6)
		c.startHosts(newHosts...)
		c.waitForVoters(newHosts...)
		c.moveGroup(2, oldHosts, newHosts)
		c.checkError(c.hosts[4].DestroyGroup(c.newContext(), 3))
		c.wipeHosts(2, 3)
		c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
		c.startHosts(1)
		c.expectNoAnswers(2, 1)
		for _, host := range []hostID{1, 4} {
			_, err := c.hosts[host].LocateGroup(c.newContext(), 3)
			expectError(c.T, err, termraft.ErrGroupNotFound)
		}
	})
}

func TestRecoveryThatNamesRunningHostsAsLostHasNoEffect(t *testing.T) {
	runVariants(t, map[string]int{"the catalog is recovered too": 3, "the catalog is kept": 5}, func(t *testing.T, hostCount int) {
		runDeployment(t, hostCount, placement{1: listHosts(1, 3)}, func(c *directoryCluster) {
			c.restartHosts(2, 3) // a fence takes no vote from a host that still runs its first boot
			c.waitForVoters(c.hostIDs...)
			c.stopHosts(1)
			c.commitCommand(2, 1, "second")
			c.expectRecovery(1, nil, []hostID{2, 3}, 1, 0)
			c.startHosts(1)
			c.expectNoAnswers(1, 1)
			expectMessage(c.T, c.getGroup(1, 1).Status().Err, "have since run with their data", "if every group commits on them")
			c.partitionHosts([]hostID{1}, c.hostIDs[1:])
			c.restartHosts(1)
			c.expectNoAnswers(1, 1)
			c.network.HealAll()
			time.Sleep(recoveryBound)
			c.expectNoIdentityResets()
			c.expectCommandsOn([]hostID{2, 3}, 1, "first", "second")

			c.stopHosts(1, 2, 3)
			c.expectRecovery(1, nil, []hostID{2, 3}, 0, 0)
			c.startHosts(1)
			c.waitForVoters(1)
			c.expectCommands(1, 1, "first")
			c.startHosts(2)
			c.waitWithin(recoveryBound, "host 2 is fenced", func() bool { return c.hosts[2].Stats().IdentityResets == 1 })
		})
	})
}

func TestEmptiedFirstHostRefusesInitFromItsStartScript(t *testing.T) {
	runVariants(t, map[string]bool{"it is a member": false, "it has left": true}, func(t *testing.T, hasLeft bool) {
		runDeployment(t, 1, placement{1: {1}}, func(c *directoryCluster) {
			c.growSoleVoter()
			if hasLeft {
				c.checkError(c.getGroup(2, 1).RemoveMember(c.Context(), 1))
				c.waitForLocation(2, termraft.CatalogGroupID, listHosts(2, 5)...)
			}
			for _, downtime := range []time.Duration{0, 10 * electionTimeout, time.Hour / 10} {
				c.wipeHosts(1)
				time.Sleep(downtime)
				c.startHosts(1)
				expectError(c.T, c.hosts[1].InitCluster(c.newContext()), termraft.ErrClusterExists)
			}
			c.expectCommands(2, 1, "first", "second")
		})
	})
}
