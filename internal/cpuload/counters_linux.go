package cpuload

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// statUnit is the unit of the times in /proc/stat.
const statUnit = 10 * time.Millisecond

type counterReader struct{ buffer [4096]byte }

func readClock(clock int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clock, &value) // a zero result disables the measurement
	return time.Duration(value.Nano())
}

// readProcessCounters returns the counters without the idle time.
func readProcessCounters() counters {
	// Under testing/synctest the clock is virtual, and the machine's load must not change a test's timing.
	if (readClock(unix.CLOCK_REALTIME) - time.Duration(time.Now().UnixNano())).Abs() > time.Minute {
		return counters{}
	}
	return counters{elapsed: readClock(unix.CLOCK_MONOTONIC), used: readClock(unix.CLOCK_PROCESS_CPUTIME_ID)}
}

func (r *counterReader) readCounters() counters {
	result := readProcessCounters()
	var cores unix.CPUSet
	if result.elapsed == 0 || unix.SchedGetaffinity(0, &cores) != nil {
		return result
	}
	file, err := os.Open("/proc/stat")
	if err != nil {
		return result
	}
	defer func() { _ = file.Close() }()
	result.idle = r.sumIdleTime(file, &cores)
	result.hasIdle = result.idle > 0 // some sandboxes report only zeros
	return result
}

// sumIdleTime adds the columns nice, idle and iowait of the lines of cores in stat, which has the format of /proc/stat.
func (r *counterReader) sumIdleTime(stat io.Reader, cores *unix.CPUSet) (idle time.Duration) {
	lines := bufio.NewScanner(stat)
	lines.Buffer(r.buffer[:], len(r.buffer))
	for lines.Scan() && bytes.HasPrefix(lines.Bytes(), []byte("cpu")) {
		column := 0
		for field := range bytes.FieldsSeq(lines.Bytes()) {
			value, err := strconv.ParseInt(string(bytes.TrimPrefix(field, []byte("cpu"))), 10, 64)
			if column == 0 && (err != nil || !cores.IsSet(int(value))) {
				break
			}
			if column == 2 || column == 4 || column == 5 {
				idle += time.Duration(value) * statUnit
			}
			column++
		}
	}
	return idle
}
