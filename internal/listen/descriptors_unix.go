//go:build unix

package listen

import (
	"errors"
	"math"
	"os"
	"syscall"
)

func getDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// findFreeDescriptor returns the number that the next descriptor would have, or math.MaxInt if none is free.
func findFreeDescriptor() int {
	descriptor, err := syscall.Open(os.DevNull, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if errors.Is(err, syscall.EMFILE) {
		return math.MaxInt
	} else if err == nil {
		_ = syscall.Close(descriptor)
	}
	return descriptor
}
