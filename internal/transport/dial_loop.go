package transport

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// minRedialDelay keeps a callback that always calls Redial from causing a busy loop.
	minRedialDelay = time.Millisecond
	// backoffDoublingCount failed dials in a row raise the backoff to its limit, Config.Timeout / maxBackoffDivisor. A
	// starting host waits half a timeout for hosts that it does not know, such as a catalog that has moved, to dial it.
	backoffDoublingCount = 4
	maxBackoffDivisor    = 4
	// minKeepaliveWait is the least time that an old connection gets to answer after a new one's handshake.
	minKeepaliveWait = 20 * time.Millisecond
	// stableProbeCount consecutive direct handshakes, one Timeout apart, end the use of a relay.
	stableProbeCount = 3
)

// dialPurpose is the reason for one dial.
type dialPurpose uint8

const (
	purposeNone           dialPurpose = iota
	purposeConnect                    // a lane has no sender
	purposeCheckSender                // the peer is suspected, so the data lane's sender may be dead
	purposeLeaveRelay                 // a sender is relayed, and the direct route may work again
	purposeLeaveLossyLink             // the direct link loses packets
)

type dialTask struct {
	purpose dialPurpose
	lane    *laneState
}

// dialState belongs to the one loop that makes all dials to a peer, in turn. Transport.mutex guards it.
type dialState struct {
	isRunning bool
	wake      chan struct{} // signalled when the next task may have changed
	redial    chan struct{} // signalled when a new dial is likely to succeed
	suspicion chan struct{} // signalled when the peer becomes suspected

	task       dialTask // in progress
	cancelTask context.CancelFunc
	// nextLane is tried first, so that a lane whose dials fail does not starve the others.
	nextLane wire.Lane

	// failureCount dials in a row have failed, the first begun at failingSince and the last ended at failedAt.
	failureCount                    int
	failingSince, failedAt, retryAt time.Time
	// checkDelay is the least time from checkedAt to the next purposeCheckSender.
	checkDelay time.Duration
	checkedAt  time.Time
	// directSuccessCount counts the consecutive successes of purposeLeaveRelay, of which the last ended at probedAt.
	directSuccessCount int
	probedAt           time.Time
	// The one attempt in progress uses these without the mutex. relayCursor indexes peer.members, and stays at one that
	// works. refusalCheckedAt is when a relay last failed to reach the peer after it had refused.
	relayCursor      int
	refusalCheckedAt time.Time
}

func newDialState() dialState {
	return dialState{
		wake: make(chan struct{}, 1), redial: make(chan struct{}, 1), suspicion: make(chan struct{}, 1),
		relayCursor: int(rand.Uint32() >> 16),
	}
}

// selectTask returns the most urgent dial, and the time at which it is due.
func (p *peer) selectTask() (task dialTask, dueAt time.Time) {
	t, d := p.transport, &p.dials
	if t.ctx.Err() != nil {
		return dialTask{}, dueAt
	}
	for offset := range wire.LaneCount {
		l := &p.lanes[(d.nextLane+offset)%wire.LaneCount]
		if l.needsDial() && (task.lane == nil || l.dialAt.Before(task.lane.dialAt) && time.Until(task.lane.dialAt) > 0) {
			task = dialTask{purposeConnect, l}
		}
	}
	data := &p.lanes[wire.LaneData]
	switch {
	case t.isClosing():
	case task.lane != nil:
		dueAt = task.lane.dialAt
		if d.retryAt.After(dueAt) {
			dueAt = d.retryAt
		}
	case p.needsSenderCheck():
		return dialTask{purposeCheckSender, data}, d.checkedAt.Add(d.checkDelay)
	case p.quality.isRerouteDue:
		return dialTask{purposeLeaveLossyLink, data}, dueAt
	case p.isRelayed():
		return dialTask{purposeLeaveRelay, data}, d.probedAt.Add(t.config.Timeout)
	}
	return task, dueAt
}

