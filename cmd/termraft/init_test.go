package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestInitWaitsForStartingHostsAndRunsOnce(t *testing.T) {
	t.Parallel()
	c := newRunbookCluster(t, 3)
	c.runCommand(1, "does not answer", "init --timeout 300ms", 1)
	c.startHost(1)
	c.processes[1].waitForOutput("termraft init")
	c.runCommand(3, "not initialized", "status", 1)
	c.runCommand(3, "(not_initialized)", "status", 1)
	c.runCommand(3, "nothing was changed: no host of --address has joined", "groups create 99 --voters 1 --timeout 1s", 1)
	c.runCommand(3, "waiting for hosts", "init --timeout 3s", 1)
	// The interrupted call may still take effect for one election timeout, and the next one would then be refused.
	time.Sleep(2 * time.Second)
	initialization := startBackgroundProcess(t, "init", "--address="+strings.Join(c.ports[1:3], ","))
	c.startHost(2)
	c.startHost(3)
	initialization.waitForExit(0)
	c.runCommand(0, "available (1 2 3)", "status --wait healthy")
	c.runCommand(1, "already initialized", "init")
}

func TestHostsWithDisjointPeersAreNotOneCluster(t *testing.T) {
	t.Parallel()
	c := newRunbookCluster(t, 2)
	for id, address := range c.peers {
		c.peers = map[int]string{id: address}
		c.startHost(id)
	}
	c.runCommand(1, "hosts 1 and 2 have no host in common", "init")
	c.runCommand(0, "is initialized", "init", 1)
	c.runCommand(0, "is initialized", "init", 2)
	c.runCommand(3, "were initialized separately", "status")
	c.runCommand(1, "were initialized separately", "groups destroy 1 --confirm")
}

func TestClusterDoesNotInitializeExistingDirectories(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "host-2"), 0o700))
	address := reserveAddresses(t)[0]
	process := startBackgroundProcess(t, "cluster", formatBasePortFlag(address), "--groups=1", "--data-dir="+directory)
	process.waitForOutput("termraft init")
	runOfflineCommand(t, 3, "not initialized", "status", "--wait=healthy", "--timeout=5s", "--address="+address)
	runOfflineCommand(t, 0, "is initialized", "init", "--address="+address)
	process.waitForOutput("Press Ctrl-C")
}
