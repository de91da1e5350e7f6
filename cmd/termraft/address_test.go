package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAdoptedMajorityKeepsItsVotesWithAnotherSpellingOfItsAddresses(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for id := 1; id <= 2; id++ {
		c.stopAndAdoptHost(id)
	}
	for id := 1; id <= 2; id++ {
		c.startHost(id, "--advertise-address="+strings.Replace(c.peers[id], ":", ":0", 1))
	}
	c.runCommand(0, "", "status --wait ready")
}

// A host whose --peers are all new starts as a copy, until it meets a host that is none.
func TestAdoptedHostsKeepTheirVotesWithAnotherSpellingOfAllPeers(t *testing.T) {
	t.Parallel()
	for _, replicas := range []string{"--replicas=1", "--replicas=3"} {
		t.Run(replicas, func(t *testing.T) {
			t.Parallel()
			c := newRunbookCluster(t, 3)
			for id := range c.peers {
				c.startHost(id, replicas)
			}
			c.runCommand(0, "is initialized", "init")
			c.runCommand(0, "healthy", "status --wait healthy")
			for id, address := range c.peers {
				c.peers[id] = strings.Replace(address, ":", ":0", 1)
			}
			for _, ids := range [][]int{{1, 2}, {3}} {
				for _, id := range ids {
					c.stopAndAdoptHost(id)
				}
				for _, id := range ids {
					c.startHost(id, replicas)
				}
				c.runCommand(0, "healthy", "status --wait healthy")
			}
		})
	}
}

func (c *runbookCluster) stopAndAdoptHost(id int) {
	c.stopHost(id, syscall.SIGTERM)
	runOfflineCommand(c.t, 0, "Adopted", "adopt", "--confirm", "--data-dir="+filepath.Join(c.directory, fmt.Sprint(id)))
}
