package remote

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

var errNoHandshake = errors.New("the handshake has not finished")

// nextAction is what the client does about an attempt that has no reply yet. retryCall follows one that has failed.
type nextAction int

const (
	actionWait nextAction = iota
	// actionHedge sends one copy of a small request that takes longer than usual.
	actionHedge
	// actionFailOver sends the request to another replica too, because its host, or its query there, does not answer.
	actionFailOver
	// actionFollowLeader sends a proposal that waits on a follower to the leader too. A host with slow links or a slow state
	// machine hands over its groups.
	actionFollowLeader
	// actionAbandon ends a read that is stuck beyond its RetryTimeout.
	actionAbandon
	// actionWithdraw ends an attempt that still waits for a stalled handshake when its RetryTimeout has elapsed.
	actionWithdraw
	// actionSearch looks for a healthy replica for later calls, because this one may start no further attempt.
	actionSearch
)

// review holds what the attempts of one pass over a connection have in common. connection is nil when the hedging timer asks.
type review struct {
	connection   *clientConnection
	isStalled    bool
	stallTimeout time.Duration
	now          time.Time
}

// chooseNextAction changes nothing.
func (c *Client) chooseNextAction(r *review, attempt pendingAttempt) nextAction {
	call, connection, stallTimeout, now := attempt.call, r.connection, r.stallTimeout, r.now
	isOverdue := now.Sub(attempt.sentAt) >= stallTimeout
	switch leader := call.getLeader(); {
	case call.route == nil:
	case now.Sub(call.startedAt) >= c.config.RetryTimeout:
		switch {
		case connection != nil && isOverdue && call.opcode.isRead() && c.shouldAbandonRead(connection, attempt, now):
			return actionAbandon
		case r.isStalled && !connection.isEstablished:
			return actionWithdraw
		case r.isStalled && !call.isDone:
			return actionSearch
		}
	case call.isDone || attempt.number != call.attemptCount:
	case connection == nil:
		if call.outstandingCount == 1 && c.hedgedRequests.credit >= repliesPerCopy {
			return actionHedge
		}
	case c.mayBeTransferring(connection, call, now):
	case r.isStalled || isOverdue && connection.isQueued(now):
		return actionFailOver
	case !isOverdue:
	case call.opcode.isRead() && call.outstandingCount < len(call.route.replicas) && connection.isStuck(attempt, stallTimeout):
		return actionFailOver
	case call.opcode.isProposal() && call.attemptCount == 1 && call.request.isDuplicateHarmless() &&
		leader != nil && leader != connection.endpoint && leader.isHealthy:
		return actionFollowLeader
	}
	return actionWait
}

func (call *call) getLeader() *endpoint {
	if call.route == nil {
		return nil
	}
	return call.route.leader
}

// reviewAttempts takes the next action for each attempt of connection. The first success of a call's attempts wins.
func (c *Client) reviewAttempts(connection *clientConnection, now time.Time) {
	var abandonedIDs, withdrawnIDs []uint64
	r := review{connection: connection, isStalled: c.isStalled(connection), stallTimeout: c.getStallTimeout(), now: now}
	c.reviewCount++
	for id, attempt := range connection.attempts {
		switch call := attempt.call; c.chooseNextAction(&r, attempt) {
		case actionFailOver:
			if call.route.exhaustedReview != c.reviewCount && !c.failOver(call, connection.endpoint, now) {
				call.route.exhaustedReview = c.reviewCount
			}
		case actionFollowLeader:
			if leader := call.route.leader; leader.connection != nil || c.dialReplica(call.route, leader, dialForLeader) {
				c.sendDuplicate(call, leader, now)
			}
		case actionAbandon:
			abandonedIDs = append(abandonedIDs, id)
		case actionWithdraw:
			withdrawnIDs = append(withdrawnIDs, id)
		case actionSearch:
			if call.route.searchedReview != c.reviewCount {
				call.route.searchedReview = c.reviewCount
				c.findHealthyEndpoint(call, connection.endpoint)
			}
		case actionWait, actionHedge:
		}
	}
	if len(withdrawnIDs) > 0 {
		cause := fmt.Errorf("%w: %w", termraft.ErrTimeout, cmp.Or(c.describeDial(connection), errNoHandshake))
		c.failAttempts(connection, withdrawnIDs, newFailure(termraft.NotLeader, connection.describeFailure(cause)), now)
	}
	c.abandonAttempts(connection, abandonedIDs, now)
}

// failOver also sends call to a replica other than stalled, if it may. It returns false if no further call of the group may
// follow in this review, which saves the search for each call of a backlog.
func (c *Client) failOver(call *call, stalled *endpoint, now time.Time) (mayContinue bool) {
	target := c.findHealthyEndpoint(call, stalled)
	if target == nil {
		c.locateGroup(call.route, nil, now)
		return false
	}
	isFirstDuplicate := call.outstandingCount == 1
	return call.outstandingCount >= max(len(call.route.replicas), 2) || c.sendDuplicate(call, target, now) || !isFirstDuplicate
}
