package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const minRedialDelay = time.Millisecond

type frameQueue struct {
	buffer
	frameCount uint64
}

// sender owns the queue and the successive outbound connections of one route.
type sender struct {
	route
	transport   *Transport
	wake        chan struct{} // signalled after any change that the sender's goroutine must act on
	redial      chan struct{} // signalled when a new dial is likely to succeed
	suspicion   chan struct{} // signalled when the peer becomes suspected
	connection  atomic.Pointer[outbound]
	replacement atomic.Pointer[outbound] // established, and served once connection has ended
	// remainingCheckCount is the number of route checks that are due without a suspicion.
	remainingCheckCount atomic.Int64

	mutex         sync.Mutex
	queue         frameQueue
	idleTime      time.Duration // since the last Send
	oversizeBytes int           // of a dropped frame that is not yet logged
}

// enqueueFrame queues or drops frame, and reports whether the sender must be woken. The caller holds s.mutex.
func (s *sender) enqueueFrame(frame []byte) bool {
	config, size := &s.transport.config, frameHeaderBytes+len(frame)
	s.idleTime = 0
	switch {
	case len(frame) > config.MaxFrameBytes:
		s.oversizeBytes = len(frame)
		s.transport.framesDropped.Add(1)
		return true
	case s.queue.frameCount > 0 && len(s.queue.data)+size > config.MaxQueueBytes:
		s.transport.framesDropped.Add(1)
		return false
	}
	s.queue.reserve(size)
	s.queue.data = appendFrame(s.queue.data, frame)
	s.queue.frameCount++
	return s.queue.frameCount == 1
}

// isIdle reports whether the connection should be closed. The bulk lane is needed only during a snapshot transfer.
// The caller holds s.mutex.
func (s *sender) isIdle() bool {
	return s.idleTime >= idleTimeout || s.lane == wire.LaneBulk && s.idleTime >= bulkIdleTimeout
}

// swapQueue exchanges the queue with batch, which is empty, and reports whether the sender is idle.
func (s *sender) swapQueue(batch *frameQueue) (isIdle bool) {
	s.mutex.Lock()
	if s.queue.frameCount > 0 {
		s.queue, *batch = *batch, s.queue
	}
	isIdle, oversizeBytes := s.isIdle(), s.oversizeBytes
	s.oversizeBytes = 0
	s.mutex.Unlock()
	if oversizeBytes > 0 {
		s.transport.warnings.logWarning("dropped an oversize frame", s.peer,
			"bytes", oversizeBytes, "limit", s.transport.config.MaxFrameBytes)
	}
	return isIdle
}

func (s *sender) dropQueue() {
	var batch frameQueue
	s.swapQueue(&batch)
	s.transport.framesDropped.Add(batch.frameCount)
}

func (s *sender) hasFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.frameCount > 0
}

// retireIfUnused removes s from the transport, and returns true, if its queue is empty and it is idle or closing.
func (s *sender) retireIfUnused() bool {
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnused := s.queue.frameCount == 0 && (s.isIdle() || s.transport.isClosing())
	if isUnused {
		delete(s.transport.senders, s.route)
	}
	return isUnused
}

func (s *sender) handleTick(interval time.Duration) {
	s.mutex.Lock()
	s.idleTime += interval
	isIdle := s.isIdle()
	s.mutex.Unlock()
	if isIdle {
		signal(s.wake)
	}
	if connection := s.connection.Load(); connection != nil {
		connection.handleTick(interval)
	}
}

func (s *sender) closeOutdatedConnection() {
	connection := s.connection.Load()
	if connection == nil {
		return
	}
	if !slices.Contains(s.transport.config.GetAddresses(cmp.Or(connection.relay, s.peer)), connection.address) {
		connection.cancel(errAddressChanged)
	}
}

