package health

import (
	"math"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ApplyTimes describes the time for one entry, among the state machines that have run in a period. Each counts once,
// so that one busy or slow group does not describe the host.
type ApplyTimes struct {
	// High is the 90th percentile.
	Median, High time.Duration
}

// CPUUsage describes the work of the process in a period.
type CPUUsage struct {
	// Share is the part of its cores' time that the process has used, or zero if that is unknown.
	Share float64
	// HasJobs says that a leader job of the host is running.
	HasJobs bool
}

// RecordCPUUsage supplies the usage of the period that the next TakeSample ends.
func (m *Monitor) RecordCPUUsage(usage CPUUsage) { m.cpuUsage = usage }

const maxCarriedWait = 20 * time.Millisecond

// RecordProcessing notes that the loop processes a frame with timing at now.
func (l *Link) RecordProcessing(now time.Duration, timing wire.Timing) {
	if timing.SentAt != 0 && timing.SentAt < math.MaxInt64/uint64(2*time.Microsecond) {
		l.frameWaits.addTransit(now - time.Duration(timing.SentAt)*time.Microsecond)
	}
}

// RecordApplyTimes supplies the times of the period that the next TakeSample ends. A period without a run keeps the
// previous High, because an idle host is no faster than it was.
func (m *Monitor) RecordApplyTimes(times ApplyTimes) {
	if times.High == 0 {
		times.High = m.applyTimes.High
	} else {
		times.High = max(times.High, time.Microsecond) // the least value that a report tells from none
	}
	m.applyTimes = times
}

// compareService sets Sample.Service, FrameWait and ApplyTime. Peers send frames whether or not this host runs, so their
// wait includes every cause of a late loop, even on a host that leads and admits nothing.
func (m *Monitor) compareService(s *Sample, links []*Link) {
	wait := m.computeMedian(links, func(l *Link) time.Duration { return l.frameWaits.endPeriod() })
	// Work that arrives at a random time meets a late step with a probability of its share of the period, and waits for half.
	wait = max(wait, time.Duration(m.squaredLateness/2/float64(s.Elapsed+1)))
	// A pause of 25 ms in every period triples the tail of the latency, but adds only 3 ms to the mean.
	s.PauseWait = m.periodLateness / 2
	m.squaredLateness, m.periodLateness = 0, 0
	// A period with few frames can miss every pause. The bound keeps one long pause from counting in many periods.
	s.FrameWait.Own = max(wait, min(m.sample.FrameWait.Own, maxCarriedWait)*2/3)
	s.ApplyTime.Own, s.CPU = m.applyTimes.Median, m.cpuUsage
	// Hosts that pause at the same times see no wait in each other's frames, but their timers are late. Work that arrives
	// during a pause waits for half of it.
	reportedWait := max(s.FrameWait.Own, s.Lateness/2)
	s.Service = wire.ServiceReport{
		IsPresent: true, FrameWait: convertToMicroseconds(reportedWait), HighApplyTime: convertToMicroseconds(m.applyTimes.High),
	}
	// A peer of protocol version 5 reports neither.
	m.reportingLinks = slices.DeleteFunc(append(m.reportingLinks[:0], links...), func(l *Link) bool { return !l.Service.IsPresent })
	s.FrameWait.Peer = m.computeReference(m.reportingLinks, func(l *Link) time.Duration { return convertToDuration(l.Service.FrameWait) })
	s.FrameWait.Count = len(m.reportingLinks)
	// A peer that has applied nothing since its start is no reference.
	m.reportingLinks = slices.DeleteFunc(m.reportingLinks, func(l *Link) bool { return l.Service.HighApplyTime == 0 })
	s.ApplyTime.Peer = m.computeMedian(m.reportingLinks, func(l *Link) time.Duration { return convertToDuration(l.Service.HighApplyTime) })
	s.ApplyTime.Count = len(m.reportingLinks)
	if m.isTransferring(s) {
		s.FrameWait.Count = 0
	}
}

func convertToDuration(microseconds uint64) time.Duration {
	return time.Duration(min(microseconds, math.MaxInt32)) * time.Microsecond
}

// frameWaits measures the time from a frame's departure until the loop processes it, beyond the least such time of this
// period and the previous one. That cancels the offset of the two hosts' clocks, and the length of the link.
type frameWaits struct {
	count int
	// sum and least are relative to first, so that the offset cannot overflow the sum.
	first, sum, least time.Duration
	hasPrevious       bool
	previousLeast     time.Duration
}

func (w *frameWaits) addTransit(transit time.Duration) {
	if w.count == 0 {
		w.first, w.sum, w.least = transit, 0, 0
	}
	w.count++
	w.sum += transit - w.first
	w.least = min(w.least, transit-w.first)
}

// endPeriod returns the mean wait, which is zero without a frame.
func (w *frameWaits) endPeriod() time.Duration {
	if w.count == 0 {
		return 0
	}
	least, mean := w.first+w.least, w.first+w.sum/time.Duration(w.count)
	base := least
	if w.hasPrevious {
		base = min(least, w.previousLeast)
	}
	w.count, w.hasPrevious, w.previousLeast = 0, true, least
	return mean - base
}
