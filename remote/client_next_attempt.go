package remote

import (
	"slices"
	"time"
)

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
)

// chooseNextAction changes nothing. connection is nil when the hedging timer asks.
func (c *Client) chooseNextAction(connection *clientConnection, attempt pendingAttempt, now time.Time) nextAction {
	call, stallTimeout := attempt.call, time.Duration(c.getStalledCheckLimit())*c.getMonitorInterval()
	isOverdue := now.Sub(attempt.sentAt) >= stallTimeout
	switch leader := call.getLeader(); {
	case call.route == nil:
	case now.Sub(call.startedAt) >= c.config.RetryTimeout:
		if connection != nil && isOverdue && call.opcode.isRead() && c.shouldAbandonRead(connection, attempt, now) {
			return actionAbandon
		}
	case call.isDone || attempt.number != call.attemptCount:
	case connection == nil:
		if call.outstandingCount == 1 && c.hedgedRequests.credit >= repliesPerCopy {
			return actionHedge
		}
	case c.mayBeTransferring(connection, call, now):
	case c.isStalled(connection) || isOverdue && connection.isQueued(now):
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
	var abandonedIDs []uint64
	var unhealthyRoute *route // saves the search for each further request of a group that has nowhere to go
	for id, attempt := range connection.attempts {
		switch call := attempt.call; c.chooseNextAction(connection, attempt, now) {
		case actionFailOver:
			if call.route == unhealthyRoute {
				continue
			}
			if target := c.findHealthyEndpoint(call, connection.endpoint); target == nil {
				unhealthyRoute = call.route
				c.locateGroup(call.route, nil, now)
			} else if call.outstandingCount < max(len(call.route.replicas), 2) {
				c.sendDuplicate(call, target, now)
			}
		case actionFollowLeader:
			if leader := call.route.leader; leader.connection != nil || c.dialReplica(call.route, leader, dialForLeader) {
				c.sendDuplicate(call, leader, now)
			}
		case actionAbandon:
			abandonedIDs = append(abandonedIDs, id)
		case actionWait, actionHedge:
		}
	}
	slices.Sort(abandonedIDs)
	c.abandonAttempts(connection, abandonedIDs, now)
}
