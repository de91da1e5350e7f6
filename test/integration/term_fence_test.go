package termraft_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// groupCall is a call that changes a group. client is registered with that group.
type groupCall func(ctx context.Context, group *termraft.Group, client termraft.ClientID) error

func getError[T any](_ T, err error) error { return err }

var callsWithContext = map[string]groupCall{
	"Propose": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error {
		return getError(g.Propose(ctx, newPayload(0)))
	},
	"ProposeOnce": func(ctx context.Context, g *termraft.Group, client termraft.ClientID) error {
		return getError(g.ProposeOnce(ctx, client, 1, newPayload(0)))
	},
	"RegisterClient": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error {
		return getError(g.RegisterClient(ctx, 1))
	},
	"UnregisterClient": func(ctx context.Context, g *termraft.Group, client termraft.ClientID) error {
		return g.UnregisterClient(ctx, client)
	},
	"AddMember":    func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error { return g.AddMember(ctx, 4) },
	"AddNonVoter":  func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error { return g.AddNonVoter(ctx, 4) },
	"RemoveMember": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error { return g.RemoveMember(ctx, 3) },
	"ReplaceMember": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error {
		return g.ReplaceMember(ctx, 3, 4)
	},
	"TransferLeadership": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error {
		return g.TransferLeadership(ctx, 3)
	},
}

var callsWithoutContext = map[string]groupCall{
	"ProposeAsync": func(_ context.Context, g *termraft.Group, _ termraft.ClientID) error {
		return getError(g.ProposeAsync(newPayload(0)).Wait())
	},
	"ProposeOnceAsync": func(_ context.Context, g *termraft.Group, client termraft.ClientID) error {
		return getError(g.ProposeOnceAsync(client, 1, newPayload(0)).Wait())
	},
	"CompletionQueue.Propose": func(ctx context.Context, g *termraft.Group, _ termraft.ClientID) error {
		queue := termraft.NewCompletionQueue[int]()
		queue.Propose(g, newPayload(0), 0)
		completions, err := queue.Receive(ctx, nil)
		if err != nil {
			return err
		}
		return completions[0].Err
	},
}

func TestCallThroughTheGroupOfATermHasNoEffectInALaterTerm(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string]map[string]groupCall{"blocking": callsWithContext, "asynchronous": callsWithoutContext} {
		t.Run(name, func(t *testing.T) {
			runCallsOfADeposedLeader(t, calls, func(term *termraft.Term, _ *termraft.Group) (context.Context, *termraft.Group) {
				return context.Background(), term.Group()
			})
		})
	}
}

// Without its cancellation, only the fence can end the call.
func TestCallWithTheContextOfATermHasNoEffectInALaterTerm(t *testing.T) {
	runCallsOfADeposedLeader(t, callsWithContext, func(term *termraft.Term, replica *termraft.Group) (context.Context, *termraft.Group) {
		return context.WithoutCancel(term.Context()), replica
	})
}

// runCallsOfADeposedLeader makes each call for a job on host 1, which has not yet heard that host 2 leads.
func runCallsOfADeposedLeader(
	t *testing.T, calls map[string]groupCall, selectArguments func(*termraft.Term, *termraft.Group) (context.Context, *termraft.Group),
) {
	runCases(t, options{disablesRelays: true, hostCount: 4, voterCount: 3}, calls, func(t *testing.T, c *fixture, call groupCall) {
		replica := c.setLeader(1)
		client, err := replica.RegisterClient(t.Context(), 1)
		requireNoError(t, err)
		synctest.Wait()
		jobTerm, _ := c.leaders.Load([2]uint64{1, replica.Status().Term})
		ctx, group := selectArguments(jobTerm.(*termraft.Term), replica)
		c.CutOneWay(2, 1)
		c.CutOneWay(3, 1)
		stepDownErr, callErr := make(chan error, 1), make(chan error, 1)
		go func() { stepDownErr <- replica.TransferLeadership(newTimeout(t, electionTimeout/10), 2) }()
		expectError(t, <-stepDownErr, context.DeadlineExceeded)
		expected := c.getTerm(2).Status()

		go func() { callErr <- call(ctx, group, client) }()
		synctest.Wait()
		requireNoError(t, jobTerm.(*termraft.Term).Context().Err())
		c.HealNetwork()
		expectError(t, <-callErr, termraft.ErrTermEnded)
		expectError(t, call(ctx, group, client), termraft.ErrNotLeader, termraft.ErrTermEnded)

		time.Sleep(callBound)
		expectEqual(t, "term", c.getStatus(2).Term, expected.Term)
		expectEqual(t, "commit index", c.getStatus(2).CommitIndex, expected.CommitIndex)
	})
}

func TestEndedTermHasNoEffectInALaterTermOfTheSameHost(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		ended := c.getTerm(1)
		c.setLeader(2)
		replica := c.setLeader(1)
		ctx := context.WithoutCancel(ended.Context())

		_, isServing := ended.Group().CurrentTerm()
		expectTrue(t, !isServing, "the group of an ended term returned a later term")
		expectError(t, ended.Group().StepDown(t.Context()), termraft.ErrNotLeader, termraft.ErrTermEnded)
		expectError(t, replica.StepDown(ctx), termraft.ErrNotLeader, termraft.ErrTermEnded)
		expectError(t, getError(c.getTerm(1).Propose(ctx, nil)), termraft.ErrNotLeader, termraft.ErrTermEnded)
		expectError(t, getError(c.getTerm(1).ProposeBatch(ctx, [][]byte{nil, nil})), termraft.ErrNotLeader, termraft.ErrTermEnded)
		requireNoError(t, ended.Group().ReadBarrier(ctx))
	})
}

func TestFencedCallsSucceedInTheirTerm(t *testing.T) {
	runCases(t, options{hostCount: 4, voterCount: 3}, callsWithContext, func(t *testing.T, c *fixture, call groupCall) {
		client, err := c.setLeader(1).RegisterClient(t.Context(), 1)
		requireNoError(t, err)
		term := c.getTerm(1)
		requireNoError(t, call(context.WithoutCancel(term.Context()), term.Group(), client))
	})
}

func TestContextOfATermDoesNotFenceAnotherGroup(t *testing.T) {
	runCluster(t, options{groupCount: 2}, func(t *testing.T, c *fixture) {
		c.setLeader(1)
		c.SetLeader(2, 2)
		requireNoError(t, getError(c.GetGroup(1, 2).Propose(c.getTerm(1).Context(), newPayload(0))))
	})
}
