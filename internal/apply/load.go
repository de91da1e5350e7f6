package apply

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// Load counts the work that a machine has been given since its start.
type Load struct {
	EntryCount, EntryBytes uint64
	ApplyTime              time.Duration
}

const (
	// SaturatedUtilization is the utilization from which a state machine counts as its group's bottleneck.
	SaturatedUtilization = 0.8
	// utilizationPeriod is the least time over which a utilization is measured.
	utilizationPeriod = time.Second
)

// utilization measures the share of the time that a machine spends in Apply. The pool's mutex guards the current period.
type utilization struct {
	periodStart, busyTime time.Duration
	// These are the result of the last period, as the bits of a float64, and the time at which it is outdated.
	share     atomic.Uint64
	expiresAt atomic.Int64
}

func (u *utilization) addRun(now, duration time.Duration) {
	if now-duration-u.periodStart > 2*utilizationPeriod { // an idle time is no part of a period
		u.periodStart, u.busyTime = now-duration, 0
	}
	u.busyTime += duration
	if elapsed := now - u.periodStart; elapsed >= utilizationPeriod {
		u.share.Store(math.Float64bits(float64(u.busyTime) / float64(elapsed)))
		u.expiresAt.Store(int64(now + 2*elapsed))
		u.periodStart, u.busyTime = now, 0
	}
}

// GetUtilization returns the recent share of the time that m's machine has spent in Apply. It takes no lock.
func (p *Pool) GetUtilization(m *Mailbox) float64 {
	if int64(time.Since(p.startedAt)) > m.utilization.expiresAt.Load() {
		return 0
	}
	return math.Float64frombits(m.utilization.share.Load())
}

// runTimes is a health.Histogram that the pool's mutex guards, so that a run costs no atomic operation.
type runTimes struct {
	buckets [health.HistogramBucketCount]uint64
	sum     time.Duration
}

// recordRun adds no time for a run with a restore or a snapshot, which would hide that of the entries.
func (p *Pool) recordRun(m *Mailbox, items []task.ApplyItem, startedAt, now time.Duration) {
	duration := now - startedAt
	hasOnlyEntries := true
	for i := range items {
		if items[i].Work == nil {
			m.load.EntryCount++
			m.load.EntryBytes += uint64(len(items[i].Entry.Data))
		} else {
			hasOnlyEntries = false
		}
	}
	if hasOnlyEntries {
		m.load.ApplyTime += duration
		m.utilization.addRun(now, duration)
		p.runTimes.buckets[health.FindBucket(duration)]++
		p.runTimes.sum += duration
	}
}

// GetLoad returns the counters of m's machine.
func (p *Pool) GetLoad(m *Mailbox) Load {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return m.load
}

// GetLatency returns the durations of the runs of all machines.
func (p *Pool) GetLatency() *health.Histogram {
	p.mutex.Lock()
	times := p.runTimes
	p.mutex.Unlock()
	histogram := new(health.Histogram)
	histogram.SumNanoseconds.Store(uint64(times.sum))
	for i, count := range times.buckets {
		histogram.Buckets[i].Store(count)
	}
	return histogram
}
