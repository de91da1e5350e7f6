package job

import (
	"cmp"
	"slices"
	"time"
)

// State is the phase of a job on one host.
type State string

// The states.
const (
	Idle       State = "idle"
	Running    State = "running"
	Done       State = "done"
	Restarting State = "restarting"
	Stopping   State = "stopping"
	Stuck      State = "stuck"
)

// Status describes a job and its latest run.
type Status struct {
	Name      string
	State     State
	Term      uint64
	StartedAt time.Time
	Failures  uint64
	FailedAt  time.Time
	Err       error
}

// ListStatuses returns the configured jobs in order, then the children that are supervised by themselves, by name.
func (s *Supervisor) ListStatuses() []Status {
	s.mutex.Lock()
	statuses := slices.Clone(s.statuses)
	for status := range s.childStatuses {
		statuses = append(statuses, *status)
	}
	current := s.current
	s.mutex.Unlock()
	for i := range statuses {
		status := &statuses[i]
		isCurrent := current != nil && current.Term == status.Term
		if !isCurrent && (status.State == Done || status.State == Restarting) {
			status.State = Idle
		}
	}
	slices.SortFunc(statuses[len(s.config.Jobs):], func(a, b Status) int { return cmp.Compare(a.Name, b.Name) })
	return statuses
}

func (s *Supervisor) setState(status *Status, state State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.State = state
}

func (s *Supervisor) recordStart(status *Status, term uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.State, status.Term, status.StartedAt = Running, term, time.Now()
}

func (s *Supervisor) recordFailure(status *Status, err error) {
	s.config.Counters.Failures.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.Failures++
	status.FailedAt, status.Err = time.Now(), err
}

// superviseChild runs a child that belongs to no job, and lists it until it has finished.
func (s *Supervisor) superviseChild(child Job, leadership *Leadership) {
	status := &Status{Name: child.Name, State: Running, Term: leadership.Term}
	s.mutex.Lock()
	if s.childStatuses == nil {
		s.childStatuses = make(map[*Status]struct{})
	}
	s.childStatuses[status] = struct{}{}
	s.mutex.Unlock()
	s.runForTerm(&termRuns{job: child, leadership: leadership, status: status, handleEnd: func() { s.removeChild(status) }})
}

func (s *Supervisor) removeChild(status *Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.childStatuses, status)
	if len(s.childStatuses) == 0 {
		s.childStatuses = nil // a map never shrinks
	}
}
