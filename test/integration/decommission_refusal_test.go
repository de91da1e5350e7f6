package termraft_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

const undecidedDecommissionText = "the decommission has neither finished nor been refused"

func (c *directoryCluster) expectDecidedDecommission(caller, host hostID) {
	c.Helper()
	err := c.hosts[caller].DecommissionHost(newTimeout(c.T, 100*electionTimeout), host)
	expectTrue(c.T, err == nil || errors.Is(err, termraft.ErrInvalidChange), "%s: %v", undecidedDecommissionText, err)
}

func TestDecommissionIsRefusedIfAPinnedGroupHasNoMajority(t *testing.T) {
	knownissue.ExpectFailure(t, undecidedDecommissionText, func(t *testing.T) {
		runEmptyDeployment(t, 7, func(c *directoryCluster) {
			c.usesCallback = true
			c.deployGroups(placement{1: {3, 6, 7}, 2: {1, 2, 3}})
			c.stopHosts(6, 7)
			time.Sleep(20 * electionTimeout)
			c.expectDecidedDecommission(1, 3)
			c.waitForLocation(1, 2, 1, 2, 3)
		})
	})
}

func TestDecommissionOfTheLastCatalogVoterFinishesOrIsRefused(t *testing.T) {
	knownissue.ExpectFailure(t, undecidedDecommissionText, func(t *testing.T) {
		runEmptyDeployment(t, 1, func(c *directoryCluster) {
			c.usesCallback, c.configure = true, c.configureZone
			c.deployGroups(nil)
			c.startHosts(2, 3)
			c.waitForVoters(2, 3)
			c.expectDecidedDecommission(2, 1)
		})
	})
}
