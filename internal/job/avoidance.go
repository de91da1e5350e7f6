package job

import "time"

// A host whose job keeps failing avoids leading the group for a number of election timeouts. It doubles, within these
// bounds, with each term in which the job fails again.
const minAvoidanceTimeouts, maxAvoidanceTimeouts = 32, 512

// avoidance is the backoff across terms. A leader hands over for a failing job only to a host that does not avoid the
// group, so a failure that all hosts share moves the leadership once for each host and period.
type avoidance struct {
	jobName  string // of the job that failed last
	term     uint64
	duration time.Duration
	endsAt   time.Time
}

// avoidLeadership starts or extends the period after repeated failures of the job with jobName in term.
func (s *Supervisor) avoidLeadership(jobName string, term uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	timeout := s.config.ElectionTimeout
	duration := s.avoidance.duration
	switch {
	case time.Since(s.avoidance.endsAt) > maxAvoidanceTimeouts*timeout:
		duration = minAvoidanceTimeouts * timeout
	case term != s.avoidance.term:
		duration = min(2*duration, maxAvoidanceTimeouts*timeout)
	}
	s.avoidance = avoidance{jobName: jobName, term: term, duration: duration, endsAt: time.Now().Add(duration)}
	s.config.Replica.AvoidLeadership(duration)
}

// recordSuccess ends the period if the job that caused it works again. The result of a cancelled run proves nothing.
func (s *Supervisor) recordSuccess(jobName string, leadership *Leadership) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.avoidance.jobName == jobName && s.current == leadership {
		s.avoidance = avoidance{}
		s.config.Replica.AvoidLeadership(0)
	}
}
