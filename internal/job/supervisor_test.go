package job

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// replica records what a supervisor reports.
type replica struct {
	supervisor *Supervisor
	counters   Counters
	term       atomic.Uint64
	isFaulty   atomic.Bool
	lastReport atomic.Value
	avoidance  atomic.Int64
}

func (r *replica) GetServingTerm() uint64      { return r.term.Load() }
func (r *replica) SetJobsFaulty(isFaulty bool) { r.isFaulty.Store(isFaulty) }

func (r *replica) AvoidLeadership(duration time.Duration) { r.avoidance.Store(int64(duration)) }

func (r *replica) HandleFailure(message string, err error) {
	r.lastReport.Store(message + ": " + err.Error())
}

func (r *replica) setTerm(term uint64) {
	r.term.Store(term)
	r.supervisor.Refresh()
	synctest.Wait()
}

func startSupervisor(t *testing.T, run func(*Run) error) *replica {
	r := &replica{}
	r.supervisor = NewSupervisor(Config{
		Jobs: []Job{{Name: "subject", Run: run}}, ElectionTimeout: time.Second, Replica: r, Counters: &r.counters,
	})
	t.Cleanup(func() {
		r.setTerm(0)
		r.supervisor.Wait()
	})
	r.setTerm(1)
	return r
}

func TestRunsOnceInEachTermAndSkipsEndedTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var terms []uint64
		r := startSupervisor(t, func(run *Run) error {
			terms = append(terms, run.Leadership.Term)
			time.Sleep(time.Second)
			return nil
		})
		for _, term := range []uint64{0, 2, 3, 3} {
			r.setTerm(term)
		}
		time.Sleep(time.Minute)
		r.setTerm(3)
		r.setTerm(4)
		if expected := []uint64{1, 3, 4}; !slices.Equal(terms, expected) {
			t.Errorf("the job ran in terms %v, expected %v", terms, expected)
		}
	})
}

func TestStuckRunIsReportedAfterThreeTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		r := startSupervisor(t, func(*Run) error {
			<-release
			return nil
		})
		expectStuck := func(count int64) {
			t.Helper()
			synctest.Wait()
			if r.counters.Stuck.Load() != count || r.isFaulty.Load() != (count > 0) {
				t.Errorf("Stuck is %d and isFaulty is %t, expected %d", r.counters.Stuck.Load(), r.isFaulty.Load(), count)
			}
		}
		time.Sleep(time.Minute)
		r.setTerm(2)
		time.Sleep(3*time.Second - time.Nanosecond)
		expectStuck(0)
		time.Sleep(time.Nanosecond)
		expectStuck(1)
		if report, _ := r.lastReport.Load().(string); !strings.Contains(report, "supervisor_test.go") {
			t.Errorf("the report lacks the job's stack: %s", report)
		}
		close(release)
		expectStuck(0)
	})
}

func TestOnlyConsecutiveFailuresMakeTheReplicaAvoidLeadership(t *testing.T) {
	for runTime, expected := range map[time.Duration]bool{0: true, 11 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			r := startSupervisor(t, func(run *Run) error {
				select {
				case <-time.After(runTime):
				case <-run.Context.Done():
				}
				return errors.New("injected failure")
			})
			for r.counters.Failures.Load() < maxFailures {
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
			}
			if isAvoiding := r.avoidance.Load() > 0; isAvoiding != expected {
				t.Errorf("isAvoiding is %t after runs of %v, expected %t", isAvoiding, runTime, expected)
			}
		})
	}
}

func TestAvoidanceDoublesWithEachFailingTermAndEndsAfterSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startSupervisor(t, func(run *Run) error {
			if run.Leadership.Term == 7 {
				<-run.Context.Done()
			}
			return errors.New("injected failure")
		})
		for i, expectedSeconds := range []float64{32, 64, 128, 256, 512, 512, 0, 32} {
			r.setTerm(uint64(i + 1))
			time.Sleep(20 * time.Second)
			if actual := time.Duration(r.avoidance.Load()); actual.Seconds() != expectedSeconds {
				t.Errorf("the avoidance is %v in term %d, expected %v s", actual, i+1, expectedSeconds)
			}
		}
	})
}

func TestFailingChildCancelsItsSiblingsAndRestartsTheJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runCount, siblingCount atomic.Int64
		r := startSupervisor(t, func(run *Run) error {
			run.Go("sibling", func(ctx context.Context) error {
				siblingCount.Add(1)
				defer siblingCount.Add(-1)
				<-ctx.Done()
				return ctx.Err()
			})
			if runCount.Add(1) == 1 {
				run.Go("faulty", func(context.Context) error { return errors.New("injected failure") })
			}
			return nil
		})
		time.Sleep(time.Minute)
		report, _ := r.lastReport.Load().(string)
		if runCount.Load() != 2 || siblingCount.Load() != 1 || !strings.Contains(report, `"faulty": injected failure`) {
			t.Errorf("runs: %d, siblings: %d, report: %q", runCount.Load(), siblingCount.Load(), report)
		}
	})
}

func TestDetachedRunFollowsTheReplicaWithoutARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startSupervisor(t, func(*Run) error { return nil })
		run := r.supervisor.GetDetachedRun()
		r.term.Store(0)
		if r.supervisor.GetDetachedRun() != nil || run.Context.Err() == nil {
			t.Error("the ended term is still current")
		}
	})
}

func TestPauseOfTheProcessDoesNotMakeARunStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause, runTime = time.Minute, 50 * time.Millisecond
		resumedAt, done := time.Now().Add(pause), make(chan struct{})
		time.AfterFunc(pause+runTime, func() { close(done) })
		startTimer := func(delay time.Duration) <-chan time.Time { return time.After(max(delay, time.Until(resumedAt))) }
		if !waitUntilDone(done, 3*time.Second, startTimer) {
			t.Errorf("a run that needs %v after a pause of %v is stuck", runTime, pause)
		}
	})
}

func TestRunCountsAsRunningUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startSupervisor(t, func(run *Run) error {
			<-run.Context.Done()
			return nil
		})
		countInTerm := r.counters.Running.Load()
		r.setTerm(0)
		if countAfterTerm := r.counters.Running.Load(); countInTerm != 1 || countAfterTerm != 0 {
			t.Errorf("Counters.Running is %d in the term and %d after it, expected 1 and 0", countInTerm, countAfterTerm)
		}
	})
}
