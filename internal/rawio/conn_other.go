//go:build !linux || race

package rawio

import "net"

// Wrap returns conn. The race detector learns only from ordinary system calls that a write precedes its read.
func Wrap(conn net.Conn) net.Conn { return conn }
