package loopback

import (
	"errors"

	"golang.org/x/sys/unix"
)

// reservePort binds a socket that does not listen. The kernel then gives its port to no other reservation, refuses
// connections to it, and still lets a host listen on it. Port zero selects a free one.
func reservePort(port int) (boundPort int, release func(), err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, err
	}
	release = func() { _ = unix.Close(socket) }
	bindError := errors.Join(unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, err := unix.Getsockname(socket)
	if err = errors.Join(bindError, err); err != nil {
		release()
		return 0, nil, err
	}
	return bound.(*unix.SockaddrInet4).Port, release, nil
}
