package remote

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestAttemptThatWaitsForAHandshakeIgnoresTheReuseOfItsData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dialDuration = 100 * time.Millisecond
		c := startTestCluster(t, termrafttest.Config[*commandList]{})
		log := &attemptLog{}
		client := newTestClient(t, ClientConfig{
			ObserveAttempt: log.addAttempt,
			Addresses:      map[termraft.HostID]string{1: getServerAddress(1)},
			Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
				time.Sleep(dialDuration)
				return c.network.Dial(ctx, clientAddress, address)
			},
		})
		data := []byte("proposed")
		response := client.Do(t.Context(), Request{
			Group: testGroup, Operation: OperationProposeIdempotent, Data: data, Deadline: time.Now().Add(dialDuration / 2),
		})
		copy(data, "modified")
		time.Sleep(time.Second)
		if commands := c.getCommands(); response.Outcome != termraft.Unknown || slices.Contains(commands, "modified") {
			t.Errorf("the outcome is %v, and the commands are %q, expected Unknown and at most the proposed one", response.Outcome, commands)
		}
		if count := log.countAttempts(func(attempt Attempt) bool { return string(attempt.Request.Data) == "proposed" }); count != 1 {
			t.Errorf("ObserveAttempt has seen the proposed data %d times, expected once", count)
		}
	})
}
