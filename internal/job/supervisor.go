// Package job runs a group's leader jobs. The event loop only starts and cancels terms here, and never waits: each
// job has a goroutine that drains its previous run, skips the terms that ended meanwhile, and starts the next.
package job

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// maxFailures is the number of consecutive failures in one term after which the host hands the group over.
const maxFailures = 5

// Job is one leader job.
type Job struct {
	Name string
	Run  func(run *Run) error

	isChild bool // of no job
}

// Leadership is one term's leadership, from the apply of its first entry to its end.
type Leadership struct {
	Group     GroupName
	Term      uint64
	StartedAt time.Time
	context   context.Context
	cancel    context.CancelCauseFunc
}

// Replica is the supervisor's view of its group. Its methods must not block.
type Replica interface {
	// GetServingTerm returns the term whose jobs should run, or zero.
	GetServingTerm() uint64
	// HandleFailure reports a run that returned an error, panicked, or is stuck.
	HandleFailure(message string, err error)
	// SetJobsFaulty says whether a job is stuck, so that another replica should lead instead.
	SetJobsFaulty(isFaulty bool)
	// AvoidLeadership says that a replica whose jobs work should lead instead for duration. It replaces earlier calls.
	AvoidLeadership(duration time.Duration)
}

// Counters holds the totals of a host's supervisors.
type Counters struct {
	// Running counts the runs that have not returned, and Stuck those of them that ignore their cancellation.
	Running, Stuck atomic.Int64
	Failures       atomic.Uint64
}

// Config configures a Supervisor.
type Config struct {
	Group           GroupName
	Jobs            []Job
	ElectionTimeout time.Duration
	// Label identifies the host and the group in goroutine profiles.
	Label    string
	Replica  Replica
	Counters *Counters
}

// Supervisor runs the jobs of one group.
type Supervisor struct {
	config Config

	mutex   sync.Mutex // never held while user code runs
	current *Leadership
	// isActive says, by job, that its goroutine exists.
	isActive    []bool
	faultyCount int
	avoidance   avoidance
	// statuses has one element for each configured job.
	statuses      []Status
	childStatuses map[*Status]struct{}
	goroutines    sync.WaitGroup
}

// NewSupervisor returns a supervisor that runs nothing until Refresh.
func NewSupervisor(config Config) *Supervisor {
	statuses := make([]Status, len(config.Jobs))
	for i, job := range config.Jobs {
		statuses[i] = Status{Name: job.Name, State: Idle}
	}
	return &Supervisor{config: config, isActive: make([]bool, len(config.Jobs)), statuses: statuses}
}

// GetGroup returns Config.Group.
func (s *Supervisor) GetGroup() GroupName { return s.config.Group }

// Refresh cancels the current term if it has ended, and starts the next if there is one. It never blocks.
func (s *Supervisor) Refresh() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refresh()
}

func (s *Supervisor) refresh() {
	term := s.config.Replica.GetServingTerm()
	if s.current != nil {
		if s.current.Term == term {
			return
		}
		s.current.cancel(request.ErrTermEnded)
		s.current = nil
	}
	if term == 0 {
		return
	}
	s.current = &Leadership{Group: s.config.Group, Term: term, StartedAt: time.Now()}
	s.current.context, s.current.cancel = context.WithCancelCause(context.WithValue(context.Background(), leadershipKey{}, s.current))
	for i, isActive := range s.isActive {
		if !isActive {
			s.isActive[i] = true
			s.goroutines.Go(func() { s.superviseJob(i, nil) })
		}
	}
}

// GetDetachedRun returns a Run of the current term that belongs to no job, or nil if there is no current term.
func (s *Supervisor) GetDetachedRun() *Run {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The status can show a term an instant before the engine calls Refresh.
	s.refresh()
	if s.current == nil {
		return nil
	}
	return &Run{Leadership: s.current, Context: s.current.context, supervisor: s}
}

// Wait blocks until every run has returned. The last term must have ended.
func (s *Supervisor) Wait() { s.goroutines.Wait() }

// superviseJob runs the job at index in the current term, unless that is previous, and then in the later ones.
func (s *Supervisor) superviseJob(index int, previous *Leadership) {
	s.mutex.Lock()
	leadership := s.current
	isDone := leadership == nil || leadership == previous
	s.isActive[index] = !isDone
	s.mutex.Unlock()
	if !isDone {
		s.runForTerm(&termRuns{
			job: s.config.Jobs[index], leadership: leadership, status: &s.statuses[index],
			handleEnd: func() { s.superviseJob(index, leadership) },
		})
	}
}

// termRuns is the series of one job's runs in one term.
type termRuns struct {
	job          Job
	leadership   *Leadership
	status       *Status
	failureCount int
	handleEnd    func()
}

// runForTerm runs the job, and restarts it with backoff, until it succeeds or the term ends. It then calls t.handleEnd,
// possibly on another goroutine, so that no goroutine only waits for a running job.
func (s *Supervisor) runForTerm(t *termRuns) {
	if t.leadership.context.Err() != nil {
		t.handleEnd()
		return
	}
	startedAt, healthyDuration := time.Now(), healthyRunDuration.ToDuration(s.config.ElectionTimeout)
	s.recordStart(t.status, t.leadership.Term)
	successTimer := time.AfterFunc(healthyDuration, func() { s.recordSuccess(t.job.Name, t.leadership) })
	s.runOnce(t.job, t.leadership, t.status, func(err error) {
		successTimer.Stop()
		if err == nil {
			s.recordSuccess(t.job.Name, t.leadership)
			s.setState(t.status, Done)
			t.handleEnd()
			return
		}
		if time.Since(startedAt) > healthyDuration {
			t.failureCount = 0
		}
		s.backOff(t, err)
		s.runForTerm(t)
	})
}

// backOff waits after a run has failed with err, and records that unless the term has ended.
func (s *Supervisor) backOff(t *termRuns, err error) {
	s.setState(t.status, Restarting)
	t.failureCount++
	// A call can fail an instant before the context is cancelled, so the failure is recorded after the backoff.
	select {
	case <-t.leadership.context.Done():
		if !errors.Is(err, guard.ErrPanic) {
			return
		}
	case <-time.After(minBackoff.ToDuration(s.config.ElectionTimeout) << min(t.failureCount, 7)):
	}
	s.recordFailure(t.status, err)
	s.config.Replica.HandleFailure("leader job failed", fmt.Errorf("job %q, term %d: %w", t.job.Name, t.leadership.Term, err))
	if t.failureCount >= maxFailures {
		s.avoidLeadership(t.job.Name, t.leadership.Term)
	}
}

func (s *Supervisor) addFaulty(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.faultyCount += delta
	s.config.Replica.SetJobsFaulty(s.faultyCount > 0)
}
