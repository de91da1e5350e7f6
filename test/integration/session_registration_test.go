package termraft_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// All clients together need three quarters of the group's slots.
func TestRepeatedRegistrationsEvictNoOtherClient(t *testing.T) {
	const sessionCount, window, applyDuration, overloadDuration = 100, 500, 2500 * time.Millisecond, time.Minute
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		idleClient, err := leader.RegisterClient(t.Context(), 1)
		requireNoError(t, err)
		overloadEndAt := time.Now().Add(overloadDuration)
		for _, host := range c.GetHostIDs() {
			c.GetStateMachine(host, 1).setHook(stepApply, func() error {
				time.Sleep(min(applyDuration, time.Until(overloadEndAt)))
				return nil
			})
		}
		var callers sync.WaitGroup
		for index := range sessionCount {
			session, err := leader.NewSession(window)
			requireNoError(t, err)
			callers.Go(func() {
				time.Sleep(7*time.Second + time.Duration(index)*100*time.Millisecond)
				_, err := session.Propose(newTimeout(t, 2*overloadDuration), newPayload(0))
				expectTrue(t, err == nil, "the call of a session has ended with %v, expected nil", err)
			})
		}
		for ; time.Now().Before(overloadEndAt); time.Sleep(time.Second) {
			leader.ProposeAsync(newPayload(0))
		}
		callers.Wait()
		_, err = leader.ProposeOnce(t.Context(), idleClient, 1, newPayload(0))
		expectTrue(t, !errors.Is(err, termraft.ErrClientEvicted), "the idle client was evicted by %d sessions with a window of %d", sessionCount, window)
		requireNoError(t, err)
	})
}

// Each call gives up before its commit. Together the registrations need more than the group's slots.
func TestRegistrationsWithAnUnknownOutcomeEvictNoOtherClient(t *testing.T) {
	runCluster(t, options{configure: addDelay(10 * time.Millisecond)}, func(t *testing.T, c *fixture) {
		leader := c.setLeader(1)
		idleClient, err := leader.RegisterClient(t.Context(), 1)
		requireNoError(t, err)
		for range 20 {
			_, err := leader.RegisterClient(newTimeout(t, 5*time.Millisecond), termraft.MaxClientWindow)
			expectTrue(t, errors.Is(err, termraft.ErrOutcomeUnknown), "the registration has ended with %v, expected ErrOutcomeUnknown", err)
			time.Sleep(electionTimeout / 10)
		}
		_, err = leader.ProposeOnce(t.Context(), idleClient, 1, newPayload(0))
		requireNoError(t, err)
	})
}
