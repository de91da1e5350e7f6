// Package health measures a host and its links. Monitor condenses the measurements into one Sample at each tick, from
// which admission, deadlines and the choice of leaders follow. Link detects a silent peer within a few round trips.
// The package is pure: its caller supplies the time.
package health

import (
	"slices"
	"time"
)

// Sample is the state of a host at one tick. It is never modified.
type Sample struct {
	// Elapsed is the time since the previous sample.
	Elapsed time.Duration
	// Lateness is the recent peak of the time by which the loop has missed its timer.
	Lateness time.Duration
	// IsSaturated says that the loop is so busy that work which no call waits for should be batched.
	IsSaturated bool
	// RoundTrip, to a majority, and WriteTime are recent peaks of the means between two samples.
	RoundTrip, WriteTime time.Duration
	// Delay is the time in which this host has reached a durable majority since the previous sample. It takes the least
	// round trip, which a stall of the host does not affect. MeasurementCount is the number of round trips and writes
	// behind it. PeerDelay is the sum of the median peer's RoundTrip and WriteTime.
	Delay, PeerDelay time.Duration
	MeasurementCount int
	// LeastRoundTrip is the network's part of Delay.
	LeastRoundTrip time.Duration
	// PeerCount is the number of peers that share a group with this host and have been heard from recently.
	PeerCount int
	// BaseRoundTrip, to a majority, and BaseWriteTime, on this host or the median peer, are those without a queue.
	BaseRoundTrip, BaseWriteTime time.Duration
	// SendInterval is the least time between two writes to a peer's data lane. It follows the time that packets wait
	// behind each other: where they do not, they are cheap, and holding frames back would only add latency.
	SendInterval time.Duration
	// SuspicionTimeout is the silence, beyond its round trip, that makes a link suspect.
	SuspicionTimeout time.Duration
}

// minSuspicionTimeout is above the pauses of a healthy virtual machine.
const minSuspicionTimeout = 60 * time.Millisecond

// Monitor measures one host.
type Monitor struct {
	electionTimeout time.Duration
	sample          Sample
	sampledAt       time.Duration
	busyTime        time.Duration // the loop's total at sampledAt
	// totalLateness is the sum of the steps' lateness, and lateness its peak since the last sample.
	totalLateness, lateness time.Duration
	writes                  durations
	syncTime                time.Duration
	// scratch is reused by computeMedian.
	scratch []time.Duration
}

// NewMonitor returns a monitor that starts at now.
func NewMonitor(now, electionTimeout time.Duration) Monitor {
	return Monitor{
		electionTimeout: electionTimeout, sampledAt: now,
		sample: Sample{SuspicionTimeout: min(minSuspicionTimeout, electionTimeout)},
	}
}

// GetSample returns the latest sample, which is valid until the next TakeSample.
func (m *Monitor) GetSample() *Sample { return &m.sample }

// RecordStep notes a step at now, which was due at dueAt at the latest.
func (m *Monitor) RecordStep(now, dueAt time.Duration) {
	lateness := max(now-dueAt, 0)
	m.totalLateness += lateness
	m.lateness = max(m.lateness, lateness)
}

// GetRunningTime converts now to a clock that stops while the loop is late. Peers, the disk and the state machines are
// timed by it, because a host that is not running cannot judge them.
func (m *Monitor) GetRunningTime(now time.Duration) time.Duration { return now - m.totalLateness }

// maxSmallWriteBytes is the size up to which the duration of a write hardly depends on its size.
const maxSmallWriteBytes = 32 << 10

// RecordWrite notes the duration of a log write of size bytes.
func (m *Monitor) RecordWrite(duration time.Duration, size int) {
	m.writes.add(duration)
	if size <= maxSmallWriteBytes || duration < m.syncTime {
		m.syncTime = duration
	}
}

// GetSyncTime returns the part of a log write's duration that does not depend on its size.
func (m *Monitor) GetSyncTime() time.Duration { return m.syncTime }

// maxSendInterval bounds what pacing costs where the delay has another cause than this host's packets.
const maxSendInterval = 4 * time.Millisecond

// TakeSample ends the measurement period. busyTime is the loop's total working time, writeAge the age of the write in
// flight, and links holds the peers that count towards Sample.PeerCount.
func (m *Monitor) TakeSample(now, busyTime, writeAge time.Duration, links []*Link) *Sample {
	previous := m.sample
	s := Sample{Elapsed: now - m.sampledAt, Lateness: max(m.lateness, previous.Lateness*15/16), PeerCount: len(links)}
	// The gap between the two shares is wide, because batching lowers the share.
	share := float64(busyTime-m.busyTime) / float64(s.Elapsed+1)
	s.IsSaturated = share > 0.45 || previous.IsSaturated && share > 0.2

	writes := m.writes.summarize(writeAge)
	for _, link := range links {
		link.endPeriod(now, s.Elapsed)
	}
	s.WriteTime = max(writes.mean, previous.WriteTime*3/4)
	s.RoundTrip = m.computeMedian(links, func(l *Link) time.Duration { return l.period.mean })
	s.RoundTrip = max(s.RoundTrip, previous.RoundTrip*3/4)
	s.LeastRoundTrip = m.computeMedian(links, func(l *Link) time.Duration { return l.period.least })
	s.Delay = s.LeastRoundTrip
	if writes.count > 0 {
		s.Delay += writes.mean
	}
	s.MeasurementCount = writes.count + int(m.computeMedian(links, func(l *Link) time.Duration {
		return time.Duration(l.period.count)
	}))
	s.PeerDelay = m.computeMedian(links, func(l *Link) time.Duration { return l.Report.RoundTrip + l.Report.WriteTime })
	s.BaseRoundTrip = m.computeMedian(links, (*Link).GetRoundTrip)
	peerWriteTime := m.computeMedian(links, func(l *Link) time.Duration { return l.Report.WriteTime })
	// The bound is for a disk that is short of bandwidth, whose writes get longer with the work that is admitted.
	s.BaseWriteTime = min(max(m.writes.base, peerWriteTime), m.electionTimeout/4)
	// The median ignores a faulty minority, whose silences must not become the norm.
	usualSilence := m.computeMedian(links, func(l *Link) time.Duration { return l.peakSilence })
	jitter := max(s.Lateness, s.RoundTrip-s.BaseRoundTrip)
	s.SuspicionTimeout = min(max(minSuspicionTimeout, usualSilence*3/2)+4*jitter, m.electionTimeout)
	packetDelay := m.computeMedian(links, func(l *Link) time.Duration { return l.packetDelay })
	s.SendInterval = previous.SendInterval + (min(2*packetDelay, maxSendInterval)-previous.SendInterval)/8

	m.sample = s
	m.sampledAt = now
	m.busyTime = busyTime
	m.lateness = 0
	return &m.sample
}

// computeMedian returns the lower median of a value of links, or zero. Together with this host, the peers up to that
// value are a majority.
func (m *Monitor) computeMedian(links []*Link, getValue func(*Link) time.Duration) time.Duration {
	if len(links) == 0 {
		return 0
	}
	m.scratch = m.scratch[:0]
	for _, link := range links {
		m.scratch = append(m.scratch, getValue(link))
	}
	slices.Sort(m.scratch)
	return m.scratch[(len(links)-1)/2]
}
