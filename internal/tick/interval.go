// Package tick measures the time between two ticks of a replicated logical clock, on one replica.
package tick

import "time"

// minRecordDelay is the shortest time between a tick, a start or a record of progress, and the next record.
const minRecordDelay = 250 * time.Millisecond

// Interval is a lower bound of the time since the latest tick has committed. It decides when a leader proposes, never what Apply
// does. A replica forgets that time when it starts, so a leader that has started within the last interval records its progress in
// the log. Otherwise no tick would follow while the hosts keep restarting.
type Interval struct {
	createdAt, startedAt, recordDueAt time.Time
}

// NewInterval returns the Interval of a replica that has just started, or restored a snapshot.
func NewInterval() Interval {
	interval := Interval{createdAt: time.Now()}
	interval.Restart()
	return interval
}

// Restart follows a tick.
func (i *Interval) Restart() {
	i.startedAt = time.Now()
	i.ApplyProgress(0)
}

// ApplyProgress takes a progress that Plan has returned since the latest tick, on any replica.
func (i *Interval) ApplyProgress(progress time.Duration) {
	now := time.Now()
	i.startedAt = now.Add(-max(progress, now.Sub(i.startedAt)))
	i.recordDueAt = now.Add(max(minRecordDelay, now.Sub(i.createdAt))) // the delays double, so a start causes few records
}

// Plan returns a positive progress that the leader must propose, or else a positive delay after which it must plan again. If both
// are 0, the next tick is due.
func (i *Interval) Plan(duration time.Duration) (progress, delay time.Duration) {
	now := time.Now()
	switch elapsed := now.Sub(i.startedAt); {
	case elapsed >= duration:
		return 0, 0
	case now.Sub(i.createdAt) >= duration:
		return 0, duration - elapsed
	case now.Before(i.recordDueAt):
		return 0, min(duration-elapsed, i.recordDueAt.Sub(now))
	default:
		return elapsed, 0
	}
}
