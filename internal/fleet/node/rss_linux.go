package node

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// readPeakRSS returns the peak resident memory in bytes. It ignores the rusage, which on Linux starts at the parent's.
func readPeakRSS(*syscall.Rusage) int64 {
	status, _ := os.ReadFile("/proc/self/status")
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	_, _ = fmt.Sscan(value, &kibibytes)
	return kibibytes << 10
}
