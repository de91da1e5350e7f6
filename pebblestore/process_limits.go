package pebblestore

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
)

func readDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for invalid arguments
	return limit.Cur
}

// readMemoryLimit returns the least of the machine's memory, the limits of the process's cgroups, and GOMEMLIMIT. It
// returns zero if root, the root directory, does not have the files of Linux.
func readMemoryLimit(root fs.FS) int64 {
	var totalKiB int64
	content, _ := fs.ReadFile(root, "proc/meminfo")
	if _, err := fmt.Sscanf(string(content), "MemTotal: %d kB", &totalKiB); err != nil {
		return 0
	}
	limit := min(totalKiB<<10, debug.SetMemoryLimit(-1))
	content, _ = fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(content)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case fields[1] == "":
			limit = min(limit, readCgroupLimit(root, "sys/fs/cgroup", fields[2], "memory.max"))
		case fields[1] == "memory":
			limit = min(limit, readCgroupLimit(root, "sys/fs/cgroup/memory", fields[2], "memory.limit_in_bytes"))
		}
	}
	return limit
}

// readCgroupLimit returns the least value of the file name in cgroup and its ancestors.
func readCgroupLimit(root fs.FS, mountPoint, cgroup, name string) int64 {
	limit := int64(math.MaxInt64)
	for cgroup = path.Join("/", cgroup); ; cgroup = path.Dir(cgroup) {
		content, _ := fs.ReadFile(root, path.Join(mountPoint, cgroup, name))
		if value, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil { // or it is "max"
			limit = min(limit, value)
		}
		if cgroup == "/" {
			return limit
		}
	}
}
