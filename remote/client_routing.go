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

// The monitor counts its own checks instead of reading the clock, so a pause of the client's process is one check.
const (
	checksPerElectionTimeout = 20
	// stalledCheckLimit is the number of checks without a successful reply after which a host is unhealthy.
	stalledCheckLimit = checksPerElectionTimeout / 4
	// silentCheckLimit is the number of checks without any reply after which a connection is closed. A running host
	// answers every request within two election timeouts.
	silentCheckLimit = 3 * checksPerElectionTimeout
	// lateChecksPerCheck is the number of late checks that count as one.
	lateChecksPerCheck = 4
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
	nextContactAt time.Time // earliest time of the next dial or probe
	// dialErr is the error of the latest dial or handshake. While it is set, the host receives only probes.
	dialErr error
	// remainingProbeCount is the number of prompt probes that a slow host has yet to answer. It was last slow at slowAt.
	remainingProbeCount int
	slowAt              time.Time
	// isDiscovered says that the address comes from other hosts, and is empty until one has given it. The handshake must
	// then name clusterID, which is that host's.
	isDiscovered bool
	clusterID    string
	lookup       lookup
}

// route is the client's view of one group.
type route struct {
	group    termraft.GroupID
	replicas []*endpoint // empty until the first lookup, unless Placement names hosts
	leader   *endpoint   // nil if not known
	cursor   int         // index in replicas of the next round-robin choice
	// confirmedAt is the start of the latest attempt whose reply named leader.
	confirmedAt time.Time
	// blocked holds the calls that found no replica that accepts connections, in order of arrival.
	blocked           []*call
	isListedAsBlocked bool // in Client.blockedRoutes
	window            window
	sequencer         sequencer
	lookup            lookup
	lookupErr         error
	refreshAt         time.Time
}

var errNoHostAnswered = fmt.Errorf("%w: no host has answered", termraft.ErrTimeout)

// getBlockingError returns why a call has had no attempt.
func (r *route) getBlockingError() error {
	if len(r.replicas) > 0 {
		return r.replicas[0].dialErr
	}
	return cmp.Or(r.lookupErr, errNoHostAnswered)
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
	for _, host := range c.config.Placement(group) {
		created.replicas = append(created.replicas, c.getEndpoint(host))
	}
	c.routes[group] = created
	return created
}

// updateRoute takes leader hints from successful replies only: a host that fails requests may be cut off from the
// current leader. A late reply does not replace the hint of a later attempt.
func (c *Client) updateRoute(route *route, source *endpoint, reply *wireReply, sentAt, now time.Time) {
	switch {
	case reply.Err == nil:
		if reply.leader == 0 || sentAt.Before(route.confirmedAt) {
			return
		}
		route.confirmedAt = sentAt
		if route.leader == nil || route.leader.host != reply.leader {
			route.leader = c.getEndpoint(reply.leader)
		}
		if now.After(route.refreshAt) || !slices.Contains(route.replicas, route.leader) {
			c.locateGroup(route, source, now)
		}
		return
	case route.leader == source && !errors.Is(reply.Err, termraft.ErrOverloaded) && !isPermanent(reply.Err):
		route.leader = nil
	}
	if isMisrouted(reply.Err) {
		c.locateGroup(route, source, now)
	}
}

// chooseEndpoint prefers a healthy replica other than excluded, and otherwise returns any replica that accepts
// connections. It returns nil if there is none.
func (c *Client) chooseEndpoint(call *call, excluded *endpoint) *endpoint {
	if target := c.findHealthyEndpoint(call, excluded); target != nil {
		return target
	}
	for range call.route.replicas {
		if replica := call.route.getNextReplica(); replica.dialErr == nil {
			return replica
		}
	}
	return nil
}

// findHealthyEndpoint returns the leader, or else the next replica, that is healthy and not excluded, or nil. Any
// replica can serve a request, because the library forwards it. A slow host comes last, unless it is known to have kept
// the leadership.
func (c *Client) findHealthyEndpoint(call *call, excluded *endpoint) (slowReplica *endpoint) {
	route, request := call.route, &call.request
	prefersLeader := !call.opcode.isRead() || !c.config.ReadFromAnyReplica
	if leader := route.leader; prefersLeader && leader != nil && leader != excluded &&
		c.checkHealth(leader, request.Group) && (!leader.isSlow() || route.confirmedAt.After(leader.slowAt)) {
		return leader
	}
	for range route.replicas {
		if replica := route.getNextReplica(); replica != excluded && c.checkHealth(replica, request.Group) {
			if !replica.isSlow() {
				return replica
			}
			slowReplica = replica
		}
	}
	return slowReplica
}

