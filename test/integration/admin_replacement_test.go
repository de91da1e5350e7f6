package termraft_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

func TestReplacementByAVoterIsRefusedDuringAnotherChangeWithoutTheCatalog(t *testing.T) {
	knownissue.ExpectFailure(t, "expected a refusal", func(t *testing.T) {
		runWithoutCatalog(t, func(c *directoryCluster) {
			group := c.getGroup(7, 1)
			c.checkError(group.TransferLeadership(c.newContext(), 7))
			c.commitCommand(7, 1, "before the change")
			c.stopHosts(8, 9)
			err := group.AddNonVoter(c.newContext(), 6)
			expectTrue(c.T, group.Status().ChangingMembers, "AddNonVoter returned %v, expected an uncommitted change", err)

			path := "/api/replace-member?groups=1&host=9&replacement=8&wait=true&timeout=10s"
			body := sendAdminRequest(c.hosts[7], http.MethodPost, path).Body.String()
			expectTrue(c.T, strings.Contains(body, "would lose a voter"), "the response is %s, expected a refusal", body)
		})
	})
}
