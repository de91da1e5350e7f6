package job

import (
	"context"
	"fmt"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Run is one run of a job in one term, with its children.
type Run struct {
	Leadership *Leadership
	// Context ends with the term, or when the job or one of its children fails.
	Context context.Context

	supervisor *Supervisor
	label      string
	cancel     context.CancelCauseFunc
	// finish runs once goroutineCount is zero.
	finish func()

	mutex          sync.Mutex
	goroutineCount int
	err            error
}

const profileLabelKey = "termraft_job"

// runOnce runs job on the calling goroutine. Once the job and all its children have returned, handleResult gets the first
// error, on a new goroutine: the last of those may be ending by runtime.Goexit.
func (s *Supervisor) runOnce(job Job, leadership *Leadership, status *Status, handleResult func(error)) {
	run := &Run{
		Leadership: leadership, supervisor: s, goroutineCount: 1,
		label: fmt.Sprintf("%s term %d job %s", s.config.Label, leadership.Term, job.Name),
	}
	run.Context, run.cancel = context.WithCancelCause(context.WithValue(leadership.context, runKey{}, run))
	done, watched := make(chan struct{}), make(chan struct{})
	cancelWatch := context.AfterFunc(run.Context, func() {
		defer close(watched)
		pprof.SetGoroutineLabels(context.Background())
		s.watchStop(job, run, status, done)
	})
	run.finish = func() {
		pprof.SetGoroutineLabels(context.Background())
		if close(done); !cancelWatch() {
			<-watched
		}
		if job.isChild {
			// The term's context references this one until it is cancelled. A job's own handle stays valid for the term.
			run.cancel(nil)
		}
		s.config.Counters.Running.Add(-1)
		handleResult(run.err)
	}
	s.config.Counters.Running.Add(1)
	run.execute(func() error { return job.Run(run) })
}

// watchStop reports a run that is not done soon after its cancellation. It returns once done is closed.
func (s *Supervisor) watchStop(job Job, run *Run, status *Status, done <-chan struct{}) {
	s.setState(status, Stopping)
	if !waitUntilDone(done, stuckTimeout.ToDuration(s.config.ElectionTimeout), time.After) {
		s.setState(status, Stuck)
		s.config.Counters.Stuck.Add(1)
		s.addFaulty(1)
		s.config.Replica.HandleFailure("leader job ignores cancellation",
			fmt.Errorf("job %q of term %d is stuck:\n%s", job.Name, run.Leadership.Term, findStacks(run.label)))
		<-done
		s.addFaulty(-1)
		s.config.Counters.Stuck.Add(-1)
	}
}

// timeoutSteps is the number of timers of which waitUntilDone makes its timeout.
const timeoutSteps = 6

// waitUntilDone reports whether done is closed within timeout. A pause of the process ends only one of its timers, so that
// little of the pause counts against a job that could not run either.
func waitUntilDone(done <-chan struct{}, timeout time.Duration, startTimer func(time.Duration) <-chan time.Time) bool {
	for range timeoutSteps {
		select {
		case <-done:
			return true
		case <-startTimer(timeout / timeoutSteps):
		}
	}
	return false
}

// execute runs function as one of the run's goroutines, which goroutineCount already includes.
func (r *Run) execute(function func() error) {
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(profileLabelKey, r.label)))
	guard.Run(function, func(err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err != nil && r.err == nil {
			r.err = err
			r.cancel(err)
		}
		r.goroutineCount--
		if r.goroutineCount == 0 {
			r.supervisor.goroutines.Go(r.finish)
		}
	})
}

// Go starts a child, unless the run's context is done. If the run has finished or belongs to no job, the child is
// supervised by itself for the rest of the term.
func (r *Run) Go(name string, function func(ctx context.Context) error) {
	if r.Context.Err() != nil {
		return
	}
	r.mutex.Lock()
	isRunning := r.goroutineCount > 0
	if isRunning {
		r.goroutineCount++
	}
	r.mutex.Unlock()
	if isRunning {
		r.supervisor.goroutines.Go(func() {
			r.execute(func() error {
				if err := function(r.Context); err != nil {
					return fmt.Errorf("child %q: %w", name, err)
				}
				return nil
			})
		})
		return
	}
	s := r.supervisor
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == r.Leadership {
		child := Job{Name: name, Run: func(run *Run) error { return function(run.Context) }, isChild: true}
		s.goroutines.Go(func() { s.superviseChild(child, r.Leadership) })
	}
}

// findStacks returns the stacks of the goroutines that carry label. Goroutines that a job starts itself inherit it.
func findStacks(label string) string {
	var profile, stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // a strings.Builder never fails
	for stack := range strings.SplitSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, strconv.Quote(label)) {
			stacks.WriteString(stack + "\n")
		}
	}
	return stacks.String()
}
