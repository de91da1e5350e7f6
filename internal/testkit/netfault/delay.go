// Package netfault injects faults into real connections. Every connection has one dialing end, which applies the faults
// of both directions.
package netfault

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// SendBufferBytes is the amount of undelivered data at which Write blocks, as on a full socket buffer.
const SendBufferBytes = 4 << 20

// flushTimeout bounds the write of one delayed segment.
const flushTimeout = 3200 * time.Millisecond

// DelayFunc returns the delay of a segment that is sent now. A connection never calls it concurrently.
type DelayFunc func() time.Duration

// segment is data in flight.
type segment struct {
	data       []byte
	deliveryAt time.Time
	released   <-chan struct{} // if not nil, closed at deliveryAt
	err        error           // of the read that returned an inbound segment
}

// connection delays the data of a socket. While no fault is active, Read and Write go straight to the socket.
type connection struct {
	net.Conn
	distance *Distance // if not nil, it times the outbound segments

	readMutex        sync.Mutex
	drawInboundDelay DelayFunc // called by Read, or by receiveSegments while that runs

	writeMutex sync.Mutex

	mutex                       sync.Mutex
	changed                     chan struct{} // closed and replaced when a field below changes
	drawOutboundDelay           DelayFunc
	queue                       []segment
	queuedBytes                 int
	isFlushing, isClosed        bool
	received                    []segment // read from the socket, not yet delivered
	receivedBytes               int
	isReceiving                 bool
	writeError                  error
	readDeadline, writeDeadline time.Time
}

// AddDelays delays the data of socket, and its close. A delayed segment blocks the bytes behind it.
func AddDelays(socket net.Conn, outbound, inbound DelayFunc) net.Conn {
	return newConnection(socket, outbound, inbound)
}

func newConnection(socket net.Conn, outbound, inbound DelayFunc) *connection {
	return &connection{
		Conn: socket, drawOutboundDelay: outbound, drawInboundDelay: inbound, changed: make(chan struct{}),
	}
}

func (c *connection) notifyLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// waitLocked waits for a change of state or for wakeTime, unless that is zero. It fails if the connection is closed or
// deadline has passed.
func (c *connection) waitLocked(wakeTime, deadline time.Time) error {
	if c.isClosed {
		return net.ErrClosed
	}
	if !deadline.IsZero() {
		if !time.Now().Before(deadline) {
			return os.ErrDeadlineExceeded
		}
		if wakeTime.IsZero() || deadline.Before(wakeTime) {
			wakeTime = deadline
		}
	}
	var timeout <-chan time.Time
	if !wakeTime.IsZero() {
		timeout = time.After(time.Until(wakeTime))
	}
	changed := c.changed
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-changed:
	case <-timeout:
	}
	return nil
}

// Read returns data, or the peer's close, once the inbound link has delivered it.
func (c *connection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.received) == 0 && !c.isReceiving {
		c.mutex.Unlock()
		count, err := c.Conn.Read(buffer)
		delay := c.drawInboundDelay()
		c.mutex.Lock()
		if c.isClosed {
			return 0, net.ErrClosed
		}
		if delay == 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		if c.isReceiving = c.receiveLocked(buffer[:count], delay, err); c.isReceiving {
			go c.receiveSegments()
		}
	}
	for len(c.received) == 0 || time.Now().Before(c.received[0].deliveryAt) {
		var wakeTime time.Time
		if len(c.received) > 0 {
			wakeTime = c.received[0].deliveryAt
		}
		if err := c.waitLocked(wakeTime, c.readDeadline); err != nil {
			return 0, err
		}
	}
	first := &c.received[0]
	count := copy(buffer, first.data)
	first.data = first.data[count:]
	c.receivedBytes -= count
	c.notifyLocked()
	if count == 0 && first.err != nil {
		return 0, first.err
	}
	if len(first.data) == 0 && first.err == nil {
		c.received = c.received[1:]
	}
	return count, nil
}

