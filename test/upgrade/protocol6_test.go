//go:build upgrade

package upgrade_test

import (
	"strings"
	"testing"
)

const unknownFieldMessage = "a newer build of termraft is required"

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
			c.expectRefusedDirectory(c.hosts[0], previous, unknownFieldMessage)
			if output, err := c.verifyBackup(c.hosts[0], previous); err == nil || !strings.Contains(output, unknownFieldMessage) {
				t.Errorf("the previous release gave %v for a backup from after the finalization:\n%s", err, output)
			}
			verifyTasks()
			c.expectCompatibleLogs()
		})
	}
}
