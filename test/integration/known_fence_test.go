package termraft_test

import (
	"context"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
)

// The call cannot be told from one outside the job. See journal/remaining-losses.md.
func TestDeposedJobCannotProposeToAnotherGroup(t *testing.T) {
	knownissue.ExpectFailure(t, "has committed after its term", func(t *testing.T) {
		runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
			c.setLeader(1)
			term := c.getTerm(1)
			c.setLeader(2)
			<-term.Context().Done()
			_, err := c.GetGroup(1, 2).Propose(context.WithoutCancel(term.Context()), newPayload(0))
			expectTrue(t, err != nil, "the job's proposal has committed after its term")
		})
	})
}
