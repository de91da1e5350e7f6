//go:build !linux

package listen

import "net"

// LimitUnsentBytes has an effect only on Linux.
func LimitUnsentBytes(net.Conn) {}
