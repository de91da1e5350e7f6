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
	// minSampledMachines is the fewest machines whose median describes their host, and not one group.
	minSampledMachines = 3
)

// utilization measures the share of the time that a machine spends in Apply. The pool's mutex guards the current period.
type utilization struct {
	periodStart, busyTime time.Duration
	// These are the result of the last period, as the bits of a float64, and the time at which it is outdated.
	share     atomic.Uint64
	expiresAt atomic.Int64
	// runStartedAt is the start of the current run over entries, or zero. A run that is expected to be fast leaves it alone.
	runStartedAt atomic.Int64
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
	now := int64(time.Since(p.startedAt))
	if startedAt := m.utilization.runStartedAt.Load(); startedAt != 0 && now-startedAt >= int64(utilizationPeriod) {
		return 1 // a run over a backlog can take many periods
	}
	if now > m.utilization.expiresAt.Load() {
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
		if m.sampledPeriod != p.entryTimes.period+1 && len(items) > 0 {
			m.sampledPeriod = p.entryTimes.period + 1
			p.entryTimes.buckets[health.FindBucket(duration/time.Duration(len(items)))]++
			p.entryTimes.count++
		}
	}
}

// entryTimes is a histogram of the time for one entry, in the first run of each machine in a period.
type entryTimes struct {
	period  uint64
	count   int
	buckets [health.HistogramBucketCount]int
}

// findPercentile returns the lower bound of the percentile's bucket, or zero without a run.
func (t *entryTimes) findPercentile(percent int) time.Duration {
	remainingCount := t.count * percent / 100
	for bucket, count := range t.buckets {
		if remainingCount -= count; remainingCount < 0 {
			return time.Microsecond << bucket / 2
		}
	}
	return 0
}

// TakeApplyTimes describes the runs since its previous call.
func (p *Pool) TakeApplyTimes() health.ApplyTimes {
	p.mutex.Lock()
	times := p.entryTimes
	p.entryTimes = entryTimes{period: times.period + 1}
	p.mutex.Unlock()
	result := health.ApplyTimes{High: times.findPercentile(90)}
	if times.count >= minSampledMachines {
		result.Median = times.findPercentile(49)
	}
	return result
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
