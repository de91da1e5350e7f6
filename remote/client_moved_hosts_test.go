package remote

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestBusyClientLearnsTheNewAddressesOfFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isMoved := false
		c := startTestCluster(t, termrafttest.Config[*commandList]{ConfigureHost: func(config *termraft.Config) {
			if config.HostID != 1 && !isMoved {
				config.Metadata[AddressKey] = "previous:7201"
			}
		}})
		c.SetLeader(testGroup, 1)
		client := c.newClient(ClientConfig{}, 1)
		proposeCommand(t, client, "first")
		time.Sleep(time.Second)
		isMoved = true
		for _, follower := range testHostIDs[1:] {
			c.crashProcess(follower)
			c.startProcess(follower)
			c.WaitForReplicas(testGroup)
		}
		c.SetLeader(testGroup, 1)
		// The first refresh gets the addresses from the server's cache, and updates that.
		for range 2*refreshElectionTimeouts + 4 {
			proposeCommand(t, client, "next")
			time.Sleep(time.Second)
		}
		c.crashProcess(1)
		proposeCommand(t, client, "last")
	})
}
