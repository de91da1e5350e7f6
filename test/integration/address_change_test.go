package termraft_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runGrownDeployment runs test on five hosts whose Peers lists the first three. Each of groups has committed "first".
func runGrownDeployment(t *testing.T, groups placement, test func(c *directoryCluster)) {
	runDeployment(t, 3, nil, func(c *directoryCluster) {
		c.growCluster(4, 5)
		for id, voters := range groups {
			c.placement[id] = voters
			for _, host := range voters {
				c.startGroup(host, id, voters)
			}
			c.waitForVoters(voters...)
			c.commitCommand(voters[0], id, "first")
		}
		time.Sleep(electionTimeout)
		test(c)
	})
}

func TestMovedHostsFindEachOtherThroughSeedsThatStartLast(t *testing.T) {
	runDeployment(t, 5, nil, func(c *directoryCluster) {
		c.growCluster(6, 8)
		c.placement[1] = listHosts(6, 8)
		c.restartHosts(6, 7, 8)
		c.waitForVoters(6, 7, 8)
		c.commitCommand(6, 1, "first")
		c.adoptHosts(listHosts(1, 8)...)
		for _, host := range listHosts(1, 8) {
			c.addresses[host] = fmt.Sprintf("moved%d.invalid:1", host)
		}
		c.startHosts(6, 7, 8)
		time.Sleep(recoveryBound)
		c.startHosts(c.hostIDs...)
		c.waitForVoters(listHosts(1, 8)...)
		c.expectCommandsEverywhere("first")
	})
}

func TestAdoptedHostsThatSwapAddressesKeepTheirVotesWithOnlySeedsInPeers(t *testing.T) {
	runVariants(t, map[string]time.Duration{"at once": 0, "one starts later": 10 * electionTimeout}, func(t *testing.T, delay time.Duration) {
		runGrownDeployment(t, placement{1: {1, 4, 5}, 2: {4}}, func(c *directoryCluster) {
			c.adoptHosts(4, 5)
			c.addresses[4], c.addresses[5] = c.getAddress(5), c.getAddress(4)
			c.startHosts(4)
			time.Sleep(delay)
			c.startHosts(5)
			c.waitForVoters(listHosts(1, 5)...)
			c.expectCommandsEverywhere("first")
			c.expectNoIdentityResets()
		})
	})
}

// Hosts 1 and 4 commit an entry that host 2 and the image of host 4 lack.
func TestOutdatedCopyAtTheAddressOfAnotherHostLosesNoCommittedEntry(t *testing.T) {
	runGrownDeployment(t, placement{1: {1, 2, 4}, 2: {4}}, func(c *directoryCluster) {
		c.stopHosts(2, 3, 5)
		time.Sleep(recoveryBound)
		copied := c.takeImages()
		copied.addresses = map[hostID]string{4: c.getAddress(5)}
		c.commitCommand(1, 1, "second")
		c.stopHosts(1, 4)
		c.startHosts(2)
		copied.startHosts(4)
		copied.expectWaitForAdoption(4)
		copied.rejoinHosts(4)
		copied.startHosts(4)
		expectNoAnswers := func() {
			for range 4 {
				copied.expectNoAnswers(1, 4)
				copied.expectNoAnswers(2, 4)
			}
		}
		expectNoAnswers()
		c.addresses[5] = "moved5.invalid:1"
		c.rejoinHosts(5)
		c.startHosts(5)
		c.checkError(copied.hosts[4].SetPeerAddress(5, c.getAddress(5)))
		expectNoAnswers()
		expectEqual(c.T, "identity resets of the copy", copied.hosts[4].Stats().IdentityResets, 1)
		copied.stopHosts(4)
		c.stopHosts(5)
		c.startHosts(1, 3, 4)
		c.waitForVoters(1, 2, 4)
		c.expectCommandsOn([]hostID{1, 2, 4}, 1, "first", "second")
		c.expectNoIdentityResets()
	})
}

func TestCopyThatAnnouncesItsOriginalsAddressNeverWritesToIt(t *testing.T) {
	runGrownDeployment(t, placement{1: {1, 3, 4}}, func(c *directoryCluster) {
		copied := c.takeImages()
		copied.adoptHosts(3)
		c.stopHosts(3)
		copied.configure = func(config *termraft.Config) { config.AdvertiseAddr = c.getAddress(4) }
		copied.startHosts(4)
		copied.configure = nil
		copied.startHosts(3)
		copied.expectNoAnswers(1, 3, 4)
		expectMessage(c.T, copied.hosts[4].GetCatalogStatus().Err, "give it its own --advertise-address")

		copied.adoptHosts(4)
		copied.startHosts(4)
		copied.waitForVoters(3, 4)
		copied.commitCommand(3, 1, "drill")
		c.expectCommandsOn([]hostID{1, 4}, 1, "first")
		c.expectNoIdentityResets()
	})
}

// Host 2 has not met the moved host 3, and lacks an entry that hosts 1 and 3 have committed.
func TestOutdatedCopyFromBeforeAMoveOfAllHostsLosesNoCommittedEntry(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(original *directoryCluster) {
		original.stopAllHosts()
		c, copied := original.copyCluster(), original.takeImages()
		c.startHosts(1, 2)
		c.waitForVoters(1, 2)
		c.stopHosts(2)
		c.startHosts(3)
		c.waitForVoters(1, 3)
		c.commitCommand(1, 1, "second")
		c.stopHosts(1, 3)
		c.startHosts(2)
		copied.addresses[3] = "third.invalid:1"
		copied.startHosts(3)
		copied.expectWaitForAdoption(3)
		copied.rejoinHosts(3)
		copied.startHosts(3)
		copied.expectNoAnswers(1, 3)
		expectMessage(c.T, copied.hosts[3].GetCatalogStatus().Err, "so it may be a copy")
		copied.stopHosts(3)
		c.startHosts(1, 3)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first", "second")
	})
}

func TestMovedHostThatItsPeersExpectElsewhereServesOnceItIsAdopted(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}, 2: {3}}, func(original *directoryCluster) {
		original.stopAllHosts()
		c := original.takeImages()
		c.adoptHosts(1, 2)
		c.startHosts(1, 2)
		c.waitForVoters(1, 2)
		c.addresses[3] = "third.invalid:1"
		c.startHosts(3)
		c.expectNoAnswers(1, 3)
		c.adoptHosts(3)
		c.startHosts(3)
		c.waitForVoters(c.hostIDs...)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

// The copy of host 1 follows the original's leader, until the copy of host 2 is refused and reveals that both are clones.
func TestCopyThatHasFollowedTheOriginalsLeaderDisconnectsOnceItIsAClone(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		copied := c.copyHosts(1, 2)
		c.stopHosts(1)
		copied.startHosts(1)
		time.Sleep(recoveryBound)
		copied.commitCommand(1, 1, "as a moved host")
		copied.startHosts(2)
		time.Sleep(recoveryBound)
		for _, leader := range []hostID{3, 2} {
			c.waitWithin(recoveryBound, "the leadership is transferred", func() bool {
				for _, host := range []hostID{2, 3} {
					_ = c.getGroup(host, 1).TransferLeadership(c.newContext(), leader) // a follower refuses
				}
				return c.getGroup(leader, 1).Status().Role == termraft.Leader
			})
			_, _ = copied.getGroup(1, 1).Propose(c.Context(), []byte("drill")) // the correct outcome is a refusal
		}
		c.expectCommandsOn([]hostID{2, 3}, 1, "first", "as a moved host")
	})
}
