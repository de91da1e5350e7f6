//go:build upgrade

package upgrade_test

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// expectRefusedVersion checks that previous, which speaks protocol version 6, does not start on h, and restarts h.
func (c *cluster) expectRefusedVersion(h *host, previous string) {
	current := h.executable
	c.runCommand(h, "drain")
	c.stopHost(h)
	c.startHost(h, previous)
	require.WaitUntil(c, commandTimeout, "the previous release refuses to start", func() bool {
		return strings.Contains(c.readLog(h), "protocol version 7, but this build speaks at most 6")
	})
	<-h.process.Exited
	c.startHost(h, current)
	c.runCommand(h, "status", "--wait", "ready")
}

func TestUpgradeFromProtocol6(t *testing.T) {
	previous, current, previousClient := buildCommands(t, protocol6Release)
	oldest, _, _ := buildCommands(t, protocol5Release)

	for name, initial := range map[string]struct {
		executable string
		minVersion int
	}{"finalized": {previous, 6}, "not finalized": {oldest, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, initial.executable)
			if initial.executable != previous {
				c.rollHosts(previous, c.hosts)
			}
			verifyTasks := c.startClients(previousClient)
			c.rollHosts(current, c.hosts)
			c.expectMinProtocolVersion(c.hosts[0], initial.minVersion)
			if output, err := c.verifyBackup(c.hosts[0], previous); err != nil {
				t.Errorf("the previous release refuses a backup from before the finalization: %v\n%s", err, output)
			}
			c.rollHosts(previous, c.hosts[2:6]) // a rollback, after which each release has voters of the catalog
			c.useCatalog("101", c.hosts[0], c.hosts[5])
			c.useCatalog("102", c.hosts[2], c.hosts[6])
			c.rollHosts(current, c.hosts[2:6])
			c.finalizeUpgrade(c.hosts[0], 7)
			c.useCatalog("103", c.hosts[6], c.hosts[0])
			c.expectRefusedVersion(c.hosts[0], previous)
			verifyTasks()
			c.expectCompatibleLogs()
		})
	}
}