// isDialSlow reports whether the latest dial has failed, or the one in progress needs its probes.
func (p *peer) isDialSlow() bool {
	d := &p.dials
	return d.failureCount > 0 || d.task.lane != nil && time.Since(d.failingSince) >= p.transport.config.Timeout/2
}

func (p *peer) needsSenderCheck() bool {
	return p.transport.config.EnableRelays && p.isGroupPeer && p.isSuspected()
}

// isTaskObsolete reports whether the dial in progress is no longer needed, or holds up a more urgent one.
func (p *peer) isTaskObsolete() bool {
	switch task := p.dials.task; task.purpose {
	case purposeConnect:
		return !task.lane.needsDial()
	case purposeCheckSender:
		return task.lane.sender != nil && !p.needsSenderCheck()
	case purposeLeaveRelay:
		next, _ := p.selectTask()
		return next.purpose != purposeLeaveRelay
	default:
		return false
	}
}

// updateDials starts, wakes or interrupts the dial loop after a change of p. The caller holds Transport.mutex.
func (p *peer) updateDials() {
	if task, _ := p.selectTask(); task.purpose != purposeNone {
		p.startDials()
	}
	if p.isTaskObsolete() {
		p.dials.cancelTask()
	}
}

func (p *peer) startDials() {
	t := p.transport
	signal(p.dials.wake)
	if !p.dials.isRunning {
		p.dials.isRunning = true
		t.flushingCount++
		t.goroutines.Go(p.runDials)
	}
}

// runDials runs until no dial is needed.
func (p *peer) runDials() {
	t, d := p.transport, &p.dials
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for task, dueAt := p.selectTask(); task.purpose != purposeNone; task, dueAt = p.selectTask() {
		if delay := time.Until(dueAt); delay > 0 {
			t.runUnlocked(func() {
				select {
				case <-time.After(delay):
				case <-d.wake:
				case <-t.closing:
				}
			})
			continue
		}
		ctx, cancel := context.WithCancel(t.ctx)
		d.task, d.cancelTask = task, cancel
		switch task.purpose {
		case purposeLeaveRelay:
			p.probeDirectRoute(ctx)
		case purposeLeaveLossyLink:
			p.leaveLossyLink(ctx, task.lane)
		default:
			p.connectLane(ctx, task)
		}
		d.task = dialTask{}
		cancel()
	}
	d.isRunning = false
	t.finishFlushing()
}

// connectLane dials the lane of task, and makes the result its sender unless it has one that works. Like
// probeDirectRoute, it is called with Transport.mutex, and releases that while it waits.
func (p *peer) connectLane(ctx context.Context, task dialTask) {
	t, d, l := p.transport, &p.dials, task.lane
	previous, startedAt := l.sender, time.Now()
	if d.failureCount == 0 {
		d.failingSince = startedAt
	}
	d.nextLane = (l.index + 1) % wire.LaneCount
	var next *connection
	var failures []error
	var isPreviousSilent bool
	t.runUnlocked(func() {
		isSilent := previous.watchSilence()
		next, failures = p.dialRoutes(ctx, l.index)
		isPreviousSilent = next != nil && isSilent(next)
	})
	if previous != nil {
		p.delayNextCheck()
	}
	switch {
	case next == nil && l.sender == nil && ctx.Err() == nil:
		p.recordFailure(startedAt, failures)
	case next == nil && t.ctx.Err() != nil:
		p.dropQueues()
	case next == nil:
	case l.sender == nil || l.sender == previous && isPreviousSilent:
		p.useConnection(l, next)
	default:
		t.runUnlocked(next.discardConnection)
	}
}

