package remote

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// A cluster may have tens of thousands of clients, which all see the same failure at the same time. So a client keeps
// only the connections that it uses, and every dial needs a reason. See journal/many-clients.md.
const (
	// repliesPerDial is the number of successful replies that pay for one dial that no request depends on.
	repliesPerDial = 32
	// dialsPerRoute is the credit of a group's first reply, and each group's share of the largest credit.
	dialsPerRoute = 2
	// maxDialBackoffChecks bounds the delay between the dials of a host that keeps failing.
	maxDialBackoffChecks = 3 * checksPerElectionTimeout / 2
	// callsPerBackoffShare shortens the delays of a client with many requests, which stands for many callers.
	callsPerBackoffShare = 32
)

// parallelDialChecks holds the wait before another dial, by the number of connections that are open or being dialled. It
// grows quickly, so that hosts that are slow because all clients connect at once get few further dials.
var parallelDialChecks = [...]int{0, stalledCheckLimit, checksPerElectionTimeout, 2 * checksPerElectionTimeout}

// parallelDials counts the dials beside an open connection since the last prompt reply. If they do not help, all hosts are slow, and
// each handshake makes them slower. So the client connects to a majority of a group's replicas, which has a member of any
// healthy majority, and keeps those connections. Before each further dial, the delay doubles, up to maxParallelDialDoublings times.
type parallelDials struct {
	count  int
	lastAt time.Time
	delay  time.Duration
	// expiresAt is failureLifetime after the latest such dial, stall or failed attempt. A distant client gets no prompt reply.
	expiresAt time.Time
}

const (
	maxParallelDialDoublings = 3
	// maxPromptLookupConnections replaces a larger majority for lookups, which any host of the cluster can answer.
	maxPromptLookupConnections = 3
)

// countParallelDials resets c.parallelDials if that has expired.
func (c *Client) countParallelDials(now time.Time) int {
	if now.After(c.parallelDials.expiresAt) {
		c.parallelDials = parallelDials{}
	}
	return c.parallelDials.count
}

// extendParallelDials follows a sign that the hosts are still slow, or still failing.
func (c *Client) extendParallelDials(now time.Time) {
	c.countParallelDials(now)
	c.parallelDials.expiresAt = now.Add(failureLifetime.ToDuration(c.config.ElectionTimeout))
}

func getMajorityCount(endpoints []*endpoint) int { return len(endpoints)/2 + 1 }

func countOpenConnections(endpoints []*endpoint) (count int) {
	for _, each := range endpoints {
		if each.connection != nil {
			count++
		}
	}
	return count
}

var (
	errSurplusConnection = errors.New("the client has a connection to another host")
	errSlowHandshake     = fmt.Errorf("%w: the handshake has taken longer than that of another host", termraft.ErrTimeout)
)

// dialReason says what a dial is for, which decides what pays for it.
type dialReason int

const (
	// dialForRequest is for a request that has no healthy connection.
	dialForRequest dialReason = iota
	dialForLookup
	dialForLeader
	// dialForCopy leaves the credit for one dialForLeader.
	dialForCopy
	// dialForSpreading is what ReadFromAnyReplica asks for, and is free.
	dialForSpreading
)

// leaderTenure decides whether a group's leader is worth a dial. Any replica forwards a request at the cost of a round trip,
// and a handshake costs as much CPU time as dozens of requests.
type leaderTenure struct {
	leader     termraft.HostID
	term       uint64
	observedAt time.Time
	replyCount int
	// isStable says that replies have shown this leader and term for an election timeout, or repliesPerDial times.
	isStable bool
}

// recordReply takes a successful reply that names a leader.
func (t *leaderTenure) recordReply(reply *wireReply, now time.Time, electionTimeout time.Duration) {
	if reply.leader != t.leader || reply.Term > t.term {
		*t = leaderTenure{leader: reply.leader, term: max(reply.Term, t.term), observedAt: now}
	}
	t.replyCount++
	t.isStable = t.isStable || t.replyCount >= repliesPerDial || now.Sub(t.observedAt) >= electionTimeout
}

// scaleBackoff returns the delay for a client or a group in which callCount calls wait.
func scaleBackoff(delay time.Duration, callCount int) time.Duration {
	return delay / time.Duration(1+callCount/callsPerBackoffShare)
}

