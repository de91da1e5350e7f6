package termraft_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Host 20 is not among the contacts that host 1 selects from 40 Peers, and cannot dial the emptied hosts itself.
func TestInitClusterAsksEveryHostOfALargeAddressBook(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"the other hosts are down": listHosts(1, 5), "they are empty": append(listHosts(1, 19), listHosts(21, 40)...),
	}, func(t *testing.T, emptied []hostID) {
		runDeployment(t, 40, nil, func(c *directoryCluster) {
			c.stopAllHosts()
			c.wipeHosts(emptied...)
			c.configure = func(config *termraft.Config) {
				config.Dial = func(context.Context, hostID, string) (net.Conn, error) { return nil, errInjected }
			}
			c.startHosts(20)
			c.configure = nil
			c.startHosts(emptied...)
			for _, caller := range listHosts(1, 2) {
				err := c.hosts[caller].InitCluster(c.newContext())
				expectError(c.T, err, termraft.ErrClusterExists)
				expectMessage(c.T, err, "hosts [20]")
			}
		})
	})
}

func TestInitClusterFailsIfAnExistingClusterStartsDuringTheCall(t *testing.T) {
	runVariants(t, map[string][]hostID{
		"on the lowest host": {1}, "on another host": {3}, "beside an emptied lowest host": {3, 1},
	}, func(t *testing.T, emptied []hostID) {
		runDeployment(t, 5, nil, func(c *directoryCluster) {
			c.wipeHosts(emptied...)
			c.stopAllHosts()
			c.startHosts(emptied...)
			caller, result := c.hosts[emptied[0]], make(chan error)
			go func() { result <- caller.InitCluster(newTimeout(c.T, 4*recoveryBound)) }()
			time.Sleep(recoveryBound)
			for _, host := range c.hostIDs {
				if c.hosts[host] == nil {
					c.startHosts(host)
				}
			}
			expectError(c.T, <-result, termraft.ErrClusterExists)
		})
	})
}