// receiveLocked queues the result of a read of the socket, and reports whether the next one must be read ahead.
func (c *connection) receiveLocked(data []byte, delay time.Duration, err error) bool {
	isDelayed := delay > 0 || len(c.received) > 0
	if errors.Is(err, os.ErrDeadlineExceeded) { // Read has the same deadline
		err = nil
	}
	c.received = append(c.received, segment{data: bytes.Clone(data), deliveryAt: time.Now().Add(delay), err: err})
	c.receivedBytes += len(data)
	c.notifyLocked()
	return isDelayed && err == nil && len(data) > 0
}

// receiveSegments reads ahead while data is delayed. Otherwise each delay would begin only after the previous one, and
// the inbound direction would be slower than the outbound one.
func (c *connection) receiveSegments() {
	buffer := make([]byte, 64<<10)
	for isReceiving := true; isReceiving; {
		count, err := c.Conn.Read(buffer)
		delay := c.drawInboundDelay()
		c.mutex.Lock()
		isReceiving = c.receiveLocked(buffer[:count], delay, err)
		for isReceiving && c.receivedBytes >= SendBufferBytes {
			isReceiving = c.waitLocked(time.Time{}, time.Time{}) == nil
		}
		c.isReceiving = isReceiving
		c.mutex.Unlock()
	}
}

// Write sends data, or queues it behind the data that the outbound link has not yet delivered.
func (c *connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	isQueued, err := c.enqueueIfDelayed(data)
	switch {
	case err != nil:
		return 0, err
	case isQueued:
		return len(data), nil
	default:
		return c.Conn.Write(data)
	}
}

func (c *connection) enqueueIfDelayed(data []byte) (bool, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedBytes >= SendBufferBytes || c.isClosed {
		if err := c.waitLocked(time.Time{}, c.writeDeadline); err != nil {
			return false, err
		}
	}
	if c.writeError != nil {
		return false, c.writeError
	}
	return c.enqueueLocked(data), nil
}

// enqueueLocked queues data and returns true, unless it can be sent at once.
func (c *connection) enqueueLocked(data []byte) bool {
	delay := c.drawOutboundDelay()
	if delay == 0 && !c.isFlushing {
		return false
	}
	deliveryAt := time.Now().Add(delay)
	c.queue = append(c.queue,
		segment{data: bytes.Clone(data), deliveryAt: deliveryAt, released: c.distance.scheduleRelease(deliveryAt)})
	c.queuedBytes += len(data)
	if !c.isFlushing {
		c.isFlushing = true
		go c.flushQueue()
	}
	return true
}

func (c *connection) flushQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) > 0 {
		next, err := c.queue[0], c.writeError
		c.queue[0], c.queue = segment{}, c.queue[1:]
		c.mutex.Unlock()
		c.distance.waitForDelivery(next)
		if err == nil {
			// The caller's deadline applied to its Write, which has returned. This one releases the goroutine if the
			// peer never reads.
			err = c.Conn.SetWriteDeadline(time.Now().Add(flushTimeout))
		}
		if err == nil && len(next.data) > 0 {
			_, err = c.Conn.Write(next.data)
		}
		c.mutex.Lock()
		c.writeError = err
		c.queuedBytes -= len(next.data)
		c.notifyLocked()
	}
	c.isFlushing = false
	if c.isClosed {
		_ = c.Conn.Close()
	} else if c.writeError == nil {
		c.writeError = c.Conn.SetWriteDeadline(c.writeDeadline)
	}
}

// Close ends local calls at once. The peer sees the close after the queued data, when the outbound link delivers it.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.notifyLocked()
	wasFlushing := c.isFlushing
	switch isQueued := c.enqueueLocked(nil); {
	case wasFlushing:
		return c.Conn.SetReadDeadline(time.Now())
	case isQueued:
		return c.Conn.SetDeadline(time.Now())
	default:
		return c.Conn.Close()
	}
}

// SetDeadline implements net.Conn.
func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.readDeadline = deadline
	c.notifyLocked()
	return c.Conn.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	if c.isFlushing {
		c.notifyLocked()
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}
