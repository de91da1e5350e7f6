package admission

import "time"

// Intake limits the calls that wait for a host's loop. Windows cannot: each of many groups may stay within its own
// while the loop falls seconds behind. The zero value is ready for use.
type Intake struct {
	// takenCount is the number of calls that the loop has taken since periodStart, which is zero without a backlog.
	periodStart time.Duration
	takenCount  int
	limit       int
}

// RecordPass notes that the loop takes count calls at now, and whether it leaves others waiting. It returns the number
// of calls that may wait, or zero for any. Once a backlog has outlasted a burst, that is what the loop takes in as long.
func (i *Intake) RecordPass(now, electionTimeout time.Duration, count int, hasBacklog bool) (limit int) {
	burstDuration := electionTimeout / burstDurationDivisor
	switch elapsed := now - i.periodStart; {
	case !hasBacklog:
		*i = Intake{}
	case i.periodStart == 0:
		*i = Intake{periodStart: now}
	case elapsed >= burstDuration:
		// The floor keeps a backlog, which ends only when the demand does.
		*i = Intake{periodStart: now, limit: max(i.takenCount*int(burstDuration)/int(elapsed), 2*count)}
	}
	i.takenCount += count
	return i.limit
}
