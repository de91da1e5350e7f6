package listen

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

const maxEventsPerPoll = 256

// Poller waits for input on many sockets with one goroutine. The runtime's poller needs a goroutine for each, whose
// stack costs memory, and time in every garbage collection.
type Poller struct {
	file  *os.File
	epoll syscall.RawConn

	mutex     sync.Mutex
	callbacks map[int32]func() // by descriptor
}

// NewPoller returns a Poller, whose callbacks run in [Poller.Run].
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile adds a non-blocking descriptor to the runtime's poller, so Run occupies no thread while it waits.
	err = unix.SetNonblock(descriptor, true)
	poller := &Poller{file: os.NewFile(uintptr(descriptor), "epoll"), callbacks: map[int32]func(){}}
	if err == nil {
		poller.epoll, err = poller.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, poller.file.Close())
	}
	return poller, nil
}

// Watch arranges one call of callback, which must not block, when socket has input or has failed. It reports whether it
// has done so. Call [Poller.Unwatch] before closing the socket.
func (p *Poller) Watch(socket syscall.RawConn, callback func()) bool {
	var err error
	controlErr := socket.Control(func(descriptor uintptr) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(descriptor)}
		p.swapCallback(event.Fd, callback)
		if controlErr := p.epoll.Control(func(epoll uintptr) {
			if err = rawio.ModifyEvent(epoll, descriptor, &event); errors.Is(err, unix.ENOENT) {
				err = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(descriptor), &event)
			}
		}); controlErr != nil {
			err = controlErr
		}
		// A late event of the descriptor's previous socket may have taken the callback already.
		if err != nil && p.swapCallback(event.Fd, nil) == nil {
			err = nil
		}
	})
	return controlErr == nil && err == nil
}

// Unwatch drops the callback of socket.
func (p *Poller) Unwatch(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) { p.swapCallback(int32(descriptor), nil) })
}

func (p *Poller) swapCallback(descriptor int32, callback func()) (previous func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, p.callbacks[descriptor] = p.callbacks[descriptor], callback
	return previous
}

// Run calls the callbacks until Close.
func (p *Poller) Run() {
	events := make([]unix.EpollEvent, maxEventsPerPoll)
	_ = p.epoll.Read(func(epoll uintptr) (isDone bool) {
		for {
			count, err := rawio.PollEvents(epoll, events)
			for _, event := range events[:max(count, 0)] {
				if callback := p.swapCallback(event.Fd, nil); callback != nil {
					callback()
				}
			}
			if count < len(events) && !errors.Is(err, unix.EINTR) {
				return false
			}
		}
	})
}

// Close ends Run.
func (p *Poller) Close() { _ = p.file.Close() }

// isClosedByPeer reports whether the other side has closed socket, even if input is unread.
func isClosedByPeer(socket syscall.RawConn) (isClosed bool) {
	_ = socket.Control(func(descriptor uintptr) {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		isClosed = count > 0
	})
	return isClosed
}
