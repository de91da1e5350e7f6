package remote

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// See journal/bugs/clients-redial-failed-hosts.md. All five hosts lose their peers, and hosts 1 to 3 get them back. A client that
// tries the replicas in turn asks hosts 4 and 5 at most once each. Its backoff is random, so the test has many clients.
func TestClientsFindTheMajorityAfterAnOutage(t *testing.T) {
	const clientCount, majorityCount, maxAttemptCount, outageDuration = 200, 3, 2, 16 * time.Second
	knownissue.ExpectFailure(t, "attempts on the two hosts that are still cut off", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 5})
			clients, logs := make([]*Client, clientCount), make([]attemptLog, clientCount)
			for index := range clients {
				clients[index] = c.newClient(ClientConfig{ObserveAttempt: logs[index].addAttempt}, c.GetHostIDs()...)
				proposeCommand(t, clients[index], "")
			}
			for _, host := range c.GetHostIDs() {
				c.IsolateHost(host)
			}
			var callers sync.WaitGroup
			endAt := time.Now().Add(10 * outageDuration)
			for index, client := range clients {
				callers.Go(func() {
					time.Sleep(time.Duration(index) * outageDuration / 4 / clientCount)
					for client.Do(t.Context(), Request{Group: testGroup, Operation: OperationProposeIdempotent}).Err != nil {
						if time.Sleep(10 * time.Millisecond); time.Now().After(endAt) {
							t.Errorf("client %d has got no answer within %v", index, 10*outageDuration)
							return
						}
					}
				})
			}
			time.Sleep(outageDuration)
			c.HealNetwork()
			for _, host := range c.GetHostIDs()[majorityCount:] {
				c.IsolateHost(host)
			}
			c.Propose(testGroup, nil)
			committedAt := time.Now()
			callers.Wait()
			delay, affectedCount := time.Since(committedAt), 0
			for index := range logs {
				if logs[index].countAttempts(func(a Attempt) bool { return a.Host > majorityCount && a.SentAt.After(committedAt) }) > maxAttemptCount {
					affectedCount++
				}
			}
			if affectedCount > 0 {
				t.Errorf("%d clients have made over %d attempts on the two hosts that are still cut off, expected none; the last has waited %v",
					affectedCount, maxAttemptCount, delay)
			}
		})
	})
}
