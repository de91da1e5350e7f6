package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/transport"
)

func TestDeclareHostLostRefusesAHostThatOnlyTheCallerCannotReach(t *testing.T) {
	runDeployment(t, 7, placement{1: {6}, 2: {7}}, func(c *directoryCluster) {
		c.partitionHosts([]hostID{6}, []hostID{7})
		expectMessage(c.T, c.hosts[6].DeclareHostLost(c.newContext(), 7), "host 7 is running")
		c.commitCommand(7, 2, "second")
		c.stopHosts(7)
		c.checkError(c.hosts[6].DeclareHostLost(c.newContext(), 7))
	})
}

func TestExcludedHostServesNothingEvenAfterARestartInIsolation(t *testing.T) {
	variants := map[string]func(*directoryCluster) error{
		"declared lost":  func(c *directoryCluster) error { return c.hosts[1].DeclareHostLost(c.newContext(), 4) },
		"decommissioned": func(c *directoryCluster) error { return c.hosts[1].DecommissionHost(c.newContext(), 4) },
	}
	runVariants(t, variants, func(t *testing.T, excludeHost func(*directoryCluster) error) {
		runDeployment(t, 4, placement{1: {1, 2, 3}, 2: {4}}, func(c *directoryCluster) {
			expectHalted := func() {
				c.Helper()
				result, err := c.getGroup(4, 2).Propose(c.newContext(), []byte("late"))
				expectTrue(c.T, result.Outcome != termraft.Committed, "the excluded host has committed an entry")
				expectError(c.T, err, termraft.ErrHalted)
			}
			c.stopHosts(4)
			c.checkError(c.hosts[1].ForceDestroyGroup(c.newContext(), 2))
			c.checkError(excludeHost(c))
			c.startHosts(4)
			time.Sleep(3 * electionTimeout)
			expectHalted()
			c.partitionHosts(listHosts(1, 3), []hostID{4})
			c.restartHosts(4)
			expectHalted()
			expectTrue(c.T, c.logs.hasLine("the cluster has excluded this host"), "the halt is not logged")
			expectTrue(c.T, !c.logs.hasLine("failed assertion"), "the exclusion is logged as a failed assertion")
		})
	})
}

func TestFinalizeUpgradeWaitsForAHostThatMayHaveBeenRolledBack(t *testing.T) {
	runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
		nextRelease, _ := newNextRelease()
		c.rollHosts(nextRelease, 1, 2, 3)
		c.stopAllHosts()
		c.configure = nil
		c.startHosts(3)
		c.stopHosts(3)
		c.configure = nextRelease
		c.startHosts(1, 2)
		c.waitForVoters(1, 2)
		expectMessage(c.T, c.hosts[1].FinalizeUpgrade(c.newContext()), "hosts [3] do not answer")
		c.configure = nil
		c.startHosts(3)
		c.finalizeUpgrade(transport.ProtocolVersion)
		c.rollHosts(nextRelease, 3)
		c.finalizeUpgrade(transport.ProtocolVersion + 1)
	})
}

// The catalog loses its majority during the probe or at its end, and regains it with the host in question.
func TestDeclareHostLostRefusesAHostThatReturnsWhileItWaits(t *testing.T) {
	// Close takes up to 2 ms, and must end between the last two polls of the probe. After the last one the leader appends
	// the declaration, which may then commit at any time.
	variants := map[string]time.Duration{"early": electionTimeout / 2, "late": 2*electionTimeout - 10*time.Millisecond}
	runVariants(t, variants, func(t *testing.T, delay time.Duration) {
		runDeployment(t, 3, placement{1: {1, 2, 3}}, func(c *directoryCluster) {
			c.stopHosts(3)
			time.Sleep(recoveryBound)
			result, caller, ctx := make(chan error, 1), c.hosts[1], newTimeout(c.T, time.Minute)
			go func() { result <- caller.DeclareHostLost(ctx, 3) }()
			time.Sleep(delay)
			c.stopHosts(2)
			time.Sleep(recoveryBound)
			c.startHosts(3)
			expectMessage(c.T, <-result, "host 3 is running")
			c.waitForVoters(1, 3)
		})
	})
}
