package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const undecidedDecommissionText = "the decommission has neither finished nor been refused"

func (c *directoryCluster) expectDecidedDecommission(caller, host hostID) {
	c.Helper()
	err := c.hosts[caller].DecommissionHost(newTimeout(c.T, 100*electionTimeout), host)
	expectTrue(c.T, err == nil || errors.Is(err, termraft.ErrInvalidChange), "%s: %v", undecidedDecommissionText, err)
}

func TestDecommissionIsRefusedIfAPinnedGroupHasNoMajority(t *testing.T) {
	runEmptyDeployment(t, 7, func(c *directoryCluster) {
		c.usesCallback = true
		c.deployGroups(placement{1: {3, 6, 7}, 2: {1, 2, 3}})
		c.stopHosts(6, 7)
		time.Sleep(20 * electionTimeout)
		c.expectDecidedDecommission(1, 3)
		c.waitForLocation(1, 2, 1, 2, 3)
	})
}

func TestDecommissionOfTheLastCatalogVoterFinishesOrIsRefused(t *testing.T) {
	runEmptyDeployment(t, 1, func(c *directoryCluster) {
		c.usesCallback, c.configure = true, c.configureZone
		c.deployGroups(nil)
		c.startHosts(2, 3)
		c.waitForVoters(2, 3)
		c.expectDecidedDecommission(2, 1)
	})
}

func TestDecommissionOfTheLastCatalogVoterIsRefusedIfTheOtherHostIsVacated(t *testing.T) {
	runDeployment(t, 1, nil, func(c *directoryCluster) {
		c.startHosts(2)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[1].VacateHost(c.newContext(), 2))
		c.expectErrorText(c.hosts[2].DecommissionHost(c.newContext(), 1), "host 1 is the last voter of the catalog")
	})
}

// Only two of five hosts can leave a group of three voters.
func TestOneOfThreeConcurrentDecommissionsIsRefused(t *testing.T) {
	runVariants(t, map[string][]hostID{"one caller": {1, 1, 1}, "two callers": {1, 2, 1}}, func(t *testing.T, callers []hostID) {
		runManagedDeployment(t, 5, func(c *directoryCluster) {
			time.Sleep(recoveryBound)
			ctx, results := newTimeout(c.T, 100*electionTimeout), make(chan error, len(callers))
			for i, caller := range callers {
				go func() { results <- c.hosts[caller].DecommissionHost(ctx, hostID(3+i)) }()
			}
			refusalCount := 0
			for range callers {
				if err := <-results; errors.Is(err, termraft.ErrInvalidChange) {
					refusalCount++
				} else {
					expectTrue(c.T, err == nil, "%s: %v", undecidedDecommissionText, err)
				}
			}
			expectEqual(c.T, "refusal count", refusalCount, 1)
			c.commitCommand(1, 1, "second")
		})
	})
}
