package remote

import (
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// The repetition has the bytes of a new command. See journal/remaining-losses.md.
func TestRepeatedHTTPProposalWithoutAKeyIsAppliedOnce(t *testing.T) {
	knownissue.ExpectFailure(t, "has applied 2 commands", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
			h := c.startHTTPServers()
			for range 2 {
				h.expectResponse(1, "POST 1/propose", "a", 200, "")
			}
			if count := h.expectResponse(1, "POST 1/read", "", 200, ""); count != "1" {
				t.Errorf("the group has applied %s commands, expected 1", count)
			}
		})
	})
}
