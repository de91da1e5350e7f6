package termraft_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

func (c *directoryCluster) expectVoterLossRefusal(caller hostID, parameters string) {
	c.Helper()
	path := "/api/replace-member?groups=1&wait=true&timeout=10s&" + parameters
	body := sendAdminRequest(c.hosts[caller], http.MethodPost, path).Body.String()
	expectTrue(c.T, strings.Contains(body, "would lose a voter"), "the response is %s, expected a refusal", body)
}

func TestReplacementByAVoterIsRefusedDuringAnotherChangeWithoutTheCatalog(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		group := c.getGroup(7, 1)
		c.checkError(group.TransferLeadership(c.newContext(), 7))
		c.commitCommand(7, 1, "before the change")
		c.stopHosts(8, 9)
		err := group.AddNonVoter(c.newContext(), 6)
		expectTrue(c.T, group.Status().ChangingMembers, "AddNonVoter returned %v, expected an uncommitted change", err)
		c.expectVoterLossRefusal(7, "host=9&replacement=8")
	})
}

// Host 7 is cut off while host 6 replaces host 9, so its own membership permits the second replacement.
func TestReplacementByAVoterIsRefusedOnAnOutdatedReplicaWithoutTheCatalog(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		group := c.getGroup(8, 1)
		c.checkError(group.TransferLeadership(c.newContext(), 8))
		c.partitionHosts([]hostID{7}, []hostID{4, 5, 6, 8, 9})
		c.checkError(group.ReplaceMember(c.newContext(), 9, 6))
		time.Sleep(recoveryBound)
		time.AfterFunc(2*electionTimeout, c.network.HealAll) // after host 7 has stopped waiting for the catalog
		c.expectVoterLossRefusal(7, "host=8&replacement=6")
		c.waitForMembers(1, 6, 7, 8)
	})
}

func TestConcurrentCopiesOfAReplacementSucceedWithoutTheCatalog(t *testing.T) {
	runWithoutCatalog(t, func(c *directoryCluster) {
		var requests sync.WaitGroup
		for _, caller := range []hostID{7, 7, 8, 8, 9, 9} {
			requests.Go(func() {
				path := "/api/replace-member?groups=all&host=9&replacement=6&wait=true&timeout=10s"
				if response := sendAdminRequest(c.hosts[caller], http.MethodPost, path); response.Code != http.StatusOK {
					c.Errorf("host %d has answered %d: %s", caller, response.Code, response.Body)
				}
			})
		}
		requests.Wait()
		c.waitForMembers(1, 6, 7, 8)
	})
}
