package termraft_test

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// runAfterRecoveryAhead runs test once host 1 has served both groups with terms that are offset ahead of the clock, and all
// hosts have stopped. Host 2 has group 1 from before that recovery, and host 4 has group 2 from after it.
func runAfterRecoveryAhead(t *testing.T, offset time.Duration, test func(c *directoryCluster, options termraft.RecoveryOptions, usedTerm uint64)) {
	runDeployment(t, 4, placement{1: {1, 2, 3}, 2: {1, 2, 3, 4}}, func(c *directoryCluster) {
		c.stopHosts(4)
		time.Sleep(recoveryBound)
		c.commitCommand(1, 2, "second")
		c.stopAllHosts()
		reports := c.inspectDisks(1, 4)
		for _, host := range []hostID{1, 4} {
			_, err := termraft.RecoverDataDir(termraft.RecoveryOptions{
				DataDir: c.getDataDir(host), FS: c.disks[host], LostHosts: []hostID{2, 3}, Reports: reports,
				UsedTerm: uint64(time.Now().Add(offset).UnixMicro()),
			})
			c.checkError(err)
		}
		c.startHosts(1, 4)
		time.Sleep(2 * recoveryBound)
		c.commitCommand(1, 1, "recovered")
		c.commitCommand(4, 2, "recovered")
		usedTerm := c.getGroup(1, 1).Status().Term
		c.stopHosts(1, 4)
		test(c, termraft.RecoveryOptions{
			DataDir: c.getDataDir(2), FS: c.disks[2], LostHosts: []hostID{1, 3}, Reports: c.inspectDisks(2, 4), TrustClock: true,
		}, usedTerm)
	})
}

func (c *directoryCluster) expectRecoveredTermAbove(options termraft.RecoveryOptions, usedTerm uint64) {
	c.Helper()
	_, err := termraft.RecoverDataDir(options)
	c.checkError(err)
	c.startHosts(2)
	time.Sleep(electionTimeout)
	if term := c.getGroup(2, 1).Status().Term; term <= usedTerm {
		c.Fatalf("the term is %d, expected one above %d", term, usedTerm)
	}
}

func TestRecoveryRefusesAClockThatIsBehindTheTermsOfAnotherGroup(t *testing.T) {
	runAfterRecoveryAhead(t, time.Hour, func(c *directoryCluster, options termraft.RecoveryOptions, usedTerm uint64) {
		_, err := termraft.RecoverDataDir(options)
		expectMessage(c.T, err, "--used-term")
		options.UsedTerm = usedTerm
		c.expectRecoveredTermAbove(options, usedTerm)
	})
}

func TestRecoveryExceedsTheTermsOfAnotherGroupWithinTheClockSkew(t *testing.T) {
	runAfterRecoveryAhead(t, 50*time.Second, (*directoryCluster).expectRecoveredTermAbove)
}

func TestSurvivorThatPromotesNothingRefusesAClockThatIsBehind(t *testing.T) {
	runDeployment(t, 5, placement{1: listHosts(1, 5)}, func(c *directoryCluster) {
		c.stopHosts(2)
		c.restartHosts(1, 3, 4, 5) // host 1 gets the newer log of the catalog too
		time.Sleep(recoveryBound)
		c.stopAllHosts()
		reports := c.inspectDisks(1, 2)
		options := termraft.RecoveryOptions{DataDir: c.getDataDir(2), FS: c.disks[2], LostHosts: listHosts(3, 5), Reports: reports, TrustClock: true}
		plan, err := termraft.PlanRecovery(options)
		c.checkError(err)
		expectEqual(c.T, "the number of promotions", plan.CountActions(termraft.RecoveryPromote), 0)

		reports[0].Replicas[0].Term = uint64(time.Now().Add(time.Hour).UnixMicro())
		_, err = termraft.RecoverDataDir(options)
		expectMessage(c.T, err, "--used-term")
	})
}
