package history

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// Time is a reading of the machine's monotonic clock, in nanoseconds. Readings are comparable across the processes
// of one machine, and do not follow changes of the wall clock.
type Time int64

const (
	minTime Time = math.MinInt64
	maxTime Time = math.MaxInt64

	// clockTolerance covers the calibration error between two processes and the microsecond resolution of records.
	clockTolerance = 10 * time.Microsecond
)

var clockBase, clockBaseTime = calibrateClock()

// calibrateClock pairs a time.Time with a reading of the machine's clock, so that Now needs no system call. It keeps
// the pair with the narrowest bracket, because the thread can be preempted between two readings.
func calibrateClock() (base time.Time, baseTime Time) {
	narrowest := time.Duration(math.MaxInt64)
	for range 32 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic(fmt.Errorf("history: read CLOCK_MONOTONIC: %w", err))
		}
		if width := time.Since(before); width < narrowest {
			narrowest, base, baseTime = width, before.Add(width/2), Time(reading.Nano())
		}
	}
	return base, baseTime
}

// Now returns the current Time.
func Now() Time { return clockBaseTime.Add(time.Since(clockBase)) }

// TimeOf converts t, which must derive from time.Now in this process.
func TimeOf(t time.Time) Time { return clockBaseTime.Add(t.Sub(clockBase)) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// precedes reports whether t is before later by more than clockTolerance.
func (t Time) precedes(later Time) bool { return t < later && t.Add(clockTolerance) < later }

// Interval is the time from Start to End.
type Interval struct{ Start, End Time }

// Duration returns the length of the interval.
func (i Interval) Duration() time.Duration { return i.End.Sub(i.Start) }

// MeasureOverlap returns how much of the interval lies between start and end.
func (i Interval) MeasureOverlap(start, end Time) time.Duration {
	return max(0, min(i.End, end).Sub(max(i.Start, start)))
}
