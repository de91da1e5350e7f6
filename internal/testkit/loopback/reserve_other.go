//go:build !linux

package loopback

import "net"

// ReserveAddress returns a port that is free now. The kernel reuses it only after all its other ephemeral ports.
func ReserveAddress() (address string, release func(), err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return "", nil, err
	}
	return listener.Addr().String(), func() {}, listener.Close()
}