// checkHealth returns target.isHealthy. For an unhealthy or slow host it starts a probe, so only hosts that requests
// would use are probed.
func (c *Client) checkHealth(target *endpoint, group termraft.GroupID) bool {
	if target.isHealthy && !target.isSlow() || target.isProbing {
		return target.isHealthy
	}
	now := time.Now()
	if target.isDiscovered && target.dialErr != nil {
		c.resolveHost(target, now)
	}
	if target.address != "" && now.After(target.nextContactAt) {
		c.sendProbe(target, group, now)
	}
	return target.isHealthy
}

func (c *Client) sendProbe(target *endpoint, group termraft.GroupID, sentAt time.Time) {
	target.isProbing = true
	c.sendAttempt(&call{request: Request{Group: group}, opcode: opcodeProbe, handleReply: func(reply *Reply) {
		now := time.Now()
		target.isProbing = false
		target.nextContactAt = now.Add(c.getMonitorInterval())
		target.recordProbe(reply.Err == nil && now.Sub(sentAt) < c.secondCopies.getOverdueDelay(), now)
	}}, target, sentAt)
}

func (c *Client) getMonitorInterval() time.Duration {
	return c.config.ElectionTimeout / checksPerElectionTimeout
}

// checkCounter discounts late checks. A client that is short of CPU time has not read its replies, and would add to its
// own load by sending the requests again.
type checkCounter struct {
	interval         time.Duration
	previousAt       time.Time
	count, lateCount int
}

// countCheck reports whether the check at time now counts. Some late ones do, so that a failed host is still detected.
func (k *checkCounter) countCheck(now time.Time) bool {
	isLate := now.Sub(k.previousAt) > 2*k.interval
	k.previousAt = now
	if isLate {
		k.lateCount++
		if k.lateCount%lateChecksPerCheck != 0 {
			return false
		}
	}
	k.count++
	return true
}

func (c *Client) runTimers() {
	ticker := time.NewTicker(c.getMonitorInterval())
	defer ticker.Stop()
	checks := checkCounter{interval: c.getMonitorInterval(), previousAt: time.Now()}
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
			c.checkBlockedRoutes()
			if checks.countCheck(time.Now()) {
				c.checkConnections()
				if checks.count%stalledCheckLimit == 0 {
					c.followLeaderChanges()
				}
			}
		case <-c.retryTimer.C:
			c.handleRetryTimer()
		case <-c.secondCopies.timer.C:
			c.sendSecondCopies()
		}
	}
}

// checkConnections detects hosts that are paused, unreachable, or cut off from their peers.
func (c *Client) checkConnections() {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	// All stalled hosts are marked before any request moves, so that none moves from one of them to another.
	var stalled []*clientConnection
	for connection := range c.connections {
		if len(connection.attempts) == 0 {
			continue
		}
		connection.silentCheckCount++
		if connection.stalledCheckCount++; connection.stalledCheckCount > stalledCheckLimit {
			connection.setHealth(false)
			stalled = append(stalled, connection)
		}
	}
	for _, connection := range stalled {
		if connection.silentCheckCount > silentCheckLimit {
			c.failConnection(connection, fmt.Errorf("%w: no reply for %v",
				termraft.ErrTimeout, silentCheckLimit*c.getMonitorInterval()))
		} else {
			c.failOverAttempts(connection)
		}
	}
}

// failOverAttempts sends the requests that wait on connection to a healthy replica too. The first success wins.
func (c *Client) failOverAttempts(connection *clientConnection) {
	now := time.Now()
	for _, attempt := range connection.attempts {
		call := attempt.call
		if call.done == nil || call.isDone || attempt.number != call.attemptCount ||
			now.Sub(call.startedAt) >= c.config.RetryTimeout {
			continue
		}
		if target := c.findHealthyEndpoint(call, connection.endpoint); target == nil {
			c.locateGroup(call.route, nil, now)
		} else if call.outstandingCount < max(len(call.route.replicas), 2) {
			c.sendDuplicate(call, target, now)
		}
	}
}

// followLeaderChanges sends a proposal that has waited for long on a follower to the leader too, once. A host with slow
// links or a slow state machine hands over its groups, but it completes enough requests to stay healthy.
func (c *Client) followLeaderChanges() {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	now := time.Now()
	sentBefore := now.Add(-stalledCheckLimit * c.getMonitorInterval())
	for connection := range c.connections {
		for _, attempt := range connection.attempts {
			call := attempt.call
			if attempt.sentAt.After(sentBefore) || !call.opcode.isProposal() || call.isDone ||
				call.attemptCount > 1 || now.Sub(call.startedAt) >= c.config.RetryTimeout {
				continue
			}
			if leader := call.route.leader; leader != nil && leader != connection.endpoint && leader.isHealthy {
				c.sendDuplicate(call, leader, now)
			}
		}
	}
}
