package fleet

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/testkit/subprocess"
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

// readSystemCounters leaves the counters that it cannot read at 0.
func readSystemCounters() (counters report.SystemCounters) {
	cores, _ := subprocess.ListCores()
	times, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(times)) {
		var core int
		var user, nice, system, idle, diskWait, interrupts, softInterrupts, steal int64
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d",
			&core, &user, &nice, &system, &idle, &diskWait, &interrupts, &softInterrupts, &steal)
		if err == nil && !strings.HasPrefix(line, "cpu ") && slices.Contains(cores, core) {
			counters.User += user + nice
			counters.Kernel += system + interrupts + softInterrupts
			counters.Idle, counters.DiskWait, counters.Steal = counters.Idle+idle, counters.DiskWait+diskWait, counters.Steal+steal
		}
	}
	protocols, _ := os.ReadFile("/proc/net/snmp")
	var tcpLines [][]string // the names, and then the values
	for line := range strings.Lines(string(protocols)) {
		if strings.HasPrefix(line, "Tcp:") {
			tcpLines = append(tcpLines, strings.Fields(line))
		}
	}
	for name, counter := range map[string]*int64{"OutSegs": &counters.SentSegments, "RetransSegs": &counters.RetransmittedSegments} {
		if len(tcpLines) == 2 && len(tcpLines[0]) == len(tcpLines[1]) && slices.Contains(tcpLines[0], name) {
			*counter, _ = strconv.ParseInt(tcpLines[1][slices.Index(tcpLines[0], name)], 10, 64)
		}
	}
	return counters
}
