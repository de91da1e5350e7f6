package remote

import (
	"fmt"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/timing"
)

// The monitor counts its own checks instead of reading the clock, so a pause of the client's process is one check.
const (
	checksPerElectionTimeout = 20
	// stalledCheckLimit is the number of checks without a successful reply after which a host is unhealthy.
	stalledCheckLimit = checksPerElectionTimeout / 4
	// maxStalledCheckLimit is what slow replies raise that to. A running host answers within it.
	maxStalledCheckLimit = 2 * checksPerElectionTimeout
	// A slow reply has about a third of its weight after latencyDecayTime, but at least minLatencyDecayCount and at most
	// maxLatencyDecayCount quick replies. A shorter memory misses the tail of slow hosts, and each miss costs a handshake.
	minLatencyDecayCount, maxLatencyDecayCount = 8, 32
	latencyDecayTime                           = 16 * timing.ET
	// silentCheckLimit is the number of checks without any reply after which a connection is closed. A running host
	// answers every request within two election timeouts.
	silentCheckLimit = 3 * checksPerElectionTimeout
	// handshakeCheckLimit replaces that while a connection waits in a host's backlog. A new one would start at its end.
	handshakeCheckLimit = 2 * silentCheckLimit
	// lateChecksPerCheck is the number of late checks that count as one.
	lateChecksPerCheck = 4
)

// monitor paces the checks of the connections. It is stopped while there is nothing to check.
type monitor struct {
	ticker    *time.Ticker
	isRunning bool
	checks    checkCounter
	// stride is the number of checks that the next tick stands for, and quietCount counts those since the last success.
	stride, quietCount int
	// recentLatency is a decaying maximum over the attempts that have completed calls, of which the last did so at completedAt.
	recentLatency time.Duration
	completedAt   time.Time
	// slowReplyAt is when the last of those that took over half of WatchTimeout did so.
	slowReplyAt time.Time
	// failingSince, if it is after completedAt, is the first stall or failed attempt since then.
	failingSince time.Time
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

func (c *Client) startMonitor(now time.Time) {
	if m := &c.monitor; !m.isRunning {
		m.isRunning, m.quietCount = true, 0
		c.setStride(1, now)
	}
}

func (c *Client) areAllConnectionsQueued(now time.Time) bool {
	for connection := range c.connections {
		if !connection.isQueued(now) {
			return false
		}
	}
	return len(c.connections) > 0
}

// resumeChecks follows the end of a connection's wait in a queue.
func (c *Client) resumeChecks(now time.Time) {
	if c.monitor.isRunning && c.monitor.stride > stalledCheckLimit {
		c.setStride(stalledCheckLimit, now)
	}
}

func (c *Client) setStride(stride int, now time.Time) {
	m := &c.monitor
	m.stride, m.checks.interval, m.checks.previousAt = stride, time.Duration(stride)*c.getMonitorInterval(), now
	m.ticker.Reset(m.checks.interval)
}

// recordCompletion notes the latency of the attempt that has completed a call.
func (c *Client) recordCompletion(latency time.Duration, now time.Time) {
	m := &c.monitor
	decayCount := latencyDecayTime.ToDuration(c.config.ElectionTimeout) / max(now.Sub(m.completedAt), 1)
	decayCount = min(max(decayCount, minLatencyDecayCount), maxLatencyDecayCount)
	// Such a latency also delays the failover of watches.
	if 2*m.recentLatency > c.config.WatchTimeout {
		decayCount = minLatencyDecayCount
	}
	if 2*latency > c.config.WatchTimeout {
		m.slowReplyAt = now
	}
	m.recentLatency, m.completedAt = max(latency, m.recentLatency-m.recentLatency/decayCount), now
	c.resetQuietCount(now)
}

// recordHostFailure follows a stall, or the failure of an attempt that might succeed on another host.
func (c *Client) recordHostFailure(now time.Time) {
	if m := &c.monitor; !m.failingSince.After(m.completedAt) {
		m.failingSince = now
	}
	c.extendParallelDials(now)
}

// resetQuietCount makes the monitor check at its full rate until a failover would be due.
func (c *Client) resetQuietCount(now time.Time) {
	if c.monitor.quietCount = 0; c.monitor.stride > 1 {
		c.setStride(1, now)
	}
}

// getSilenceTimeout returns the time without input after which the watches of a connection move. Hosts that are short of CPU
// time send their heartbeats late too. A client that only watches completes no calls, so a slow reply counts for a limited time.
func (c *Client) getSilenceTimeout(now time.Time) time.Duration {
	if now.Sub(c.monitor.slowReplyAt) > failureLifetime.ToDuration(c.config.ElectionTimeout) {
		return c.config.WatchTimeout
	}
	return max(c.config.WatchTimeout, c.getStallTimeout())
}

// getStalledCheckLimit returns the number of checks without a success after which a host is unhealthy. It follows the
// latency, as TCP's retransmission timeout does. When all hosts are slow, thousands of clients with one request each
// would otherwise all dial another host, probe the first and send the request twice, and so keep the hosts slow.
func (c *Client) getStalledCheckLimit() int {
	// Hosts that have completed nothing for that long are no longer merely slow, and the client has several to try.
	if m := &c.monitor; m.failingSince.After(m.completedAt) && time.Since(m.failingSince) > maxStalledCheckLimit*c.getMonitorInterval() {
		return stalledCheckLimit
	}
	return min(max(int(2*c.monitor.recentLatency/c.getMonitorInterval()), stalledCheckLimit), maxStalledCheckLimit)
}

func (c *Client) getStallTimeout() time.Duration {
	return time.Duration(c.getStalledCheckLimit()) * c.getMonitorInterval()
}

// isStalled allows for slow replies only from a host that is still healthy.
func (c *Client) isStalled(connection *clientConnection) bool {
	return connection.stalledCheckCount > stalledCheckLimit &&
		(!connection.endpoint.isHealthy || connection.stalledCheckCount > c.getStalledCheckLimit())
}

// stopTimersIfIdle spares a client that sends a few requests a second two wake-ups for each.
func (c *Client) stopTimersIfIdle(now time.Time) {
	if c.inFlightCount > 0 || len(c.blockedRoutes) > 0 {
		return
	}
	for connection := range c.connections {
		if connection.isWaiting() {
			return
		}
	}
	c.hedgedRequests.dropCandidates()
	c.monitor.isRunning = false
	if c.closeSurplusConnections(now) {
		c.monitor.ticker.Reset(c.getIdleTimeout())
	} else {
		c.monitor.ticker.Stop()
	}
}

func (c *Client) runTimers() {
	defer c.monitor.ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.monitor.ticker.C:
			c.runChecks()
		case <-c.retryTimer.C:
			c.handleRetryTimer()
		case <-c.hedgedRequests.timer.C:
			c.sendHedgedRequests()
		}
	}
}

