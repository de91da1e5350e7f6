package scale_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// collectPeers returns the other hosts, learners included, in the groups of n.
func (n *node) collectPeers() map[termraft.HostID]bool {
	peers := map[termraft.HostID]bool{}
	for _, group := range n.host.Groups() {
		if status := group.Status(); !status.Removed {
			for _, member := range status.Members {
				peers[member.HostID] = true
			}
		}
	}
	delete(peers, n.id)
	return peers
}

// proposeOnAllReplicas returns once every replica has committed an entry, or has been removed.
func (c *cluster) proposeOnAllReplicas() {
	c.t.Helper()
	c.runOnNodes(c.listRunningNodes(), func(ctx context.Context, n *node) error {
		for _, group := range n.host.Groups() {
			if err := proposeUntilRemoved(ctx, group); err != nil {
				return err
			}
		}
		return nil
	})
}

// The rack leaves three hosts of one voter set, which replace the rack's other hosts. Their groups go to all other sets.
func TestHostsKeepFewPeersWhileAVoterSetIsDissolved(t *testing.T) {
	if hasRaceDetector {
		t.Skip("with the race detector it takes more than five minutes; test/integration repairs and balances with it")
	}
	const hostCount, groupsPerSet, maxPeerCount, maxGroupCount = 60, 11, 16, 14
	const balanceTimeout = 10 * time.Minute
	runCluster(t, hostCount, func(t *testing.T, c *cluster) {
		c.groupCount *= groupsPerSet
		c.initialize()
		c.writeTime.Store(0)
		c.switchOffRack()
		var initialReplicas []*termraft.Group
		for _, n := range c.listRunningNodes() {
			initialReplicas = append(initialReplicas, n.host.Groups()...)
		}
		startedAt, peakPeerCount := time.Now(), 0
		isUnsettled := func(n *node) bool {
			return n.hasPeerInRack() || len(n.collectPeers()) != voterCount-1 || len(n.host.Groups()) > maxGroupCount
		}
		for slices.ContainsFunc(c.listRunningNodes(), isUnsettled) {
			if time.Since(startedAt) > balanceTimeout {
				t.Fatalf("after %v, a host has several voter sets or over %d groups", balanceTimeout, maxGroupCount)
			}
			for _, n := range c.listRunningNodes() {
				peakPeerCount = max(peakPeerCount, len(n.collectPeers()))
			}
			c.proposeOnAllReplicas()
			time.Sleep(electionTimeout)
		}
		deletedCount := 0
		for _, group := range initialReplicas {
			if status := group.Status(); errors.Is(status.Err, termraft.ErrClosed) {
				if deletedCount++; !status.Removed {
					t.Errorf("a deleted replica of group %d has Removed false, expected true", group.ID())
				}
			}
		}
		if deletedCount == 0 {
			t.Error("no replica has been deleted, expected those of the dissolved set")
		}
		t.Logf("settled after %v, with at most %d peers", time.Since(startedAt), peakPeerCount)
		if peakPeerCount > maxPeerCount {
			t.Errorf("a host had %d peers, expected at most %d", peakPeerCount, maxPeerCount)
		}
	})
}
