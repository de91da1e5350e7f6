package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxCallBytes bounds the time for which one system call delays a garbage collection.
const maxCallBytes = 256 << 10

type conn struct {
	net.Conn
	socket      syscall.RawConn
	read, write transfer
}

// transfer holds the arguments and results of one direction, so that a call allocates no closure.
type transfer struct {
	mutex     sync.Mutex
	data      []byte
	doneBytes int
	errno     syscall.Errno
	attempt   func(descriptor uintptr) (isDone bool)
}

// Wrap returns a connection that behaves like original. Only a *net.TCPConn is wrapped: another type may embed one
// and buffer what it reads.
func Wrap(original net.Conn) net.Conn {
	tcpConn, isTCP := original.(*net.TCPConn)
	if !isTCP {
		return original
	}
	socket, err := tcpConn.SyscallConn()
	if err != nil {
		return original
	}
	c := &conn{Conn: original, socket: socket}
	c.read.attempt, c.write.attempt = c.read.attemptRead, c.write.attemptWrite
	return c
}

func (c *conn) Read(output []byte) (int, error) {
	size, err := c.read.run(c.socket.Read, "read", output)
	annotateRead(output[:size])
	if size == 0 && err == nil && len(output) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *conn) Write(data []byte) (int, error) {
	annotateWrite(data)
	return c.write.run(c.socket.Write, "write", data)
}

func (t *transfer) run(poll func(func(uintptr) bool) error, name string, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.doneBytes, t.errno = data, 0, 0
	err := poll(t.attempt)
	t.data = nil
	if err == nil && t.errno != 0 {
		err = os.NewSyscallError(name, t.errno)
	}
	return t.doneBytes, err
}

func (t *transfer) attemptRead(descriptor uintptr) (isDone bool) {
	t.runSystemCall(syscall.SYS_READ, descriptor)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) attemptWrite(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.errno == 0 && t.doneBytes < len(t.data); {
		t.runSystemCall(syscall.SYS_WRITE, descriptor)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) runSystemCall(number, descriptor uintptr) {
	var size uintptr
	remaining := t.data[t.doneBytes:]
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		size, _, t.errno = syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(&remaining[0])),
			uintptr(min(len(remaining), maxCallBytes)))
	}
	if t.errno == 0 {
		t.doneBytes += int(size)
	}
}