// isDialDue reports whether target has an address and no connection, and has waited for its backoff.
func (c *Client) isDialDue(target *endpoint, now time.Time) bool {
	return target.connection == nil && target.address != "" && !target.isProbing &&
		now.Sub(target.nextContactAt) >= scaleBackoff(target.dialBackoff, c.inFlightCount)
}

// isReconnecting reports whether target has had at most one failed connection, dial or handshake since its last success,
// and the next connection has not had an election timeout to answer.
func (c *Client) isReconnecting(target *endpoint, now time.Time) bool {
	return target.address != "" && target.failureCount <= 1 &&
		(target.connection == nil || now.Sub(target.connection.openedAt) < c.config.ElectionTimeout)
}

// delayNextDial follows the end of target's connection. The first delay is one check.
func (c *Client) delayNextDial(target *endpoint, now time.Time) {
	interval := c.getMonitorInterval()
	if now.Sub(target.failedAt) > failureLifetime.ToDuration(c.config.ElectionTimeout) {
		target.failureCount = 0
	}
	target.failedAt = now
	backoff := min(interval<<min(target.failureCount, 8)-interval, maxDialBackoffChecks*interval)
	if errors.Is(target.dialErr, termraft.ErrOverloaded) {
		backoff = maxDialBackoffChecks * interval
	}
	target.failureCount++
	target.nextContactAt, target.dialBackoff = now.Add(interval), backoff-rand.N(backoff/2+1)
}

// addDialCredit adds the credit of replyCount successful replies.
func (c *Client) addDialCredit(replyCount int) {
	c.dialCredit = min(c.dialCredit+replyCount, (1+dialsPerRoute*len(c.routes))*repliesPerDial)
}

// reserveDial reports whether the client may dial one more of alternatives, and charges its credit if it must.
func (c *Client) reserveDial(reason dialReason, alternatives []*endpoint, now time.Time) bool {
	promptCount := getMajorityCount(alternatives)
	if reason == dialForLookup {
		reason, promptCount = dialForRequest, min(promptCount, maxPromptLookupConnections)
		if len(c.blockedRoutes) == 0 { // no call waits for the answer
			promptCount = 0
		}
	}
	if reason == dialForSpreading || reason == dialForRequest && c.reserveParallelDial(alternatives, promptCount, now) {
		return true
	}
	if now.Before(c.congestedUntil) || c.countParallelDials(now) > 1 {
		return false
	}
	requiredCredit := repliesPerDial
	if reason == dialForCopy {
		requiredCredit *= 2
	}
	if c.dialCredit < requiredCredit {
		return false
	}
	c.dialCredit -= repliesPerDial
	return true
}

// reserveParallelDial reports whether the open connections to endpoints, if there are any, have had their time. The delay of
// c.parallelDials applies once promptCount are open.
func (c *Client) reserveParallelDial(endpoints []*endpoint, promptCount int, now time.Time) bool {
	var openCount int
	var newestAt time.Time
	for _, each := range endpoints {
		connection := each.connection
		if connection == nil {
			continue
		}
		// The monitor's count, unlike the clock, excludes the time in which the client had no core to read a notice.
		if !connection.isEstablished && (connection.isQueued(now) || connection.silentCheckCount < stalledCheckLimit) {
			return false
		}
		// A host that has already failed an attempt needs no more time.
		if openCount++; connection.openedAt.After(newestAt) && each.attemptFailedAt.Before(connection.openedAt) {
			newestAt = connection.openedAt
		}
	}
	if openCount == 0 {
		return true
	}
	dials, checkCount := &c.parallelDials, parallelDialChecks[min(openCount, len(parallelDialChecks)-1)]
	if now.Sub(newestAt) < time.Duration(checkCount)*c.getMonitorInterval() ||
		openCount >= promptCount && now.Sub(dials.lastAt) < scaleBackoff(dials.delay, c.inFlightCount) {
		return false
	}
	c.extendParallelDials(now)
	delay := c.config.ElectionTimeout << min(dials.count, maxParallelDialDoublings)
	dials.count, dials.lastAt, dials.delay = dials.count+1, now, delay-rand.N(delay/4)
	return true
}

