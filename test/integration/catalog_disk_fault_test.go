package termraft_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// waitForCatalogVoterSet waits until host 2 describes the catalog with exactly voters.
func (c *directoryCluster) waitForCatalogVoterSet(description string, voters ...hostID) {
	c.Helper()
	c.waitWithin(200*electionTimeout, description, func() bool {
		return slices.Equal(c.describeCluster(2).Catalog.Voters, voters)
	})
}

func TestCatalogReplacesAVoterWhoseWritesFail(t *testing.T) {
	const description = "host 6 has replaced host 5 in the catalog"
	runEmptyDeployment(t, 6, func(c *directoryCluster) {
		c.usesCallback = true
		isFailing := c.installSyncFault(5)
		c.deployGroups(placement{1: c.hostIDs})
		c.waitForLocation(2, termraft.CatalogGroupID, listHosts(1, 5)...)
		isFailing.Store(true)
		c.createGroup(2, 2, 2) // the catalog's entries make host 5 write
		c.waitForCatalogVoterSet(description, 1, 2, 3, 4, 6)
	})
}

func TestCatalogCancelsALearnerWhoseWritesFail(t *testing.T) {
	const description = "host 7 has replaced host 5 in the catalog"
	runEmptyDeployment(t, 7, func(c *directoryCluster) {
		isFailing := c.installSyncFault(6)
		c.deployGroups(placement{1: {2, 3, 4, 6, 7}})
		c.waitForLocation(2, termraft.CatalogGroupID, listHosts(1, 5)...)
		isFailing.Store(true)
		c.stopHosts(5)
		time.Sleep(recoveryBound)
		c.checkError(c.hosts[2].DeclareHostLost(c.newContext(), 5))
		c.waitForCatalogVoterSet(description, 1, 2, 3, 4, 7)
	})
}
