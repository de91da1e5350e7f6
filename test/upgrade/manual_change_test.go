//go:build upgrade

package upgrade_test

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// runWithoutHosts stops hosts, calls action, and starts them again.
func (c *cluster) runWithoutHosts(hosts []*host, action func()) {
	for _, h := range hosts {
		c.stopHost(h)
	}
	action()
	for _, h := range hosts {
		c.startHost(h, h.executable)
	}
}

// removeHost7 removes host 7 from group 101 through host 6, and reports false if the unfinalized upgrade prevents that.
func (c *cluster) removeHost7() (isRemoved bool) {
	require.WaitUntil(c, commandTimeout, "the removal ends", func() bool {
		output, err := c.tryCommand(c.hosts[5], "members", "remove", "7", "--group=101")
		isRemoved = err == nil
		return isRemoved || strings.Contains(output, "not finalized")
	})
	return isRemoved
}

func (c *cluster) expectLastingRemoval() {
	require.WaitUntil(c, commandTimeout, "the moves end", func() bool {
		_, err := c.tryCommand(c.hosts[5], "rebalance")
		return err == nil
	})
	c.useCatalog("102", c.hosts[5], c.hosts[5]) // so that host 6 has reported the removal
	if output := c.runCommand(c.hosts[5], "groups", "locate", "101"); strings.Contains(output, "managed") {
		c.Errorf("the group is still managed:\n%s", output)
	}
}

func TestPinThatThePreviousReleaseHasDeferredSurvivesTheUpgrade(t *testing.T) {
	previous, current, _ := buildCommands(t, protocol5Release)
	c := newCluster(t, previous)
	c.runCommand(c.hosts[0], "groups", "create", "101", "--voters=6,7")
	c.runCommand(c.hosts[5], "groups", "manage", "--group=101")
	c.runWithoutHosts(c.hosts[:3], func() {
		c.removeHost7()
		c.runWithoutHosts(c.hosts[5:], func() { c.hosts[5].executable, c.hosts[6].executable = current, current })
	})
	c.expectLastingRemoval()
}

// See journal/manual-changes.md.
func TestPlacementOfThePreviousReleaseThatEveryVoterMissedUndoesNoChange(t *testing.T) {
	previous, current, _ := buildCommands(t, protocol5Release)
	c := newCluster(t, previous)
	c.rollHosts(current, c.hosts[5:])
	c.runCommand(c.hosts[0], "groups", "create", "101", "--voters=6,7")
	c.runWithoutHosts(c.hosts[5:], func() {
		c.runCommand(c.hosts[0], "groups", "manage", "--group=101")
		for _, h := range c.hosts[:3] {
			c.stopHost(h)
		}
	})
	if c.removeHost7() {
		for _, h := range c.hosts[:3] {
			c.startHost(h, previous)
		}
		c.expectLastingRemoval()
	}
}
