package termraft_test

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func (c *directoryCluster) expectNoDestructiveAdvice(err error) {
	c.Helper()
	for _, command := range []string{"catalog rebuild", "RebuildCatalog", "declare-lost", "--force"} {
		expectTrue(c.T, err != nil && !strings.Contains(err.Error(), command), "the error is nil or advises %q: %v", command, err)
	}
}

func TestRebuildWaitsForHostsThatLackTheirVolumes(t *testing.T) {
	unmounted := listHosts(3, 5)
	runDeployment(t, 5, placement{1: listHosts(1, 3), 2: unmounted}, func(c *directoryCluster) {
		c.stopHosts(unmounted...)
		volumes := maps.Clone(c.disks)
		c.wipeHosts(unmounted...)
		c.startHosts(unmounted...)
		time.Sleep(recoveryBound)
		c.expectNoDestructiveAdvice(c.requestGroup(1, 3, 1))
		err := c.hosts[1].RebuildCatalog(c.newContext())
		expectMessage(c.T, err, "hosts [3 4 5] run without their earlier data directories")
		c.expectNoAnswers(2, unmounted...)
		c.stopHosts(unmounted...)
		c.disks = volumes
		c.startHosts(unmounted...)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
	})
}

func TestHostThatIsCutOffRebuildsNoCatalog(t *testing.T) {
	runVariants(t, map[string][]hostID{"one host": {8}, "a majority of the hosts": listHosts(4, 8)},
		func(t *testing.T, cutOff []hostID) {
			runManagedDeployment(t, 8, func(c *directoryCluster) {
				c.partitionHosts(cutOff, c.hostIDs[:8-len(cutOff)])
				err := c.hosts[8].RebuildCatalog(c.newContext())
				expectError(c.T, err, context.DeadlineExceeded)
				expectMessage(c.T, err, "[1 2 3", "do not answer")
				c.expectNoDestructiveAdvice(err)
				c.network.HealAll()
				time.Sleep(recoveryBound)
				expectError(c.T, c.hosts[6].RebuildCatalog(c.newContext()), termraft.ErrCatalogHasMajority)
			})
		})
}

// Host 6 reaches every host, but the catalog's voters do not reach each other.
func TestCatalogWhoseMajorityHasItsDataIsNotRebuilt(t *testing.T) {
	runEmptyDeployment(t, 6, func(c *directoryCluster) {
		c.configure = func(config *termraft.Config) { config.DisableRelays = true }
		c.deployGroups(placement{1: {6}})
		for host := range hostID(4) {
			c.partitionHosts([]hostID{host + 1}, listHosts(host+2, 5))
		}
		time.Sleep(recoveryBound)
		expectError(c.T, c.hosts[6].RebuildCatalog(c.newContext()), termraft.ErrCatalogHasMajority)
	})
}

func TestRebuildRefusesAWrongListOfLostHosts(t *testing.T) {
	runDeployment(t, 5, placement{1: {1, 2}}, func(c *directoryCluster) {
		c.stopHosts(3, 4, 5)
		for _, wrongHost := range []hostID{1, 2, 9} {
			expectError(c.T, c.hosts[1].RebuildCatalog(c.newContext(), wrongHost, 3, 4, 5), termraft.ErrInvalidChange)
		}
		c.startHosts(3, 4, 5)
		c.waitForVoters(c.hostIDs...)
	})
}

// Only host 5 has the last commands of the catalog. Group 3 has no replica on a surviving host.
func TestRebuiltCatalogStartsFromTheNewestCopy(t *testing.T) {
	runVariants(t, map[string]hostID{"on an outdated voter": 4, "on another host": 7}, func(t *testing.T, caller hostID) {
		runManagedDeployment(t, 8, func(c *directoryCluster) {
			c.stopHosts(4)
			c.checkError(c.hosts[5].ManageGroup(c.newContext(), 1))
			c.createGroup(1, 3, 1, 2)
			c.createGroup(1, 4, 1, 2)
			c.checkError(c.hosts[1].DestroyGroup(c.newContext(), 4))
			time.Sleep(electionTimeout)
			c.stopHosts(1, 2, 3, 5)
			c.wipeHosts(2, 3)
			c.startHosts(3, 4, 5)
			c.checkError(c.hosts[caller].RebuildCatalog(c.newContext(), 1, 2, 3))
			c.expectHostState(6, 1, termraft.HostLost)
			expectError(c.T, c.requestGroup(6, 3, 6), termraft.ErrGroupExists)
			location, err := c.hosts[6].LocateGroup(c.newContext(), 1)
			c.checkError(err)
			expectEqual(c.T, "voter count of group 1", location.VoterCount, 3)
			c.startGroup(6, 4, []hostID{6})
			c.expectNoAnswers(4, 6)

			c.startHosts(1)
			time.Sleep(recoveryBound)
			expectMessage(c.T, c.hosts[1].GetCatalogStatus().Err, "host 1 was declared lost", "empty its data directory")
			c.wipeHosts(1)
			c.startHosts(1, 2)
			c.checkError(c.requestGroup(5, 5, 1, 2, 3))
			c.expectHostState(6, 1, termraft.HostActive)
		})
	})
}

func TestRebuildReachesHostsThatTheCallerHasNoAddressOf(t *testing.T) {
	runEmptyDeployment(t, 5, func(c *directoryCluster) {
		c.deployGroups(placement{1: {4, 5}})
		c.hostIDs = []hostID{5}
		c.startHosts(listHosts(6, 50)...)
		c.waitForVoters(listHosts(6, 50)...)
		time.Sleep(time.Minute)
		c.stopHosts(1, 2, 3)
		c.checkError(c.hosts[40].RebuildCatalog(c.newContext(), 1, 2, 3))
		c.checkError(c.hosts[40].CreateGroup(newTimeout(c.T, time.Minute), 2, termraft.Placement{Voters: []hostID{40}}))
	})
}
