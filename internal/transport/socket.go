package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

const maxTLSBatchBytes = 256 << 10

// socket is the connection below TLS. It counts bytes there, so that part of a TLS record counts as progress. It is
// also the layer to close, because tls.Conn.Close can block.
type socket struct {
	net.Conn
	tcp syscall.RawConn // nil unless Conn is a plain TCP connection
	// writtenBytes includes a write in progress.
	readBytes, writtenBytes atomic.Uint64

	mutex     sync.Mutex // crypto/tls also writes alerts from the reading goroutine
	isCorking bool
	records   buffer
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: rawio.Wrap(conn)}
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		s.tcp, _ = tcpConn.SyscallConn()
	}
	s.useDescriptor(shortenRetransmissionTimeout)
	return s
}

// useDescriptor calls use if s is an open TCP socket.
func (s *socket) useDescriptor(use func(descriptor uintptr)) {
	if s.tcp != nil {
		_ = s.tcp.Control(use)
	}
}

func (s *socket) Read(output []byte) (int, error) {
	size, err := s.Conn.Read(output)
	s.readBytes.Add(uint64(size))
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if s.isCorking {
		defer s.mutex.Unlock()
		s.records.reserve(len(data))
		s.records.data = append(s.records.data, data...)
		return len(data), nil
	}
	s.mutex.Unlock()
	s.writtenBytes.Add(uint64(len(data)))
	return s.Conn.Write(data)
}

func (s *socket) setCorking(isCorking bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCorking = isCorking
}

// writeBatch writes data to stream, which is s or a TLS connection over s. It joins TLS records, for each of which
// crypto/tls would make a system call.
func (s *socket) writeBatch(stream io.Writer, data []byte) (err error) {
	if stream == s {
		_, err = s.Write(data)
		return err
	}
	for len(data) > 0 && err == nil {
		size := min(len(data), maxTLSBatchBytes)
		s.setCorking(true)
		_, err = stream.Write(data[:size])
		s.setCorking(false)
		if err == nil {
			_, err = s.Write(s.records.data)
		}
		s.records.reset()
		data = data[size:]
	}
	return err
}

// abort closes the connection, which unblocks every read and write. It may be called repeatedly.
func (s *socket) abort() { _ = s.Close() }

// isDisconnect reports whether err means that the other side refused, reset or closed the connection.
func isDisconnect(err error) bool {
	for _, cause := range []error{
		syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe,
	} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// signal wakes the receiver of a channel with capacity 1.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
