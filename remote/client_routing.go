package remote

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// endpoint is the client's view of one host.
type endpoint struct {
	host       termraft.HostID
	address    string
	connection *clientConnection // nil until a request needs it
	// isHealthy is cleared by a connection failure, a shutdown notice or a stall, and set by any successful reply. An
	// unhealthy host receives only probes, unless a group has no healthy replica.
	isHealthy     bool
	isProbing     bool
	nextContactAt time.Time // earliest time of the next probe
	// A dial waits for dialBackoff beyond that, which grows with the connections that have failed since a success.
	dialBackoff  time.Duration
	failureCount int
	failedAt     time.Time
	// attemptFailedAt is the end of the latest attempt that has failed here and might succeed on another host.
	attemptFailedAt time.Time
	// dialErr is the error of the latest dial or handshake. While it is set, the host receives only probes.
	dialErr error
	// remainingProbeCount is the number of prompt probes that a slow host has yet to answer. It was last slow at slowAt.
	remainingProbeCount int
	slowAt              time.Time
	// isDiscovered says that the address comes from other hosts, and is empty until one has given it.
	isDiscovered bool
	resolvedAt   time.Time // of the latest lookup that returned an address
	lookup       lookup
}

// isReady reports whether a request would be written at once.
func (e *endpoint) isReady() bool { return e.connection != nil && e.connection.isEstablished }

// route is the client's view of one group.
type route struct {
	group    termraft.GroupID
	replicas []*endpoint // empty until the first lookup, unless Placement names hosts
	leader   *endpoint   // nil if not known
	cursor   int         // index in replicas of the next round-robin choice
	// confirmedAt is the start of the latest attempt whose reply named leader.
	confirmedAt time.Time
	tenure      leaderTenure
	// blocked holds the calls that found no replica that accepts connections, in order of arrival.
	blocked           []*call
	isListedAsBlocked bool // in Client.blockedRoutes
	window            window
	retryBudget       retryBudget
	// exhaustedReview is the Client.reviewCount of the last review in which the group could send no further duplicate.
	// searchedReview is that of its last actionSearch.
	exhaustedReview, searchedReview uint64
	sequencer, uploadSequencer      sequencer
	lookup                          lookup
	lookupErr                       error
	// From missingSince to missingAt, every answer to a lookup has said that the group does not exist.
	missingSince, missingAt time.Time
	refreshAt               time.Time
}

var errNoHostAnswered = fmt.Errorf("%w: no host has answered", termraft.ErrTimeout)

// getBlockingError returns why a call has had no attempt.
func (r *route) getBlockingError() error {
	for _, replica := range r.replicas {
		if replica.dialErr != nil {
			return replica.dialErr
		}
	}
	return cmp.Or(r.lookupErr, errNoHostAnswered)
}

// findReplica returns the leader, or else the next replica, for which matches is true, or nil.
func (r *route) findReplica(matches func(*endpoint) bool) *endpoint {
	if r.leader != nil && matches(r.leader) {
		return r.leader
	}
	for range r.replicas {
		if replica := r.getNextReplica(); replica != r.leader && matches(replica) {
			return replica
		}
	}
	return nil
}

func (r *route) getNextReplica() *endpoint {
	replica := r.replicas[r.cursor]
	r.cursor = (r.cursor + 1) % len(r.replicas)
	return replica
}

func (c *Client) getRoute(group termraft.GroupID, now time.Time) *route {
	if existing := c.routes[group]; existing != nil {
		return existing
	}
	// The jitter keeps the refreshes of routes that were created together apart.
	refreshInterval := refreshElectionTimeouts * c.config.ElectionTimeout
	created := &route{group: group, refreshAt: now.Add(refreshInterval/2 + rand.N(refreshInterval/2))}
	created.retryBudget.credit = maxRetryBurst
	for _, host := range c.config.Placement(group) {
		created.replicas = append(created.replicas, c.getEndpoint(host))
	}
	c.routes[group] = created
	return created
}

// updateRoute takes leader hints from successful replies only: a host that fails requests may be cut off from the
// current leader. A late reply does not replace the hint of a later attempt.
func (c *Client) updateRoute(route *route, source *endpoint, reply *wireReply, sentAt, now time.Time) {
	c.creditReply(route, &reply.Reply, now.Sub(sentAt))
	switch {
	case reply.isFromService():
		if reply.leader == 0 || sentAt.Before(route.confirmedAt) {
			return
		}
		route.tenure.recordReply(reply, now, c.config.ElectionTimeout)
		if route.confirmedAt.IsZero() {
			c.addDialCredit(dialsPerRoute * repliesPerDial)
			route.tenure.isStable = true
		}
		route.confirmedAt = sentAt
		if route.leader == nil || route.leader.host != reply.leader {
			if previous := route.leader; previous != nil && previous.connection != nil {
				previous.connection.surplusCheckAt = now.Add(c.getIdleTimeout())
			}
			route.leader = c.getEndpoint(reply.leader)
		}
		if now.After(route.refreshAt) || !slices.Contains(route.replicas, route.leader) {
			c.locateGroup(route, source, now)
		}
		return
	case route.leader == source && !errors.Is(reply.Err, termraft.ErrOverloaded) && !isPermanent(reply.Err) &&
		!errors.Is(reply.Err, termraft.ErrCompacted) && !errors.Is(reply.Err, termraft.ErrUnknownPosition):
		route.leader = nil
	}
	if isMisrouted(reply.Err) {
		c.locateGroup(route, source, now)
	}
}

