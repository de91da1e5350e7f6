package termraft_test

import (
	"context"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

func TestWaitReadyLeavesOutGroupThatDoesNotListTheHost(t *testing.T) {
	runCluster(t, options{hostCount: 4, voterCount: 3}, func(t *testing.T, c *fixture) {
		c.commit(100, 16)
		requireNoError(t, c.GetHost(4).WaitReady(newTimeout(t, callBound)))
		c.RestartHost(4)
		requireNoError(t, c.GetHost(4).WaitReady(newTimeout(t, callBound)))
	})
}

func TestWaitReadyCoversGroupWithoutLeaderOnEmptiedMember(t *testing.T) {
	runCluster(t, options{hostCount: 5}, func(t *testing.T, c *fixture) {
		const group = 2
		startGroup := func(host hostID, voters ...hostID) {
			config := termraft.GroupConfig{ID: group, InitialVoters: voters, StateMachine: diagnosistest.Machine{}}
			_, err := c.GetHost(host).StartGroup(config)
			requireNoError(t, err)
		}
		startGroup(4, 4, 5)
		startGroup(5, 4, 5)
		requireNoError(t, c.GetHost(5).WaitReady(newTimeout(t, recoveryBound)))
		c.CrashHost(4)
		c.WipeHost(5)
		startGroup(5)
		expectError(t, c.GetHost(5).WaitReady(newTimeout(t, recoveryBound)), context.DeadlineExceeded)
	})
}

func TestNewHostIsRegisteredOnceItIsReady(t *testing.T) {
	t.Parallel()
	// WaitReady gives the catalog one election timeout, which must suffice on a busy machine.
	cluster := testcluster.New(t, func(config *termraft.Config) { config.ElectionTimeout = 5 * electionTimeout })
	first := cluster.OpenHost(1)
	requireNoError(t, first.InitCluster(t.Context()))
	for id := hostID(2); id <= 4; id++ {
		requireNoError(t, cluster.OpenHost(id).WaitReady(t.Context()))
		_, err := first.DescribeHost(t.Context(), id)
		requireNoError(t, err)
	}
}
