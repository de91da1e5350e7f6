package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is how much a connection holds in each direction before Write blocks.
const bufferBytes = 256 << 10

type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) isExceeded() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

// endpoint is one end of a connection.
type endpoint struct {
	network *Network
	peer    *endpoint
	inbound direction
	changed *sync.Cond // shared with peer; its lock guards the fields below

	input                       bytes.Buffer
	arrivedBytes                int // the prefix of input that a cut no longer holds
	isCut, isStalled            bool
	isClosed, isAborted         bool
	isWriting                   bool
	readDeadline, writeDeadline deadline
}

func newEndpointPair(network *Network, from, to string) (client, server *endpoint) {
	changed := sync.NewCond(new(sync.Mutex))
	client = &endpoint{network: network, inbound: direction{to, from}, changed: changed}
	server = &endpoint{network: network, inbound: direction{from, to}, changed: changed, peer: client}
	client.peer = server
	return client, server
}

func (e *endpoint) updateState(update func()) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	update()
	e.publishInput()
}

// publishInput makes the input readable unless it is held, and wakes all waiters.
func (e *endpoint) publishInput() {
	if e.isReachable() {
		e.arrivedBytes = e.input.Len()
	}
	e.changed.Broadcast()
}

func (e *endpoint) isReachable() bool { return !e.isCut && !e.isStalled }

// checkState returns the error that ends a read or write with the given deadline, or nil.
func (e *endpoint) checkState(operation string, limit *deadline) error {
	switch {
	case e.isClosed:
		return makeError(operation, e.RemoteAddr(), net.ErrClosed)
	case e.isAborted || e.peer.isAborted && e.isReachable():
		return makeError(operation, e.RemoteAddr(), syscall.ECONNRESET)
	case limit.isExceeded():
		return makeError(operation, e.RemoteAddr(), os.ErrDeadlineExceeded)
	}
	return nil
}

func (e *endpoint) Read(output []byte) (int, error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for {
		switch err := e.checkState("read", &e.readDeadline); {
		case err != nil || len(output) == 0:
			return 0, err
		case e.arrivedBytes > 0:
			size := copy(output, e.input.Next(min(len(output), e.arrivedBytes)))
			e.arrivedBytes -= size
			e.changed.Broadcast()
			return size, nil
		case e.peer.isClosed && e.isReachable():
			return 0, io.EOF
		}
		e.changed.Wait()
	}
}

func (e *endpoint) Write(data []byte) (int, error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for e.isWriting { // concurrent writes do not interleave
		e.changed.Wait()
	}
	e.isWriting = true
	defer func() {
		e.isWriting = false
		e.changed.Broadcast()
	}()
	for written := 0; ; e.changed.Wait() {
		if err := e.checkState("write", &e.writeDeadline); err != nil {
			return written, err
		}
		if e.peer.isClosed && e.isReachable() {
			return written, makeError("write", e.RemoteAddr(), syscall.EPIPE)
		}
		if size := min(len(data)-written, bufferBytes-e.peer.input.Len()); size > 0 {
			e.peer.input.Write(data[written : written+size])
			e.peer.publishInput()
			written += size
		}
		if written == len(data) {
			return written, nil
		}
	}
}

func (e *endpoint) Close() (err error) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	delete(e.network.endpoints, e)
	e.updateState(func() {
		if e.isClosed {
			err = makeError("close", e.RemoteAddr(), net.ErrClosed)
		}
		e.isClosed = true
		e.resetDeadline(&e.readDeadline, time.Time{})
		e.resetDeadline(&e.writeDeadline, time.Time{})
	})
	return err
}

func (e *endpoint) LocalAddr() net.Addr  { return address(e.inbound.to) }
func (e *endpoint) RemoteAddr() net.Addr { return address(e.inbound.from) }

func (e *endpoint) SetDeadline(limit time.Time) error {
	return e.setDeadlines(limit, &e.readDeadline, &e.writeDeadline)
}

func (e *endpoint) SetReadDeadline(limit time.Time) error {
	return e.setDeadlines(limit, &e.readDeadline)
}

func (e *endpoint) SetWriteDeadline(limit time.Time) error {
	return e.setDeadlines(limit, &e.writeDeadline)
}

func (e *endpoint) setDeadlines(limit time.Time, deadlines ...*deadline) (err error) {
	e.updateState(func() {
		if e.isClosed {
			err = makeError("set deadline", e.RemoteAddr(), net.ErrClosed)
			return
		}
		for _, d := range deadlines {
			e.resetDeadline(d, limit)
		}
	})
	return err
}

func (e *endpoint) resetDeadline(d *deadline, limit time.Time) {
	if d.timer != nil {
		d.timer.Stop()
	}
	*d = deadline{time: limit}
	if !limit.IsZero() {
		d.timer = time.AfterFunc(time.Until(limit), func() { e.updateState(func() {}) })
	}
}
