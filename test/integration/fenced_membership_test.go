package termraft_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// Host 1 transfers its leadership and receives nothing from then on, so its Term is still active when host 2 leads.
// Only the event loop's fence keeps the change from reaching host 2. For half an election timeout the transfer holds
// the change; after that host 1 may append it to its own log.
func TestF05MembershipCallBeforeADepositionIsDetectedHasNoEffect(t *testing.T) {
	addMember := func(ctx context.Context, term *termraft.Term) error { return term.AddMember(ctx, 4) }
	removeMember := func(ctx context.Context, term *termraft.Term) error { return term.RemoveMember(ctx, 3) }
	replaceMember := func(ctx context.Context, term *termraft.Term) error { return term.ReplaceMember(ctx, 3, 4) }
	const longDelay = electionTimeout * 65 / 100
	type testCase struct {
		change          func(context.Context, *termraft.Term) error
		delay           time.Duration
		expectedOutcome error
	}
	cases := map[string]testCase{
		"add during the transfer":     {addMember, 0, termraft.ErrNotLeader},
		"remove during the transfer":  {removeMember, 0, termraft.ErrNotLeader},
		"replace during the transfer": {replaceMember, 0, termraft.ErrNotLeader},
		"add after the transfer":      {addMember, longDelay, termraft.ErrOutcomeUnknown},
		"remove after the transfer":   {removeMember, longDelay, termraft.ErrNotLeader}, // waits for a healthy majority
		"replace after the transfer":  {replaceMember, longDelay, termraft.ErrOutcomeUnknown},
	}
	runCases(t, options{disablesRelays: true, hostCount: 4, voterCount: 3}, cases, func(t *testing.T, c *fixture, v testCase) {
		replica := c.setLeader(1)
		c.commit(1, 0) // a transfer needs a recent reply of its target
		term := c.getTerm(1)
		synctest.Wait()
		c.CutOneWay(2, 1)
		c.CutOneWay(3, 1)
		transferErr, changeErr := make(chan error, 1), make(chan error, 1)
		go func() { transferErr <- replica.TransferLeadership(t.Context(), 2) }()
		c.WaitUntil("host 2 has a current term", func() bool {
			_, isServing := c.getReplica(2).CurrentTerm()
			return isServing
		})
		time.Sleep(v.delay)
		// The context of the call is not the term's, whose end would cancel the call.
		go func() { changeErr <- v.change(t.Context(), term) }()
		synctest.Wait()
		if err := term.Context().Err(); err != nil || len(changeErr) > 0 {
			t.Fatalf("the term's context has error %v and %d calls have returned, expected nil and 0", err, len(changeErr))
		}
		c.HealNetwork()
		err := <-changeErr
		expectError(t, err, v.expectedOutcome, termraft.ErrTermEnded)
		expectTrue(t, !termraft.IsRetryable(err), "%v is retryable", err)
		requireNoError(t, <-transferErr)
		c.commit(1, 0)
		time.Sleep(callBound) // a forwarded change would have committed by now
		c.waitForVoters(1, 2, 3)
		c.expectSameState(1, 2, 3)
	})
}
