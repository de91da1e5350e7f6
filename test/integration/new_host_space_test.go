package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// runWithSmallHost runs test on three hosts whose groups do not fit on host 4, which has not started.
func runWithSmallHost(t *testing.T, test func(c *sizedCluster)) {
	runSizedCluster(t, 3, 12, 3, func(c *sizedCluster) {
		c.growGroups(2 << 20)
		configure := c.configure
		c.configure = func(config *termraft.Config) {
			configure(config)
			config.FS.(*vfs.Memory).SetCapacity(sizedVolumeBytes / 3)
		}
		test(c)
	})
}

func TestDecommissionWaitsForTheDiskSpaceOfANewHost(t *testing.T) {
	runWithSmallHost(t, func(c *sizedCluster) {
		c.startHosts(4)
		c.checkError(c.hosts[4].WaitReady(c.newContext()))
		err := c.hosts[1].DecommissionHost(c.newContext(), 3)
		expectError(c.T, err, termraft.ErrInvalidChange)
		expectMessage(c.T, err, "disk space")
	})
}

func TestRepairWaitsForTheDiskSpaceOfANewHost(t *testing.T) {
	runWithSmallHost(t, func(c *sizedCluster) {
		c.stopHosts(3)
		time.Sleep(2 * deadHostTimeout)
		c.startHosts(4)
		for range 100 {
			time.Sleep(electionTimeout / 10)
			replicaCount := len(c.hosts[4].Groups())
			expectTrue(c.T, replicaCount < 12, "host 4 has %d replicas, which exceed its volume", replicaCount)
		}
	})
}
