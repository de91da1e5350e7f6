package remote

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/long-query-counts-as-silence.md.
func TestQueryThatIsShorterThanRetryTimeoutSucceeds(t *testing.T) {
	const queryDuration, retryTimeout = 20 * time.Second, 30 * time.Second
	knownissue.ExpectFailure(t, "has failed with RetryTimeout", func(t *testing.T) {
		runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
			c.startSleepingQueries(queryDuration)
			if _, err := c.newClient(ClientConfig{RetryTimeout: retryTimeout}, 1).Read(t.Context(), testGroup, nil); err != nil {
				t.Errorf("a query of %v has failed with RetryTimeout %v, expected success: %v", queryDuration, retryTimeout, err)
			}
			time.Sleep(queryDuration) // the queries of the other attempts end
		})
	})
}