// runConnections dials and serves one connection after another, until the sender retires.
func (s *sender) runConnections() {
	t := s.transport
	maxDelay := t.config.Timeout / 10
	var delay, silenceTimeout time.Duration
	var lastLoss time.Time
	connectedAt := time.Now()
	isFirstDial := true
	defer func() { s.replacement.Load().discardConnection() }()
	for !s.retireIfUnused() {
		var failures []error
		connection := s.replacement.Swap(nil)
		if connection == nil {
			connection, failures = s.dialRoutes(isFirstDial)
		}
		isFirstDial = connection != nil
		if connection == nil {
			s.dropQueue()
			s.reportDialFailures(failures, time.Since(connectedAt))
			if len(s.redial) > 0 && !t.isClosing() { // a callback that always calls Redial must not cause a busy loop
				time.Sleep(minRedialDelay)
			}
			delay, silenceTimeout = min(max(2*delay, minRedialDelay), maxDelay), 0
			s.waitForDelay(delay)
			if !s.waitForDemand() {
				return
			}
			continue
		}
		if !connection.isProbe { // the peer answered the first dial, so any preceding silence was only slowness
			connection.silenceTimeout = max(connection.silenceTimeout, silenceTimeout)
		}
		initialSilenceTimeout := connection.silenceTimeout
		err := s.serveConnection(connection)
		delay, silenceTimeout = 0, 0
		switch {
		case errors.Is(err, errSilent):
			silenceTimeout = raiseSilenceTimeout(initialSilenceTimeout, t.config.Timeout)
			t.warnings.logWarning("redialing a silent connection", s.peer,
				"lane", s.lane, "address", connection.address)
		case errors.Is(err, errBadFrame):
			t.warnings.logWarning("closed an outbound connection", s.peer, "lane", s.lane, "error", err)
		}
		// Redial at once, even with nothing to send, to learn whether the peer is down; but not in a busy loop.
		if s.replacement.Load() == nil {
			s.waitForDelay(time.Until(lastLoss.Add(maxDelay)))
		}
		lastLoss = time.Now()
		connectedAt = lastLoss
	}
}

// waitForDelay sleeps, but returns early on a redial request, which it leaves pending, or on Close.
func (s *sender) waitForDelay(delay time.Duration) {
	if delay <= 0 {
		return
	}
	select {
	case <-time.After(delay):
	case <-s.transport.closing:
	case <-s.redial:
		signal(s.redial)
	}
}

// waitForDemand waits for a frame or a redial request. It returns false if the sender has retired instead.
func (s *sender) waitForDemand() bool {
	for !s.hasFrames() {
		if s.retireIfUnused() {
			return false
		}
		select {
		case <-s.wake:
		case <-s.redial:
			return true
		}
	}
	return true
}

// serveConnection writes queued frames until the connection fails or is unused, closes it, and returns the cause.
func (s *sender) serveConnection(connection *outbound) error {
	t := s.transport
	ctx := connection.ctx
	cancel := connection.cancel
	context.AfterFunc(ctx, func() {
		signal(s.wake)
		connection.socket.abort()
	})
	s.connection.Store(connection)
	s.closeOutdatedConnection()
	var readerWait sync.WaitGroup
	readerWait.Go(func() { connection.cancel(connection.readKeepalives()) })
	if t.config.EnableRelays {
		readerWait.Go(func() { s.monitorRoute(connection) })
	}

	var batch frameQueue
	for ctx.Err() == nil {
		isClosing := t.isClosing() // read before the queue, which receives no frame afterwards
		isUnused := s.replacement.Load() != nil || s.swapQueue(&batch)
		switch {
		case batch.frameCount > 0:
			if connection.encode != nil {
				s.encodeBatch(&batch, connection.encode)
			}
			if err := connection.socket.writeBatch(connection.stream, batch.data); err != nil {
				t.framesDropped.Add(batch.frameCount)
				cancel(err)
			} else {
				t.bytesSent.Add(uint64(len(batch.data)))
			}
			batch.reset()
			batch.frameCount = 0
		case !isClosing && !isUnused:
			<-s.wake
		case connection.hasUnconfirmedBytes():
			// Closing now could reset the connection, which discards what the peer has not read.
			if _, err := connection.stream.Write(appendFrameHeader(nil, endOfStreamLength, 0)); err == nil {
				<-ctx.Done()
			}
			cancel(nil)
		default:
			cancel(nil)
		}
	}
	s.connection.Store(nil)
	connection.socket.abort()
	readerWait.Wait()
	return context.Cause(ctx)
}
