//go:build !linux

package loopback

import "net"

// reservePort only checks that port is free now. Port zero selects one that the kernel reuses only after all its other
// ephemeral ports.
func reservePort(port int) (boundPort int, release func(), err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port})
	if err != nil {
		return 0, nil, err
	}
	return listener.Addr().(*net.TCPAddr).Port, func() {}, listener.Close()
}