// dialReplica starts a connection to target if that is due and allowed, with a probe if the host has failed.
func (c *Client) dialReplica(route *route, target *endpoint, reason dialReason) bool {
	now := time.Now()
	if target.isDiscovered && target.dialErr != nil {
		c.resolveHost(target, now)
	}
	if c.ctx.Err() != nil || !c.isDialDue(target, now) || !c.reserveDial(reason, route.replicas, now) {
		return false
	}
	if c.connectEndpoint(target); !target.isHealthy {
		c.sendProbe(target, route.group, now)
	}
	return true
}

// dialHealthyReplica dials the leader, or else the next replica, that has not failed. It returns that, or nil.
func (c *Client) dialHealthyReplica(route *route, isAllowed func(*endpoint) bool, reason dialReason) *endpoint {
	return route.findReplica(func(replica *endpoint) bool {
		return isAllowed(replica) && replica.isHealthy && !replica.isSlow() && c.dialReplica(route, replica, reason)
	})
}

// dialLeastRecentlyFailed dials at most one replica, in the order of the last failures of their connections.
func (c *Client) dialLeastRecentlyFailed(route *route, isAllowed func(*endpoint) bool, reason dialReason) {
	replicas := slices.Concat(route.replicas[route.cursor:], route.replicas[:route.cursor])
	slices.SortStableFunc(replicas, func(a, b *endpoint) int { return a.failedAt.Compare(b.failedAt) })
	for _, replica := range replicas {
		if isAllowed(replica) && c.dialReplica(route, replica, reason) {
			return
		}
	}
}

// dialTowardMajority dials one more replica of route, unless the client has connections to a majority. A host that fails
// requests promptly does not stall, so retries would otherwise alternate between two such hosts.
func (c *Client) dialTowardMajority(route *route) {
	if countOpenConnections(route.replicas) < getMajorityCount(route.replicas) {
		c.dialLeastRecentlyFailed(route, func(*endpoint) bool { return true }, dialForRequest)
	}
}

// isNeededForMajority reports whether the client still looks for a host that answers promptly, and without connection would
// have too few for a majority of some group, or for the lookup that its calls wait for.
func (c *Client) isNeededForMajority(connection *clientConnection, now time.Time) bool {
	if now.After(c.parallelDials.expiresAt) {
		return false
	}
	for _, route := range c.routes {
		if route.isListedAsBlocked && len(c.connections) <= maxPromptLookupConnections ||
			slices.Contains(route.replicas, connection.endpoint) && countOpenConnections(route.replicas) <= getMajorityCount(route.replicas) {
			return true
		}
	}
	return false
}

// getIdleTimeout returns the time without an attempt after which a surplus connection is closed.
func (c *Client) getIdleTimeout() time.Duration { return c.config.ElectionTimeout }

func (c *Client) isLeader(target *endpoint) bool {
	for _, route := range c.routes {
		if route.leader == target {
			return true
		}
	}
	return false
}

// closeSurplusConnections closes the idle connections, but for the client's last and those of its groups' leaders. It
// reports whether one remains to be judged.
func (c *Client) closeSurplusConnections(now time.Time) (isUndecided bool) {
	c.closeLeastUsedConnection(now)
	for connection := range c.connections {
		switch {
		case len(c.connections) == 1:
			return false
		case connection.surplusCheckAt.IsZero():
		case connection.isWaiting() || now.Before(connection.surplusCheckAt):
			isUndecided = true
		case c.isLeader(connection.endpoint):
			connection.surplusCheckAt = time.Time{}
		case c.isNeededByWatches(connection) || c.isNeededForMajority(connection, now):
			isUndecided = true
		default:
			c.closeConnection(connection, errSurplusConnection, now)
		}
	}
	return isUndecided
}

// closeLookupConnection closes connection if it has answered its lookups, can serve no request, and is not the client's
// last. When thousands of clients start together, their next handshake takes seconds, and they would double the hosts'
// connections for that time.
func (c *Client) closeLookupConnection(connection *clientConnection, now time.Time) {
	if connection.isWaiting() || len(connection.streams) > 0 || len(c.connections) == 1 {
		return
	}
	for _, route := range c.routes {
		if len(route.replicas) == 0 || route.leader == connection.endpoint ||
			slices.Contains(route.replicas, connection.endpoint) {
			return
		}
	}
	c.closeConnection(connection, errSurplusConnection, now)
}

