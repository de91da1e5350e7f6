//go:build !linux

package yield

import "runtime"

// waitForIdleProcessor lets the runnable goroutines go first, but not those whose sockets are readable. See idle_linux.go.
func waitForIdleProcessor() { runtime.Gosched() }
