package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
)

func TestDecommissionedHostIsRefusedDespiteItsCertificate(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		authority, err := certs.NewAuthority(c.clusterID, 0)
		c.checkError(err)
		c.configure = func(config *termraft.Config) {
			keyPair, err := authority.IssueHost(uint64(config.HostID), certs.Options{})
			c.checkError(err)
			config.InsecurePlaintext = false
			config.TLS, err = authority.NewTLSConfig(keyPair)
			c.checkError(err)
		}
		c.deployGroups(placement{1: c.hostIDs})
		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 4))
		c.stopHosts(3) // which misses the call
		for range 2 {
			c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 4))
		}
		for _, step := range []func(){
			func() { c.startHosts(3) },
			func() { c.restartHosts(c.hostIDs...) },
			func() {
				c.wipeHosts(4)
				c.startHosts(4)
			},
		} {
			step()
			time.Sleep(recoveryBound)
			before := c.hosts[4].Stats().BytesReceived
			time.Sleep(recoveryBound)
			stats := c.hosts[4].Stats()
			expectEqual(c.T, "connected peers of host 4", stats.ConnectedPeers, 0)
			expectEqual(c.T, "bytes received by host 4", stats.BytesReceived, before)
			c.expectCommandsOn(listHosts(1, 3), 1, "first")
		}
		expectMessage(c.T, c.hosts[4].WaitReady(c.newContext()), "host 4 is decommissioned")
		expectError(c.T, c.getGroup(1, 1).AddMember(c.Context(), 4), termraft.ErrInvalidChange)
		expectMessage(c.T, c.getGroup(1, 1).AddMember(c.Context(), 4), "host 4 is decommissioned")
	})
}