func (c *Client) runChecks() {
	c.mutex.Lock()
	defer c.unlockAndRunCallbacks()
	now := time.Now()
	c.checkBlockedRoutes()
	m := &c.monitor
	if m.checks.countCheck(now) {
		c.checkConnections()
		if m.stride > 1 || m.checks.count%stalledCheckLimit == 0 {
			for connection := range c.connections {
				if !c.isStalled(connection) {
					c.reviewAttempts(connection, now)
				}
			}
			c.cancelQueuedDials(now)
			c.closeSurplusConnections(now)
		}
	}
	// After its first failover, a client with few requests has no need for frequent checks.
	stride := 1
	if m.quietCount++; m.quietCount > stalledCheckLimit && c.inFlightCount < callsPerBackoffShare {
		if stride = stalledCheckLimit; c.areAllConnectionsQueued(now) {
			stride = checksPerElectionTimeout
		}
	}
	if stride != m.stride {
		c.setStride(stride, now)
	}
	c.stopTimersIfIdle(now)
}

// checkConnections detects hosts that are paused, unreachable, or cut off from their peers.
func (c *Client) checkConnections() {
	// All stalled hosts are marked before any request moves, so that none moves from one of them to another.
	var stalled []*clientConnection
	now := time.Now()
	for connection := range c.connections {
		if connection.creditTransfers(); !connection.isWaiting() {
			continue
		}
		if connection.isQueued(now) {
			connection.silentCheckCount, connection.stalledCheckCount = 0, 0
			continue
		}
		connection.silentCheckCount += c.monitor.stride
		if connection.isEstablished {
			connection.unansweredCheckCount += c.monitor.stride
			c.probeBesideQuery(connection, now)
		}
		if connection.stalledCheckCount += c.monitor.stride; c.isStalled(connection) {
			connection.setHealth(false)
			c.recordHostFailure(now)
			stalled = append(stalled, connection)
		}
	}
	for _, connection := range stalled {
		limit := silentCheckLimit
		if !connection.isEstablished && connection.isDialled.Load() {
			limit = handshakeCheckLimit
		}
		isSilent := connection.silentCheckCount > limit
		if !isSilent { // a reply may wait behind events, so they extend the limit, but only once
			limit += int(c.config.RetryTimeout / c.getMonitorInterval())
		}
		if isSilent || connection.unansweredCheckCount > limit {
			err := fmt.Errorf("%w: no reply for %v", termraft.ErrTimeout, time.Duration(limit)*c.getMonitorInterval())
			if cause := c.describeDial(connection); cause != nil {
				err = fmt.Errorf("%w: %w", err, cause)
			}
			c.failConnection(connection, err)
		} else {
			c.reviewAttempts(connection, now)
		}
	}
}

// creditTransfers keeps a large transfer from counting as silence. One of a request leaves the host stalled, so that
// the requests behind it move to another connection.
func (n *clientConnection) creditTransfers() {
	if n.hasReadChunk.Swap(false) {
		n.silentCheckCount, n.stalledCheckCount, n.unansweredCheckCount = 0, 0, 0
	}
	if n.hasWrittenChunk.Swap(false) {
		n.silentCheckCount, n.unansweredCheckCount = 0, 0
	}
	if n.hasInput.Swap(false) && n.isEstablished {
		n.silentCheckCount = 0
	}
}

// mayBeTransferring reports whether the request of call may still be on its way, so that a duplicate would only share
// the link with it. After a report of progress, the next chunk has half an election timeout. Without reports, socket
// buffers hide the end of a transfer, which gets a share of silentCheckLimit by its size.
func (c *Client) mayBeTransferring(n *clientConnection, call *call, now time.Time) bool {
	size := len(call.request.Data)
	return size > chunkBytes && now.Sub(n.progressReportedAt) < c.config.ElectionTimeout/2 ||
		n.isEstablished && n.silentCheckCount < size*silentCheckLimit/MaxRequestBytes
}
