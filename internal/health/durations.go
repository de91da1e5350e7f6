package health

import "time"

// durations collects the measurements of one quantity.
type durations struct {
	count      int
	sum, least time.Duration
	// base is the duration without a queue. It falls at once and rises over several periods, so that it follows a slower
	// link or disk, but not a burst.
	base                time.Duration
	lastLeast, lastMean time.Duration
}

// summary describes the measurements of one period. Without any, least is zero and mean is the previous one.
type summary struct {
	count       int
	least, mean time.Duration
}

func (d *durations) add(duration time.Duration) {
	if d.count == 0 || duration < d.least {
		d.least = duration
	}
	d.count++
	d.sum += duration
}

// summarize ends the period. pendingAge is the age of an unfinished measurement, or zero. It counts if none has finished.
func (d *durations) summarize(pendingAge time.Duration) summary {
	if d.count == 0 {
		return summary{count: min(1, int(pendingAge)), least: pendingAge, mean: max(d.lastMean, pendingAge)}
	}
	s := summary{count: d.count, least: d.least, mean: d.sum / time.Duration(d.count)}
	*d = durations{base: min(s.least, d.base+(s.least-d.base)/2), lastLeast: s.least, lastMean: s.mean}
	return s
}
