package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runWithEachReuse runs test with each call that uses the id 1 again, through host 3.
func runWithEachReuse(t *testing.T, test func(c *restoreFixture, reuseID func(skippedHosts ...hostID) error)) {
	type reuse func(c *restoreFixture, skippedHosts []hostID) error
	buildCreation := func(placement termraft.Placement) reuse {
		return func(c *restoreFixture, skippedHosts []hostID) error {
			options := termraft.GroupCreationOptions{SkippedHosts: skippedHosts}
			return c.hosts[3].CreateGroupWithOptions(newTimeout(c.T, 4*recoveryBound), 1, placement, options)
		}
	}
	runVariants(t, map[string]reuse{
		"pinned group":  buildCreation(termraft.Placement{Voters: []hostID{3}}),
		"managed group": buildCreation(termraft.Placement{VoterCount: 1}),
		"restored group": func(c *restoreFixture, skippedHosts []hostID) error {
			return c.restoreWith(3, termraft.GroupRestoreOptions{Voters: []hostID{3}, SkippedHosts: skippedHosts, TrustClock: true})
		},
	}, func(t *testing.T, reuseID reuse) {
		runGroupRestoreTest(t, 5, func(c *restoreFixture) {
			c.createGroup(1, 2, listHosts(1, 5)...) // keeps these hosts as the catalog's voters
			test(c, func(skippedHosts ...hostID) error { return reuseID(c, skippedHosts) })
		})
	})
}

func (c *directoryCluster) declareHostsLost(caller hostID, hosts ...hostID) {
	c.Helper()
	for _, host := range hosts {
		c.checkError(c.hosts[caller].DeclareHostLost(c.newContext(), host))
	}
}

// No running host has seen host 6 join.
func TestReuseOfAnIDWaitsForAVoterOfWhichOnlyLostHostsKnow(t *testing.T) {
	runWithEachReuse(t, func(c *restoreFixture, reuseID func(...hostID) error) {
		c.moveGroupBehindPartition()
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.declareHostsLost(1, 4, 5)
		expectMessage(c.T, reuseID(), "hosts [6] do not answer", "hosts declare-lost", "--skip-hosts")
		c.expectCommands(6, 1, "first", fileSizedCommand, "after the backup", "moved")

		c.network.HealAll()
		former := c.getGroup(6, 1)
		c.checkError(reuseID())
		expectTrue(c.T, former.ReadBarrier(c.Context()) != nil, "host 6 serves the destroyed group")
	})
}

func TestReuseOfAnIDSkipsASilentHostWithoutExcludingIt(t *testing.T) {
	runWithEachReuse(t, func(c *restoreFixture, reuseID func(...hostID) error) {
		c.addStoppedBystander()
		c.stopHosts(4, 5)
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.expectErrorText(reuseID(4, 5, 6), "hosts [4 5] are a majority")
		c.declareHostsLost(1, 4, 5)
		c.expectErrorText(reuseID(), "hosts [6] do not answer")
		c.checkError(reuseID(6))
		c.startHosts(6)
		c.waitWithin(recoveryBound, "host 6 runs group 3", func() bool { return c.getGroup(6, 3) != nil })
		c.waitForCommands(6, 3, "first")
	})
}

// addStoppedBystander adds a host 6 that is the only voter of group 3.
func (c *directoryCluster) addStoppedBystander() {
	c.hostIDs = listHosts(1, 6)
	c.startHosts(6)
	c.createGroup(6, 3, 6)
	c.commitCommand(6, 3, "first")
	c.stopHosts(6)
}

func TestCreateGroupRefusesWhileADestroyedGroupIsCutOff(t *testing.T) {
	runManagedDeployment(t, 8, func(c *directoryCluster) {
		c.createGroup(1, 2, listHosts(1, 5)...) // keeps these hosts as the catalog's voters
		time.Sleep(recoveryBound)
		c.partitionHosts(listHosts(1, 5), listHosts(6, 8))
		c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 1))
		c.expectErrorText(c.requestGroup(1, 1, 1, 2, 3), "hosts [6 7 8] are a majority")
		c.expectCommands(6, 1, "first")

		c.network.HealAll()
		time.Sleep(recoveryBound)
		c.createGroup(1, 1, 1, 2, 3)
		c.waitForDeletion(1, 6)
	})
}

func TestRecoveryFindsAMoveOfWhichTheCatalogHasNotHeard(t *testing.T) {
	runManagedDeployment(t, 5, func(c *directoryCluster) {
		c.createGroup(1, 2, listHosts(1, 5)...)
		c.moveGroupBehindPartition()
		c.recoverSurvivors([]hostID{3}, 4, 5)
		time.Sleep(2 * recoveryBound)
		c.expectNoAnswers(1, 3)
		expectMessage(c.T, c.getGroup(3, 1).Status().Err, "hosts [6] do not answer", "hosts declare-lost")

		c.network.HealAll()
		time.Sleep(2 * recoveryBound)
		c.expectNoAnswers(1, 3)
		c.expectCommands(6, 1, "first", "moved")
	})
}

func TestRecoveredGroupServesOnceASilentHostIsNamed(t *testing.T) {
	runVariants(t, map[string]bool{"declared lost": false, "skipped": true}, func(t *testing.T, isSkipped bool) {
		runManagedDeployment(t, 5, func(c *directoryCluster) {
			c.createGroup(1, 2, listHosts(1, 5)...)
			c.addStoppedBystander()
			c.stopHosts(4, 5)
			c.recoverSurvivors([]hostID{3}, 4, 5)
			time.Sleep(2 * recoveryBound)
			c.expectNoAnswers(1, 3)
			if isSkipped {
				c.stopHosts(3)
				_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
					DataDir: c.getDataDir(3), FS: c.disks[3], LostHosts: listHosts(4, 5), SkippedHosts: []hostID{6}, TrustClock: true,
				})
				c.checkError(err)
				c.startHosts(3)
			} else {
				c.declareHostsLost(1, 6)
			}
			time.Sleep(recoveryBound)
			c.waitForCommands(3, 1, "first")
		})
	})
}

// moveGroupBehindPartition moves group 1 from hosts 3 to 5 to a new host 6, unknown to hosts 1 to 3. It stops hosts 4 and 5.
func (c *directoryCluster) moveGroupBehindPartition() {
	c.hostIDs = listHosts(1, 6)
	c.startHosts(6)
	c.waitForVoters(6)
	time.Sleep(recoveryBound)
	c.partitionHosts(listHosts(1, 3), listHosts(4, 6))
	time.Sleep(recoveryBound)
	c.checkError(c.getGroup(4, 1).ReplaceMember(c.Context(), 3, 6))
	c.waitForMembers(1, 4, 5, 6)
	for _, host := range listHosts(4, 5) {
		c.checkError(c.getGroup(6, 1).RemoveMember(c.Context(), host))
		c.waitForMembers(1, listHosts(host+1, 6)...)
	}
	c.commitCommand(6, 1, "moved")
	c.stopHosts(4, 5)
}
