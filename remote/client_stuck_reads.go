package remote

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A host ends each library call within two election timeouts, but nothing bounds a service's Query. The other requests of
// the connection keep succeeding meanwhile, so it is neither stalled nor silent.

var errStuckQuery = fmt.Errorf("%w: the host answers later requests, but not this query", termraft.ErrTimeout)

// probeBesideQuery keeps a connection that waits for a long Query, and has no other requests, from counting as silent.
func (c *Client) probeBesideQuery(connection *clientConnection, now time.Time) {
	if connection.unansweredCheckCount < checksPerElectionTimeout/2 || !connection.isCurrent() || connection.endpoint.isProbing {
		return
	}
	if read := connection.findPendingRead(); read != nil {
		c.sendProbe(connection.endpoint, read.request.Group, now)
	}
}

// recordAnswer keeps what isStuck needs of the reply to attempt.
func (n *clientConnection) recordAnswer(attempt pendingAttempt, reply *Reply, now time.Time) {
	if attempt.sentAt.After(n.answeredSentAt) {
		n.answeredSentAt = attempt.sentAt
	}
	if attempt.call.opcode.isRead() && reply.isFromService() {
		if n.queriedAt = now; attempt.sentAt.After(n.queriedSentAt) {
			n.queriedSentAt = attempt.sentAt
		}
	}
}

// isStuck reports whether the host has answered an attempt that started more than margin after attempt. A host that is
// merely behind answers roughly in order, and must not get more work because of it. Other replies bypass its queue of
// queries, so they count only from the last reply of that queue.
func (n *clientConnection) isStuck(attempt pendingAttempt, margin time.Duration) bool {
	return n.isOvertakenByRead(attempt, margin) ||
		n.answeredSentAt.Sub(attempt.sentAt) > margin && n.answeredSentAt.Sub(n.queriedAt) > margin
}

func (n *clientConnection) isOvertakenByRead(attempt pendingAttempt, margin time.Duration) bool {
	return n.queriedSentAt.Sub(attempt.sentAt) > margin
}

// shouldAbandonRead reports whether to end attempt, whose RetryTimeout has elapsed. Unless a later read has overtaken it,
// it may be queued behind slow queries, so each answered read starts another RetryTimeout.
func (c *Client) shouldAbandonRead(connection *clientConnection, attempt pendingAttempt, now time.Time) bool {
	margin := silentCheckLimit * c.getMonitorInterval()
	return connection.isOvertakenByRead(attempt, margin) ||
		connection.isStuck(attempt, margin) && now.Sub(connection.queriedAt) >= c.config.RetryTimeout
}

// abandonAttempts ends the attempts ids of connection, whose RetryTimeout has elapsed. The connection is closed once its
// other attempts have ended, which frees the queries that wait behind the stuck ones on the host.
func (c *Client) abandonAttempts(connection *clientConnection, ids []uint64, now time.Time) {
	if len(ids) == 0 {
		return
	}
	c.detachConnection(connection, now)
	c.failAttempts(connection, ids, newFailure(termraft.Unknown, connection.describeFailure(errStuckQuery)), now)
	if len(connection.attempts) == 0 {
		c.closeConnection(connection, errStuckQuery, now)
	}
}