// chooseEndpoint prefers a healthy replica other than excluded, and otherwise returns any replica that has a connection
// and has accepted its last one. It returns nil if there is none.
func (c *Client) chooseEndpoint(call *call, excluded *endpoint) *endpoint {
	if target := c.findHealthyEndpoint(call, excluded); target != nil {
		return target
	}
	for range call.route.replicas {
		if replica := call.route.getNextReplica(); replica.connection != nil && replica.dialErr == nil {
			return replica
		}
	}
	return nil
}

// isExcluded reports whether the next attempt of call avoids replica.
func (call *call) isExcluded(replica, excluded *endpoint) bool {
	return replica == excluded || call.lacksValue(replica)
}

// findHealthyEndpoint returns a replica that is healthy and not excluded, or nil. Any replica can serve a request,
// because the library forwards it. The order is: the leader, if it is ready; the next ready replica that has not failed during
// the call, or else the one that has done so least recently; one that is being dialled; one that may be dialled; a slow one.
func (c *Client) findHealthyEndpoint(call *call, excluded *endpoint) *endpoint {
	route, leader := call.route, call.route.leader
	isSpread := call.opcode.isRead() && c.config.ReadFromAnyReplica
	if call.isExcluded(leader, excluded) || isSpread {
		leader = nil
	}
	if leader != nil && c.checkReadiness(leader, route.group) &&
		(!leader.isSlow() || route.confirmedAt.After(leader.slowAt)) {
		return leader
	}
	var slowReplica, failedReplica *endpoint
	for range route.replicas {
		switch replica := route.getNextReplica(); {
		case call.isExcluded(replica, excluded):
		case isSpread && replica.connection == nil:
			c.dialReplica(route, replica, dialForSpreading)
		case !c.checkReadiness(replica, route.group):
		case replica.isSlow():
			slowReplica = replica
		case call.attemptCount > 0 && !replica.attemptFailedAt.Before(call.startedAt):
			if failedReplica == nil || replica.attemptFailedAt.Before(failedReplica.attemptFailedAt) {
				failedReplica = replica
			}
		default:
			if leader != nil && leader.connection == nil && route.tenure.isStable {
				c.dialReplica(route, leader, dialForLeader)
			}
			return replica
		}
	}
	if failedReplica != nil {
		return failedReplica
	}
	return cmp.Or(c.findUnreadyEndpoint(call, excluded, slowReplica != nil), slowReplica)
}

// findUnreadyEndpoint returns a healthy replica whose dial is in progress, or which it has dialled. If there is none, it
// probes one that has failed.
func (c *Client) findUnreadyEndpoint(call *call, excluded *endpoint, hasSlowReplica bool) *endpoint {
	route := call.route
	isAllowed := func(replica *endpoint) bool { return !call.isExcluded(replica, excluded) }
	if dialled := route.findReplica(func(replica *endpoint) bool {
		return isAllowed(replica) && replica.isHealthy && replica.connection != nil && !replica.isReady()
	}); dialled != nil {
		return dialled
	}
	reason := dialForRequest
	if hasSlowReplica || call.outstandingCount > 0 && excluded != nil && excluded.isHealthy {
		// A call that has not yet taken as long as a recent one is no sign that another host would be faster.
		if !hasSlowReplica && time.Since(call.startedAt) < c.monitor.recentLatency {
			return nil
		}
		reason = dialForCopy
	}
	dialled := c.dialHealthyReplica(route, isAllowed, reason)
	if dialled == nil {
		c.dialLeastRecentlyFailed(route, isAllowed, reason)
	}
	return dialled
}

// checkReadiness reports whether target is ready and healthy. If it has a connection and is unhealthy or slow, it starts
// a probe, so only hosts that requests would use are probed.
func (c *Client) checkReadiness(target *endpoint, group termraft.GroupID) bool {
	if target.connection != nil && !target.isProbing && (!target.isHealthy || target.isSlow()) {
		if now := time.Now(); now.After(target.nextContactAt) {
			c.sendProbe(target, group, now)
		}
	}
	return target.isHealthy && target.isReady()
}

func (c *Client) sendProbe(target *endpoint, group termraft.GroupID, sentAt time.Time) {
	target.isProbing = true
	wasHealthy := target.isHealthy
	c.sendAttempt(&call{request: Request{Group: group}, opcode: opcodeProbe, handleReply: func(reply *Reply) {
		now := time.Now()
		target.isProbing = false
		if reply.Err == nil && !wasHealthy { // a retry can now go to a host that serves the group
			c.routes[group].addRetryCredit()
		}
		target.nextContactAt = now.Add(c.getMonitorInterval())
		target.recordProbe(reply.Err == nil && now.Sub(sentAt) < c.hedgedRequests.getHedgeDelay(), now)
	}}, target, sentAt)
}
