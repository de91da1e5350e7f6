package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// runRecoveryOfDestroyedGroup runs test once host 1 has recovered group 1, whose destruction it has missed. Only host 5 has the
// catalog's record of that, and it has just started, long after host 1.
func runRecoveryOfDestroyedGroup(t *testing.T, test func(c *directoryCluster)) {
	runDeployment(t, 5, placement{1: {1, 2, 3}, 2: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopHosts(1)
		c.checkError(c.hosts[5].DestroyGroup(c.newContext(), 1))
		time.Sleep(electionTimeout)
		c.stopHosts(2, 3, 4, 5)
		c.wipeHosts(2, 3, 4)
		reports := c.inspectDisks(1, 5)
		for _, host := range []hostID{1, 5} {
			_, err := c.recoverHost(host, reports, 2, 3, 4)
			c.checkError(err)
		}
		c.startHosts(1)
		time.Sleep(recoveryBound)
		c.startHosts(5)
		test(c)
	})
}

func TestRecoveryOfADestroyedGroupStaysHaltedAfterARestartWithoutTheCatalog(t *testing.T) {
	runRecoveryOfDestroyedGroup(t, func(c *directoryCluster) {
		time.Sleep(2 * recoveryBound)
		c.expectNoAnswers(1, 1)
		c.stopHosts(5)
		for restartCount := range 300 { // the replica's start races with the catalog agent's first step
			c.restartHosts(1)
			if c.getGroup(1, 1).ReadBarrier(c.Context()) == nil {
				c.Fatalf("host 1 serves a read of group 1 after %d earlier restarts", restartCount)
			}
		}
		c.expectNoAnswers(1, 1)
	})
}

func TestRecoveryOfADestroyedGroupAcknowledgesNoWriteBeforeTheCatalogAnswers(t *testing.T) {
	knownissue.ExpectFailure(t, "the destroyed group 1 has committed a command", func(t *testing.T) {
		runRecoveryOfDestroyedGroup(t, func(c *directoryCluster) {
			for deadline := time.Now().Add(recoveryBound); time.Now().Before(deadline); time.Sleep(electionTimeout / 10) {
				if result, _ := c.getGroup(1, 1).Propose(c.newContext(), []byte("lost")); result.Outcome == termraft.Committed {
					c.Fatal("the destroyed group 1 has committed a command")
				}
			}
		})
	})
}
