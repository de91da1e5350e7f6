package main

import (
	"strings"
	"syscall"
	"testing"
)

func TestMajorityKeepsItsVotesWithAnotherSpellingOfItsAddresses(t *testing.T) {
	t.Parallel()
	c := startRunbookCluster(t, 3)
	for id := 1; id <= 2; id++ {
		c.stopHost(id, syscall.SIGTERM)
	}
	for id := 1; id <= 2; id++ {
		c.startHost(id, "--advertise-address="+strings.Replace(c.peers[id], ":", ":0", 1))
	}
	c.runCommand(0, "", "status --wait ready")
}
