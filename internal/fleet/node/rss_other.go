//go:build !linux

package node

import "syscall"

// readPeakRSS returns the peak resident memory in bytes.
func readPeakRSS(usage *syscall.Rusage) int64 { return usage.Maxrss }
