package termraft_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

func TestReadAtAnAppliedIndexEndsInTimeDuringARestore(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.commit(1, 8)
		c.WaitForReplicas(1)
		isRestoring := make(chan struct{}, 1)
		c.GetStateMachine(3, 1).setHook(stepRestore, func() error {
			isRestoring <- struct{}{}
			time.Sleep(slowRestoreTime)
			return nil
		})
		c.IsolateHost(3)
		time.Sleep(10 * electionTimeout) // or an open connection would deliver the entries after the cut
		c.commit(3, 8)
		_, err := c.getReplica(1).Snapshot(t.Context())
		requireNoError(t, err)
		time.Sleep(time.Minute) // until the leader no longer keeps the log for host 3
		c.HealNetwork()
		<-isRestoring
		startedAt := time.Now()
		_, err = c.getReplica(3).ReadBarrierAtAsync(1).Wait()
		c.expectWithin("the read", startedAt, callBound)
		expectError(t, err, termraft.ErrTimeout)
		time.Sleep(slowRestoreTime)
	})
}

func TestSessionErrorKeepsThePermanentCauseOfAnEarlierAttempt(t *testing.T) {
	runVariants(t, map[string]bool{"registration": false, "command": true}, func(t *testing.T, isRegistered bool) {
		runCluster(t, options{}, func(t *testing.T, c *fixture) {
			leader := c.setLeader(1)
			session, err := leader.NewSession(1)
			requireNoError(t, err)
			stopDelay := electionTimeout / 2 // within the first attempt
			if isRegistered {
				stopDelay = 3 * electionTimeout // after one that has timed out
				_, err = session.Propose(t.Context(), newPayload(8))
				requireNoError(t, err)
			}
			c.IsolateHost(1)
			time.AfterFunc(stopDelay, func() { _ = leader.Stop(context.Background()) })
			_, err = session.Propose(t.Context(), newPayload(8))
			expectTrue(t, errors.Is(err, termraft.ErrClosed) && !termraft.IsRetryable(err), "the error is %v, expected ErrClosed", err)
			c.HealNetwork()
		})
	})
}
