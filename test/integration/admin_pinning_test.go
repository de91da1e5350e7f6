package termraft_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestMemberThatIsAddedWithoutTheCatalogStaysAVoter(t *testing.T) {
	const failureText = "the cluster has undone a change that succeeded"
	knownissue.ExpectFailure(t, failureText, func(t *testing.T) {
		runManagedDeployment(t, 9, func(c *directoryCluster) {
			c.checkError(c.hosts[1].SetGroupPlacement(c.newContext(), 1, termraft.Placement{VoterCount: 3}))
			time.Sleep(recoveryBound)
			c.stopHosts(1, 2, 3)
			response := sendAdminRequest(c.hosts[7], http.MethodPost, "/api/add-member?groups=1&host=6&wait=true&timeout=10s")
			c.startHosts(1, 2, 3)
			time.Sleep(4 * recoveryBound)
			voters := c.describeCluster(1).Groups[0].Voters
			expectTrue(c.T, response.Code != http.StatusOK || len(voters) == 4, "%s: the voters are %v", failureText, voters)
		})
	})
}
