package report

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

// Stage says in which situation a sample was taken.
type Stage uint8

// StageBefore and StageAfter samples are taken without load, after a garbage collection.
const (
	StageRunning Stage = iota
	StageBefore
	StageAfter
)

// Sample is the resource use of one host process at one time.
type Sample struct {
	Host        int
	Incarnation int // differs after each restart
	Time        history.Time
	Stage       Stage

	Goroutines, Threads, Descriptors int64
	HeapBytes                        int64 // live heap
	DiskBytes                        int64
	RSSBytes                         int64 // the peak so far
	Leaders                          int64 // the groups that the host leads
	// PlannedSockets counts the open sockets, but no more than the placement calls for.
	PlannedSockets int64
	Caches         CacheUsage `json:",omitzero"`
	// StateBytes is the part of HeapBytes that the schedulers' workers and tasks need. It is 0 under load.
	StateBytes int64 `json:",omitzero"`

	CPU           time.Duration // since the process started
	LeaderChanges int64         // elections won since the process started
}

// CacheUsage is the part of a Sample that a database's caches and the bounded history of events hold. They fill under load, which is not growth.
type CacheUsage struct{ HeapBytes, Descriptors int64 }

// Usage is the resource use of a set of hosts, summed.
type Usage struct {
	Goroutines  int64 `json:"goroutines"`
	Threads     int64 `json:"threads"`
	Descriptors int64 `json:"descriptors"`
	HeapBytes   int64 `json:"heap_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
}

func (u *Usage) add(other Usage) {
	u.Goroutines += other.Goroutines
	u.Threads += other.Threads
	u.Descriptors += other.Descriptors
	u.HeapBytes += other.HeapBytes
	u.DiskBytes += other.DiskBytes
}

func (s Sample) getUsage() Usage {
	return Usage{s.Goroutines, s.Threads, s.Descriptors, s.HeapBytes, s.DiskBytes}
}

// MinGrowthPhase is the shortest phase in which growth can be told from warm-up.
const MinGrowthPhase = time.Minute

// growthLimit is how much one resource of a host may grow between two comparable samples: growthPercent of the earlier
// value, plus a constant, plus perLeader for each additional group that the host leads, plus perSocket for each
// additional planned socket. Two hosts open their data lane only once one leads a group that the other follows.
type growthLimit struct {
	name                   string
	getValue               func(Sample) int64
	idleSlack, loadedSlack int64 // negative: not compared
	perLeader, perSocket   int64
}

const growthPercent = 10

const heapName = "heap bytes"

// getLogHeapSlack returns the heap that the log's index and the capacity of the queues may keep after a load. Both grow
// with the host's traffic, for which the size of its files stands.
func getLogHeapSlack(after Sample) int64 { return min(after.DiskBytes/8, 44<<20) }

var growthLimits = []growthLimit{
	// A leader runs jobs and their supervisor. Each end of a connection has a reader and a writer.
	{"goroutines", func(s Sample) int64 { return s.Goroutines }, 16, 16, 8, 2},
	// The runtime starts up to one thread for each core, and one for each blocked system call, and never ends them.
	{"threads", func(s Sample) int64 { return s.Threads }, 16 + int64(runtime.NumCPU()), 16, 0, 0},
	{"descriptors", func(s Sample) int64 { return s.Descriptors - s.Caches.Descriptors }, 16, 16, 0, 1},
	{heapName, func(s Sample) int64 { return max(0, s.HeapBytes-s.Caches.HeapBytes-s.StateBytes) }, 4 << 20, 16 << 20, 0, 0},
	// Load adds log segments until recycling begins, so idle samples are not comparable.
	{"disk bytes", func(s Sample) int64 { return s.DiskBytes }, -1, 128 << 20, 0, 0},
}

func (s *summarizer) addSamples() {
	byHost := make(map[int][]Sample)
	for _, sample := range s.run.Samples {
		byHost[sample.Host] = append(byHost[sample.Host], sample)
		s.MaxRSSBytes = max(s.MaxRSSBytes, sample.RSSBytes)
	}
	finalHosts := make(map[int]bool)
	for _, hosts := range s.run.FinalReplicas {
		for _, host := range hosts {
			finalHosts[host] = true
			if byHost[host] == nil {
				byHost[host] = []Sample{}
			}
		}
	}
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		samples := byHost[host]
		slices.SortStableFunc(samples, func(a, b Sample) int { return cmp.Compare(a.Time, b.Time) })
		s.addCounters(samples)
		s.addGauges(host, samples)
		s.checkIdleGrowth(host, samples, finalHosts[host])
		s.checkLoadGrowth(samples)
	}
}

// addCounters distributes the increase of one host's cumulative counters over the phases and seconds.
func (s *summarizer) addCounters(samples []Sample) {
	for i, sample := range samples {
		previous := Sample{Time: sample.Time.Add(-time.Second)}
		if i > 0 && samples[i-1].Incarnation == sample.Incarnation {
			previous = samples[i-1]
		}
		if sample.Stage == StageBefore || sample.Time <= s.run.Start || previous.Time >= s.run.End {
			continue
		}
		period := history.Interval{Start: previous.Time, End: max(sample.Time, previous.Time+1)}
		for phase, bounds := range s.phases {
			share := float64(period.MeasureOverlap(bounds.Start, bounds.End)) / float64(period.Duration())
			if share == 0 {
				continue
			}
			host := s.Totals[phase].getHost(sample.Host)
			host.LeaderTime += time.Duration(sample.Leaders) * period.MeasureOverlap(bounds.Start, bounds.End)
			if previous.Stage == StageBefore { // the host was idle until time 0
				share *= float64(period.Duration()) / float64(period.MeasureOverlap(s.run.Start, period.End))
			}
			cpuTime := time.Duration(share * float64(sample.CPU-previous.CPU))
			s.Totals[phase].CPU, host.CPU = s.Totals[phase].CPU+cpuTime, host.CPU+cpuTime
		}
		middle, changes := period.Start.Add(period.Duration()/2), sample.LeaderChanges-previous.LeaderChanges
		s.findTotals(middle).LeaderChanges += changes
		if middle < s.getTimelineEnd() { // hosts run on for many seconds after the load
			s.Series.LeaderChanges[s.findSecond(middle)] += changes
		}
	}
}

// addGauges adds to each second the host's last sample, unless that is so old that the host was not running.
func (s *summarizer) addGauges(host int, samples []Sample) {
	const maxSampleAge = 1500 * time.Millisecond
	for second := range s.Series.Windows {
		end := s.run.Start.Add(time.Duration(second+1) * time.Second)
		for len(samples) > 1 && samples[1].Time <= end {
			samples = samples[1:]
		}
		var current Sample
		if len(samples) > 0 && samples[0].Time <= end && end.Sub(samples[0].Time) <= maxSampleAge {
			current = samples[0]
		}
		s.Series.Windows[second].Usage.add(current.getUsage())
		s.Series.Windows[second].setLeaders(host, current.Leaders)
	}
}

func (s *summarizer) checkIdleGrowth(host int, samples []Sample, isFinal bool) {
	before := slices.IndexFunc(samples, func(sample Sample) bool { return sample.Stage == StageBefore })
	after := slices.IndexFunc(samples, func(sample Sample) bool { return sample.Stage == StageAfter })
	if after < 0 && isFinal {
		s.Findings.AddUnverified(history.RuleIdleGrowth, 1, "host %d has no sample after the load", host)
	}
	if before < 0 || after < 0 { // a spare host, or one that was replaced
		return
	}
	s.Before.add(samples[before].getUsage())
	s.After.add(samples[after].getUsage())
	for _, limit := range growthLimits {
		slack := limit.idleSlack
		if limit.name == heapName {
			slack += getLogHeapSlack(samples[after])
		}
		s.checkGrowth(history.RuleIdleGrowth, limit, slack, samples[before], samples[after])
	}
}

// checkLoadGrowth compares, in each long phase, the minimum of the last quarter with the maximum of the second. That
// ignores warm-up and the sawtooth of garbage collection and log compaction.
func (s *summarizer) checkLoadGrowth(samples []Sample) {
	for _, phase := range s.phases {
		quarter := phase.Duration() / 4
		selectQuarter := func(start history.Time) []Sample {
			return slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool {
				return sample.Time < start || sample.Time >= start.Add(quarter)
			})
		}
		if phase.Duration() < MinGrowthPhase {
			continue
		}
		early, late := selectQuarter(phase.Start.Add(quarter)), selectQuarter(phase.End.Add(-quarter))
		if len(early) == 0 || len(late) == 0 { // the host was not running
			continue
		}
		for _, limit := range growthLimits {
			compare := func(a, b Sample) int { return cmp.Compare(limit.getValue(a), limit.getValue(b)) }
			s.checkGrowth(history.RuleLoadGrowth, limit, limit.loadedSlack,
				slices.MaxFunc(early, compare), slices.MinFunc(late, compare))
		}
	}
}

func (s *summarizer) checkGrowth(rule history.Rule, limit growthLimit, slack int64, earlier, later Sample) {
	if slack < 0 {
		return
	}
	s.Findings[rule].Checked++
	base := limit.getValue(earlier)
	allowed := base + base*growthPercent/100 + slack + limit.perLeader*max(0, later.Leaders-earlier.Leaders) +
		limit.perSocket*max(0, later.PlannedSockets-earlier.PlannedSockets)
	if value := limit.getValue(later); value > allowed {
		s.Findings.AddViolation(rule, "host %d: %s grew from %d at %.0f s to %d at %.0f s; the limit is %d", later.Host,
			limit.name, base, earlier.Time.Sub(s.run.Start).Seconds(), value, later.Time.Sub(s.run.Start).Seconds(),
			allowed)
	}
}
