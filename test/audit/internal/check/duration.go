package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// startWindow is how long after the recorded start of a call a stall can still precede the library's own timestamp.
const startWindow = 5 * time.Millisecond

// The names in Report.Counts of the time for which hosts existed, and of the part in which a thread was stalled.
const (
	ProcessMilliseconds = "process time, ms"
	StalledMilliseconds = "process time with a stalled thread, ms"
)

type interval struct{ start, end time.Duration }

// mergeIntervals returns the union of the events' intervals, by boot.
func mergeIntervals(events []*record.Event) map[uint64][]interval {
	merged := map[uint64][]interval{}
	byStart := func(a, b *record.Event) int { return cmp.Compare(a.Start, b.Start) }
	for _, event := range slices.SortedFunc(slices.Values(events), byStart) {
		list := merged[event.Boot]
		if last := len(list) - 1; last >= 0 && event.Start <= list[last].end {
			list[last].end = max(list[last].end, event.Time)
		} else {
			merged[event.Boot] = append(list, interval{event.Start, event.Time})
		}
	}
	return merged
}

// sumStalls returns the stalled time that can have delayed call: that after countFrom, and a stall at the call's start.
func sumStalls(stalls []interval, call interval, countFrom time.Duration) (sum time.Duration) {
	for _, stall := range stalls {
		from := countFrom
		if stall.start <= call.start+startWindow {
			from = call.start
		}
		sum += max(0, min(stall.end, call.end)-max(stall.start, from))
	}
	return sum
}

// measureStarvation reports the share of the run that could excuse a late call, and so how strict the check was.
func (c *checker) measureStarvation() {
	lifetimes := map[uint64]interval{}
	for _, tick := range c.byKind[record.Tick] {
		lifetimes[tick.Boot] = interval{cmp.Or(lifetimes[tick.Boot].start, tick.Time), tick.Time}
	}
	stalls := mergeIntervals(c.byKind[record.Stall])
	for boot, lifetime := range lifetimes {
		c.Counts[ProcessMilliseconds] += int((lifetime.end - lifetime.start).Milliseconds())
		c.Counts[StalledMilliseconds] += int(sumStalls(stalls[boot], lifetime, lifetime.start).Milliseconds())
	}
}

// getCloseLimit returns the bound of a Close that began at start. Two of its waits last at least a second each for a
// state machine that stays stuck.
func (c *checker) getCloseLimit(host uint64, start time.Duration) time.Duration {
	if slices.ContainsFunc(c.byKind[record.StuckApply], func(stuck *record.Event) bool {
		return stuck.Host == host && stuck.Start <= start && start <= stuck.Time
	}) {
		return 4*c.electionTimeout + 2*max(c.electionTimeout, time.Second)
	}
	return 6 * c.electionTimeout
}

// checkDurations verifies the time bound of every call, including those that never returned.
func (c *checker) checkDurations() {
	pauses := mergeIntervals(c.byKind[record.Pause])
	stalls := mergeIntervals(slices.Concat(c.byKind[record.Pause], c.byKind[record.Stall]))
	lastTicks := map[uint64]time.Duration{}
	for _, tick := range c.byKind[record.Tick] {
		lastTicks[tick.Boot] = tick.Time
	}
	c.measureStarvation()
	calls := map[uint64]*record.Event{}
	for _, event := range slices.Concat(c.byKind[record.Begin], c.byKind[record.End]) {
		if !isRemoteCall(event) {
			calls[event.Call] = event
		}
	}
	for _, event := range calls {
		// A call is judged only as far as the stalls of its process are known.
		call := interval{event.Start, min(event.Time, lastTicks[event.Boot])}
		if event.Kind == record.Begin {
			call = interval{event.Time, lastTicks[event.Boot]}
			c.Counts["calls ended by a process exit"]++
		}
		// A stall long before a deadline does not delay it. Close has several deadlines in sequence.
		rule, limit, countFrom := "P1 bound", 2*c.electionTimeout, call.start+c.electionTimeout*7/4
		if event.Operation == record.Close {
			rule, limit, countFrom = "close bound", c.getCloseLimit(event.Host, call.start), call.start
		}
		duration := call.end - call.start
		if duration < c.electionTimeout { // most calls, whose stalls need no sum
			continue
		}
		stalled := sumStalls(stalls[event.Boot], call, countFrom)
		if event.Operation != record.Close && sumStalls(pauses[event.Boot], call, countFrom) == 0 {
			c.Counts["calls of at least ET, without a pause"]++
			c.raiseMaximum("duration of a call without a pause, % of ET", 100*duration.Seconds()/c.electionTimeout.Seconds())
			if stalled == 0 {
				c.Counts["calls of at least ET, without a stall"]++
				c.raiseMaximum("duration of a call without a stall, % of ET", 100*duration.Seconds()/c.electionTimeout.Seconds())
			}
		}
		if duration <= limit {
			continue
		}
		switch {
		case duration-stalled > limit:
			c.addViolation(rule, fmt.Sprintf("the call took %v, of which %v stalled; the limit is %v",
				duration, stalled, limit), event)
		case sumStalls(pauses[event.Boot], call, countFrom) > 0:
			c.Counts["late calls explained by a pause"]++
		default:
			c.Counts["late calls explained by measured starvation"]++
			c.raiseMaximum("lateness explained by measured starvation, ms", (duration-limit).Seconds()*1000)
		}
	}
}