// closeReplacedConnections ends the idle timeout of the other connections, if established leads to a group's leader.
// The clients of a group all follow its leader at about the same time.
func (c *Client) closeReplacedConnections(established *clientConnection, now time.Time) {
	if !c.isLeader(established.endpoint) || c.config.ReadFromAnyReplica {
		return
	}
	for connection := range c.connections {
		if connection != established {
			connection.surplusCheckAt = now
		}
	}
	c.closeSurplusConnections(now)
}

// closeLeastUsedConnection closes an idle connection if the client has more than one for each group and a spare.
func (c *Client) closeLeastUsedConnection(now time.Time) {
	if len(c.connections) <= len(c.routes)+1 || c.config.ReadFromAnyReplica {
		return
	}
	var oldest *clientConnection
	for connection := range c.connections {
		if !connection.isWaiting() && !c.isLeader(connection.endpoint) && !c.isNeededByWatches(connection) &&
			!c.isNeededForMajority(connection, now) && (oldest == nil || connection.surplusCheckAt.Before(oldest.surplusCheckAt)) {
			oldest = connection
		}
	}
	if oldest != nil {
		c.closeConnection(oldest, errSurplusConnection, now)
	}
}

// cancelParallelDials ends the overdue dials whose requests can go to winner, which has just answered the handshake. A
// host that has a backlog of handshakes then skips them.
func (c *Client) cancelParallelDials(winner *endpoint, now time.Time) {
	for connection := range c.connections {
		isNeeded := connection.isEstablished || now.Sub(connection.openedAt) < c.getMonitorInterval() ||
			!winner.isHealthy || c.isLeader(connection.endpoint)
		for _, attempt := range connection.attempts {
			if isNeeded {
				break
			}
			isNeeded = attempt.call.route != nil && !slices.Contains(attempt.call.route.replicas, winner)
		}
		if !isNeeded {
			connection.setHealth(connection.endpoint.failureCount == 0)
			c.closeConnection(connection, connection.describeFailure(errSlowHandshake), now)
		}
	}
}

// cancelQueuedDials ends the dials that wait in a queue, once another connection has served all their calls.
func (c *Client) cancelQueuedDials(now time.Time) {
	for connection := range c.connections {
		isNeeded := !connection.isQueued(now) || len(connection.attempts) == 0
		for _, attempt := range connection.attempts {
			isNeeded = isNeeded || !attempt.call.isDone
		}
		if !isNeeded && len(c.connections) > 1 {
			c.closeConnection(connection, connection.describeFailure(errSlowHandshake), now)
		}
	}
}

// locateSuccessor looks up one group of a host that has gone away, so that an idle client learns the address of its
// replacement while a known host is left to give it. One address is enough to find every group later. The delay spreads
// the dials of the host's clients, most of which have another connection by then.
func (c *Client) locateSuccessor(departed *endpoint) {
	if c.isSeekingSuccessor || c.ctx.Err() != nil {
		return
	}
	c.isSeekingSuccessor = true
	c.goroutines.Go(func() {
		sleepFor(c.ctx, rand.N(c.config.ElectionTimeout))
		c.mutex.Lock()
		defer c.unlockAndRunCallbacks()
		c.isSeekingSuccessor = false
		for _, route := range c.routes {
			if slices.Contains(route.replicas, departed) && c.locateThroughReplica(route) {
				return
			}
		}
	})
}

// locateThroughReplica looks up route on a healthy replica, which it dials if necessary. It reports whether one exists.
func (c *Client) locateThroughReplica(route *route) bool {
	source := route.findReplica(func(replica *endpoint) bool { return replica.connection != nil && replica.isHealthy })
	if source == nil {
		source = c.dialHealthyReplica(route, func(*endpoint) bool { return true }, dialForRequest)
	}
	if source != nil {
		route.lookup = lookup{}
		c.locateGroup(route, source, time.Now())
	}
	return source != nil
}
