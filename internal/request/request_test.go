package request

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var position = wire.Position{Index: 7, Term: 3}

func TestAbortReportsWhatIsCertain(t *testing.T) {
	begin, reject := func(r *Request) { r.BeginAttempt(0) }, (*Request).RejectAttempt
	commit := func(r *Request) { r.MarkCommitted(position, 0) }
	for name, test := range map[string]struct {
		steps    []func(*Request)
		expected Result
	}{
		"never attempted":     {nil, Result{Outcome: NotLeader}},
		"attempted":           {[]func(*Request){begin}, Result{Outcome: Unknown}},
		"rejected":            {[]func(*Request){begin, reject}, Result{Outcome: NotLeader}},
		"one of two rejected": {[]func(*Request){begin, begin, reject}, Result{Outcome: Unknown}},
		"committed":           {[]func(*Request){begin, commit}, Result{Outcome: Committed, Index: 7, Term: 3}},
	} {
		var r Request
		for _, step := range test.steps {
			step(&r)
		}
		r.Abort(ErrTimeout)
		// Nothing changes a result.
		commit(&r)
		r.Complete(position, "late", nil)
		r.Abort(ErrClosed)
		test.expected.Err = ErrTimeout
		if actual := *r.GetResult(); actual != test.expected || !r.IsDone() || r.BeginAttempt(0) {
			t.Errorf("%s: result is %+v, expected %+v and no further attempt", name, actual, test.expected)
		}
	}
}

type countingListener struct{ atomic.Int64 }

func (l *countingListener) HandleDone() { l.Add(1) }

func (l *countingListener) RecordResult(*Request) {}

func (l *countingListener) Release(*Request) { l.Add(1) }

func TestRacingEndsGiveOneTrueResult(t *testing.T) {
	for range 5000 {
		r, listener, isAppended := &Request{Data: []byte("data")}, &countingListener{}, false
		quota := &countingListener{}
		r.Quota = quota
		var racers sync.WaitGroup
		racers.Go(func() {
			if isAppended = r.BeginAttempt(0); isAppended {
				r.MarkCommitted(position, 0)
				r.Complete(position, nil, nil)
			}
		})
		racers.Go(func() { r.Abort(ErrTimeout) })
		racers.Go(func() { r.SetListener(listener) })
		racers.Go(func() { <-r.GetDoneChannel() })
		racers.Wait()
		if result := r.GetResult(); (result.Outcome == NotLeader) == isAppended || listener.Load() != 1 ||
			quota.Load() != 1 {
			t.Fatalf("result is %+v, isAppended is %t, and the listener ran %d times", result, isAppended, listener.Load())
		}
	}
}

func TestBatchIsAttemptedOrAbortedAsAWhole(t *testing.T) {
	for range 5000 {
		batch := []*Request{{}, {}, {}}
		batch[0].Batch = &batch
		isAppended := false
		var racers sync.WaitGroup
		racers.Go(func() { isAppended = batch[0].BeginAttempt(0) })
		racers.Go(func() {
			for _, member := range batch {
				member.Abort(ErrTimeout)
			}
		})
		racers.Wait()
		for i, member := range batch {
			if outcome := member.GetResult().Outcome; (outcome == NotLeader) == isAppended {
				t.Fatalf("outcome of member %d is %d, but isAppended is %t", i, outcome, isAppended)
			}
		}
	}
}
