package workload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fleet/load"
	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

// Statistics are a driver's cumulative counts.
type Statistics struct {
	// Offered and Committed count measured proposals.
	Offered, Committed int64
	FinishedTasks      int64
	// DeadWorkers stopped renewing early enough to expire; DeadWorkersExpired of them were gone at the end.
	DeadWorkers, DeadWorkersExpired int64
	// LiveWorkersExpired were expired within a lease of a committed renewal, LateWorkersExpired later.
	LiveWorkersExpired, LateWorkersExpired int64
	// Lateness is the time from an arrival's intended time until the generator released it.
	Lateness histogram.Histogram
	Watches  WatchStatistics
}

type counters struct {
	committed, finishedTasks               atomic.Int64
	deadWorkers, deadWorkersExpired        atomic.Int64
	liveWorkersExpired, lateWorkersExpired atomic.Int64

	mutex   sync.Mutex
	offered int64
	// recentLateness is the part of lateness since the last TakeLateness.
	lateness, recentLateness histogram.Histogram
}

func (c *counters) recordArrivals(arrivals []load.Arrival, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, arrival := range arrivals {
		c.lateness.AddRequest(now-arrival.At, true)
		c.recentLateness.AddRequest(now-arrival.At, true)
		if !arrival.IsRead {
			c.offered++
		}
	}
}

// GetStatistics returns the counts so far. It is safe for concurrent use.
func (d *Driver) GetStatistics() Statistics {
	c := &d.counters
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{
		Offered: c.offered, Committed: c.committed.Load(), FinishedTasks: c.finishedTasks.Load(),
		DeadWorkers: c.deadWorkers.Load(), DeadWorkersExpired: c.deadWorkersExpired.Load(),
		LiveWorkersExpired: c.liveWorkersExpired.Load(), LateWorkersExpired: c.lateWorkersExpired.Load(),
		Lateness: c.lateness.Clone(), Watches: d.watchers.getStatistics(),
	}
}

// TakeLateness returns the part of Statistics.Lateness since the previous call. It is safe for concurrent use.
func (d *Driver) TakeLateness() (lateness histogram.Histogram) {
	c := &d.counters
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lateness, c.recentLateness = c.recentLateness, lateness
	return lateness
}
