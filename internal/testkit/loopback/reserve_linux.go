package loopback

import (
	"errors"
	"strconv"

	"golang.org/x/sys/unix"
)

// ReserveAddress binds a socket that does not listen. The kernel then gives its port to no other socket, refuses
// connections to it, and still lets a host listen on it.
func ReserveAddress() (address string, release func(), err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", nil, err
	}
	release = func() { _ = unix.Close(socket) }
	bindError := errors.Join(unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, err := unix.Getsockname(socket)
	if err = errors.Join(bindError, err); err != nil {
		release()
		return "", nil, err
	}
	return "127.0.0.1:" + strconv.Itoa(bound.(*unix.SockaddrInet4).Port), release, nil
}
