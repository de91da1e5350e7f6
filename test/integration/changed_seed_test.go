package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// setPeers makes peers the whole Config.Peers of the hosts that start from now on.
func (c *directoryCluster) setPeers(peers map[hostID]string) {
	c.configure = func(config *termraft.Config) {
		config.AdvertiseAddr, config.Peers = c.getAddress(config.HostID), peers
	}
}

func TestRestartedMajorityServesWhileItsChangedSeedIsDown(t *testing.T) {
	runVariants(t, map[string]time.Duration{"at once": 0, "one starts later": 30 * electionTimeout}, func(t *testing.T, delay time.Duration) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.stopAllHosts()
			c.setPeers(map[hostID]string{1: "future.invalid:1"})
			c.startHosts(2)
			time.Sleep(delay)
			c.startHosts(3)
			time.Sleep(recoveryBound)
			c.commitCommand(2, 1, "second")
			c.expectCommandsOn([]hostID{2, 3}, 1, "first", "second")
			c.expectNoIdentityResets()
		})
	})
}

// The original of host 4 is down, so no peer would refuse the copy as a second process.
func TestCopyThatProbesTheOriginalsPeersDoesNotJoinThem(t *testing.T) {
	runGrownDeployment(t, placement{1: {1, 3, 4}}, func(c *directoryCluster) {
		copied := c.takeImages()
		c.stopHosts(4)
		copied.configure = func(config *termraft.Config) { config.AdvertiseAddr = c.getAddress(4) }
		copied.startHosts(4)
		copied.expectNoAnswers(1, 4)
		expectMessage(c.T, copied.getGroup(4, 1).Status().Err, "this host ignores its stored addresses")
		c.startHosts(4)
		c.waitForVoters(1, 3, 4)
		c.expectCommandsEverywhere("first")
		c.expectNoIdentityResets()
	})
}

func TestHostThatNoPeerCanDialServesOnceItsPeersListAStoredAddress(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		c.stopHosts(1, 2)
		announced, peers := c.getAddress(2), map[hostID]string{1: "future.invalid:1"}
		c.addresses[2] = "unknown.invalid:1"
		c.configure = func(config *termraft.Config) { config.AdvertiseAddr, config.Peers = announced, peers }
		c.startHosts(2)
		c.expectNoAnswers(1, 2)
		expectMessage(c.T, c.getGroup(2, 1).Status().Err, "add the address that one of them announces to --peers")
		peers = map[hostID]string{1: "future.invalid:1", 3: c.getAddress(3)}
		c.restartHosts(2)
		c.waitForVoters(2, 3)
		c.expectCommands(2, 1, "first")
		c.expectNoIdentityResets()
	})
}
