package remote

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/slow-watchers-hold-the-state-budget.md.
func TestSlowWatchersOfAnotherStateDoNotDelayAFastOne(t *testing.T) {
	const keyCount, keyBytes, slowGroup = 16, 64 << 10, testGroup + 1
	knownissue.ExpectFailure(t, "expected its state", func(t *testing.T) {
		config := termrafttest.Config[*watchcheck.Machine]{HostCount: 1, GroupCount: 2, ConfigureHost: limitEvents}
		runWatchTest(t, config, func(t *testing.T, c *watchCluster) {
			for index := range keyCount {
				for _, group := range []termraft.GroupID{testGroup, slowGroup} {
					c.Propose(group, fmt.Append(nil, index, strings.Repeat("x", keyBytes)))
				}
			}
			c.startMirror(c.newClient(ClientConfig{}, 1), slowGroup, allKeys, func() { sleepFor(t.Context(), 3*time.Second) })
			time.Sleep(time.Second)
			if err := waitForSynced(t, c.newClient(ClientConfig{}, 1), 10*time.Second); err != nil {
				t.Errorf("the fast watch has ended with %v, expected its state", err)
			}
		})
	})
}
