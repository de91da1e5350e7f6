package fleet

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const sharedMemoryDirectory = "/dev/shm"

// measureSharedMemory returns the capacity of sharedMemoryDirectory in bytes, or 0 if there is none.
func measureSharedMemory() uint64 {
	var status unix.Statfs_t
	if unix.Statfs(sharedMemoryDirectory, &status) != nil {
		return 0
	}
	return status.Blocks * uint64(status.Bsize)
}

// readBootID returns a file name suffix that changes with each boot.
func readBootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	prefix, _, _ := strings.Cut(string(id), "-")
	return "-" + prefix
}
