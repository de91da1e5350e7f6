package apply

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/health"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// Load counts the work that a machine has been given since its start.
type Load struct {
	EntryCount, EntryBytes uint64
	ApplyTime              time.Duration
}

// runTimes is a health.Histogram that the pool's mutex guards, so that a run costs no atomic operation.
type runTimes struct {
	buckets [health.HistogramBucketCount]uint64
	sum     time.Duration
}

// recordRun adds no time for a run with a restore or a snapshot, which would hide that of the entries.
func (p *Pool) recordRun(m *Mailbox, items []task.ApplyItem, duration time.Duration) {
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
