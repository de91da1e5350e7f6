//go:build !linux

package listen

import "syscall"

// Poller watches nothing on this system, so each connection waits for input on a goroutine of its own.
type Poller struct{}

// NewPoller returns a Poller.
func NewPoller() (*Poller, error) { return &Poller{}, nil }

// Watch returns false.
func (*Poller) Watch(syscall.RawConn, func()) bool { return false }

// Unwatch does nothing.
func (*Poller) Unwatch(syscall.RawConn) {}

// Run returns at once.
func (*Poller) Run() {}

// Close does nothing.
func (*Poller) Close() {}

func isClosedByPeer(syscall.RawConn) bool { return false }
