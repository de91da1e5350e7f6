//go:build upgrade

// Package upgrade_test runs hosts of earlier releases, built from the repository's history, beside current ones.
package upgrade_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/loopback"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
)

const (
	// protocol5Release is 0.4.0, and protocol6Release is 0.5.0.
	protocol5Release, protocol6Release = "91aca88", "d4f25662"
	// initialHostCount exceeds the catalog's five voters, so that some hosts only call it.
	initialHostCount = 7
	groupCount       = 14
	commandTimeout   = 2 * time.Minute
)

// buildCommands returns the paths of the termraft command of previousRelease, a commit, and of the working tree, and of
// testdata/client with the packages of previousRelease.
func buildCommands(t *testing.T, previousRelease string) (previous, current, previousClient string) {
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", `cd ../..
		go build -o "$2/current" ./cmd/termraft
		git archive "$0" | tar -x -C "$1"
		cp -r test/upgrade/testdata/client "$1"
		cd "$1"
		go build -trimpath -o "$2/previous" ./cmd/termraft
		go build -trimpath -o "$2/client" ./client`, previousRelease, t.TempDir(), directory)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s and the working tree: %v\n%s", previousRelease, err, output)
	}
	return filepath.Join(directory, "previous"), filepath.Join(directory, "current"), filepath.Join(directory, "client")
}

type host struct {
	id                                      int
	peerAddress, httpAddress, clientAddress string
	peers                                   string
	// executable is the command that the host runs. The operator uses the same one for it.
	executable string
	process    *subprocess.Process
}

type cluster struct {
	*testing.T
	directory string
	hosts     []*host
}

func newCluster(t *testing.T, executable string) *cluster {
	c := &cluster{T: t, directory: t.TempDir()}
	var peers []string
	for range initialHostCount {
		h := c.addHost()
		peers = append(peers, fmt.Sprintf("%d=%s", h.id, h.peerAddress))
	}
	for _, h := range c.hosts {
		h.peers = strings.Join(peers, ",")
		c.startHost(h, executable)
	}
	require.WaitUntil(t, commandTimeout, "the cluster is initialized", func() bool {
		_, err := c.tryCommand(c.hosts[0], "init")
		return err == nil
	})
	for _, h := range c.hosts {
		c.runCommand(h, "status", "--wait", "ready")
	}
	return c
}

func (c *cluster) addHost() *host {
	h := &host{id: len(c.hosts) + 1}
	for _, address := range []*string{&h.peerAddress, &h.httpAddress, &h.clientAddress} {
		reserved, release, err := loopback.ReserveAddress()
		require.NoError(c, err)
		c.Cleanup(release)
		*address = reserved
	}
	c.hosts = append(c.hosts, h)
	c.Cleanup(func() {
		h.process.Kill()
		if log := c.readLog(h); c.Failed() {
			c.Logf("end of the log of host %d:\n%s", h.id, log[max(0, len(log)-3000):])
		}
	})
	return h
}

// joinHost starts a new host that knows only seed, and waits until the cluster has moved replicas to it.
func (c *cluster) joinHost(seed *host, executable string) *host {
	h := c.addHost()
	h.peers = fmt.Sprintf("%d=%s", seed.id, seed.peerAddress)
	c.startHost(h, executable)
	c.runCommand(h, "status", "--wait", "ready")
	c.runCommand(seed, "rebalance")
	return h
}

func (c *cluster) getDataDirectory(h *host) string {
	return filepath.Join(c.directory, fmt.Sprint(h.id))
}

func (c *cluster) getLogPath(h *host) string {
	return filepath.Join(c.directory, fmt.Sprint(h.id, ".log"))
}

func (c *cluster) readLog(h *host) string {
	log, err := os.ReadFile(c.getLogPath(h))
	require.NoError(c, err)
	return string(log)
}

func (c *cluster) startHost(h *host, executable string) {
	log, err := os.OpenFile(c.getLogPath(h), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c, err)
	command := exec.Command(executable, "serve", fmt.Sprint("--id=", h.id), "--peers="+h.peers, "--listen="+h.peerAddress,
		"--http-address="+h.httpAddress, "--client-address="+h.clientAddress, fmt.Sprint("--groups=", groupCount),
		"--replicas=3", fmt.Sprint("--zone=zone-", h.id), "--data-dir="+c.getDataDirectory(h))
	command.Stderr = log
	h.executable = executable
	h.process, err = subprocess.Start(command, subprocess.Options{})
	require.NoError(c, err)
	require.NoError(c, log.Close())
}

func (c *cluster) stopHost(h *host) {
	if h.process.Stop(c.Context(), syscall.SIGTERM, commandTimeout) {
		c.Fatalf("host %d did not stop within %v", h.id, commandTimeout)
	}
}

// rollHosts follows the runbook "Rolling upgrade".
func (c *cluster) rollHosts(executable string, hosts []*host) {
	for _, h := range hosts {
		c.runCommand(h, "drain")
		c.stopHost(h)
		c.startHost(h, executable)
		c.runCommand(h, "status", "--wait", "ready")
	}
}

func (c *cluster) tryCommand(h *host, arguments ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(c.Context(), commandTimeout)
	defer cancel()
	data, err := exec.CommandContext(ctx, h.executable, append(arguments, "--address="+h.httpAddress)...).CombinedOutput()
	return string(data), err
}

func (c *cluster) runCommand(h *host, arguments ...string) string {
	c.Helper()
	output, err := c.tryCommand(h, arguments...)
	if err != nil {
		c.Fatalf("%s %v on host %d: %v\n%s", filepath.Base(h.executable), arguments, h.id, err, output)
	}
	return output
}
