package remote

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestWatchWaitsForAStoppedReplicaIfTheOthersAreNotWatchable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlierRelease := failRequest(termraft.NotLeader, ErrInvalidRequest)
		client, _, _ := newMockClient(t, ClientConfig{}, nil, earlierRelease, earlierRelease)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := getWatchError(ctx, client, testGroup, allKeys); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the watch has ended with %v, expected it to wait for host 1", err)
		}
	})
}

func TestLeaderChangesDoNotRestartTheStateOfAWatch(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		var keys strings.Builder
		for index := range 2000 {
			fmt.Fprintf(&keys, "%0500d ", index)
		}
		c.incrementKeys(keys.String())
		client := c.newClient(ClientConfig{}, 1)
		mirror := c.startMirror(client, testGroup, allKeys, func() { time.Sleep(3 * time.Millisecond) })
		for _, leader := range []termraft.HostID{2, 3, 1} {
			c.SetLeader(testGroup, leader)
			for range 100 {
				proposeCommand(t, client, "")
				time.Sleep(20 * time.Millisecond)
			}
		}
		c.waitForMirror(mirror, 1)
	})
}

func TestWatchReportsWhyItReachesNoHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cause = "certificate signed by unknown authority"
		var isObserved atomic.Bool
		client := newTestClient(t, ClientConfig{
			Seeds: []string{"seed:1"},
			Dial:  func(context.Context, termraft.HostID, string) (net.Conn, error) { return nil, errors.New(cause) },
			ObserveAttempt: func(attempt Attempt) {
				isObserved.CompareAndSwap(false, strings.Contains(attempt.Err.Error(), cause))
			},
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := getWatchError(ctx, client, testGroup, allKeys)
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), cause) || !isObserved.Load() {
			t.Errorf("the watch has ended with %v, and isObserved is %t, expected the deadline, and %q in both", err, isObserved.Load(), cause)
		}
	})
}