// watchSilence returns a function that reports whether c, which may be nil, stays silent after next has connected. The
// acceptor of a new connection sends a keepalive on the old ones, so a peer that was paused or slow keeps its connection.
func (c *connection) watchSilence() (isSilent func(next *connection) bool) {
	if c == nil {
		return func(*connection) bool { return false }
	}
	readBytes := c.socket.readBytes.Load()
	c.isActive.Store(false)
	return func(next *connection) bool {
		frameEndBytes := c.frameEndBytes.Load()
		waitForTimer(c.ctx, max(next.handshakeTime, minKeepaliveWait))
		// Input alone proves only the direction from the peer.
		isConfirmed := c.socket.readBytes.Load() != readBytes && c.confirmedBytes.Load() >= frameEndBytes
		return !isConfirmed && !c.isActive.Load() && !c.isDelivering.Load()
	}
}

// delayNextCheck doubles the time between checks, across suspicions, unless the previous check is long past.
func (p *peer) delayNextCheck() {
	d, timeout := &p.dials, p.transport.config.Timeout
	if time.Since(d.checkedAt) > 2*timeout {
		d.checkDelay = 0
	}
	d.checkDelay, d.checkedAt = min(max(2*d.checkDelay, minKeepaliveWait), timeout), time.Now()
}

// useConnection makes next, which this host has dialed, the sender of l.
func (p *peer) useConnection(l *laneState, next *connection) {
	t, d := p.transport, &p.dials
	// The lanes share one route. If that of l is dead, the others would take a whole silence timeout to notice.
	isRouteDead := l.sender != nil
	hasBecomeLossy := isRouteDead && l.sender.relay == 0 && p.recordStall()
	for sender := range p.listSenders {
		if isRouteDead || next.relay != 0 && sender.relay == 0 && l.index != wire.LaneBulk {
			sender.lane.replaceSender()
		}
	}
	if next.relay != 0 {
		d.directSuccessCount, d.probedAt = 0, time.Now()
	} else {
		p.recordDialedAddress(next)
	}
	// replaceSender may have adopted a connection of the peer.
	if l.sender != nil || hasBecomeLossy && next.relay == 0 {
		t.runUnlocked(next.discardConnection)
		return
	}
	l.addConnection(next)
	l.attachSender(next)
	t.goroutines.Go(next.serveConnection)
	t.runUnlocked(func() { t.closeOutdatedConnections(p.id, []*connection{next}) })
}

// recordFailure drops the waiting frames, sets the backoff, and reports the failed dial. The backoff counts from
// startedAt, so that a dial is always in progress during a cut.
func (p *peer) recordFailure(startedAt time.Time, failures []error) {
	t, d := p.transport, &p.dials
	p.dropQueues()
	backoff := (t.config.Timeout / maxBackoffDivisor) >> max(backoffDoublingCount-d.failureCount, 0)
	d.failureCount++
	d.failedAt = time.Now()
	d.retryAt = startedAt.Add(backoff/2 + rand.N(backoff/2+1))
	if len(d.redial) > 0 { // the failure may precede the request
		p.endBackoff()
	}
	downtime := time.Since(d.failingSince)
	t.runUnlocked(func() { p.reportDialFailures(failures, downtime) })
}

func (p *peer) dropQueues() {
	for index := range p.lanes {
		p.lanes[index].isRedialDue = false
		p.lanes[index].dropQueue()
	}
}

func (p *peer) endBackoff() { p.dials.retryAt = p.dials.failedAt.Add(minRedialDelay) }

// probeDirectRoute dials the peer directly, and ends the relayed senders once that has worked often enough.
func (p *peer) probeDirectRoute(ctx context.Context) {
	t, d := p.transport, &p.dials
	dialCount, isWorking := 1, false
	if p.isLinkLossy() {
		dialCount = lossyProbeDialCount
	}
	t.runUnlocked(func() { isWorking = p.checkDirectLink(ctx, dialCount) })
	d.probedAt = time.Now()
	if d.directSuccessCount++; !isWorking {
		d.directSuccessCount = 0
	}
	for sender := range p.listSenders {
		if sender.relay != 0 && d.directSuccessCount >= stableProbeCount {
			p.quality.isLossy = false
			sender.endGracefully()
		}
	}
}

// waitForTimer sleeps for delay, and returns false if ctx is done first.
func waitForTimer(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
