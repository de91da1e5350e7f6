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
}

// connection delays the data of a socket. While no fault is active, Read and Write go straight to the socket.
type connection struct {
	net.Conn

	readMutex        sync.Mutex
	drawInboundDelay DelayFunc
	held             segment // read from the socket, not yet delivered
	heldError        error

	writeMutex sync.Mutex

	mutex                       sync.Mutex
	changed                     chan struct{} // closed and replaced when a field below changes
	drawOutboundDelay           DelayFunc
	queue                       []segment
	queuedBytes                 int
	isFlushing, isClosed        bool
	writeError                  error
	readDeadline, writeDeadline time.Time
}

// AddDelays delays the data of socket, and its close. A delayed segment blocks the bytes behind it.
func AddDelays(socket net.Conn, outbound, inbound DelayFunc) net.Conn {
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
	if len(c.held.data) == 0 && c.heldError == nil {
		count, err := c.Conn.Read(buffer)
		c.mutex.Lock()
		isClosed := c.isClosed
		c.mutex.Unlock()
		if isClosed {
			return 0, net.ErrClosed
		}
		delay := c.drawInboundDelay()
		if delay == 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
		c.held, c.heldError = segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for time.Now().Before(c.held.deliveryAt) {
		if err := c.waitLocked(c.held.deliveryAt, c.readDeadline); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, c.held.data)
	if c.held.data = c.held.data[count:]; count > 0 {
		return count, nil
	}
	return 0, c.heldError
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
	c.queue = append(c.queue, segment{bytes.Clone(data), time.Now().Add(delay)})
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
		time.Sleep(time.Until(next.deliveryAt))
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
