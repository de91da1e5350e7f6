package request

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var position = wire.Position{Index: 7, Term: 3}

func TestAbortReportsWhatIsCertain(t *testing.T) {
	begin, reject := func(r *Request) { r.BeginAttempt() }, (*Request).RejectAttempt
	commit := func(r *Request) { r.MarkCommitted(position) }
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
		if actual := *r.GetResult(); actual != test.expected || !r.IsDone() || r.BeginAttempt() {
			t.Errorf("%s: result is %+v, expected %+v and no further attempt", name, actual, test.expected)
		}
	}
}

type countingListener struct{ atomic.Int64 }

func (l *countingListener) HandleDone() { l.Add(1) }

func TestRacingEndsGiveOneTrueResult(t *testing.T) {
	account := Account{Ledger: &Ledger{LimitBytes: 1 << 20}}
	for range 5000 {
		r, listener, isAppended := &Request{Data: []byte("data")}, &countingListener{}, false
		if !account.Charge(r, false) {
			t.Fatal("an empty account refuses a request")
		}
		var racers sync.WaitGroup
		racers.Go(func() {
			if isAppended = r.BeginAttempt(); isAppended {
				r.MarkCommitted(position)
				r.Complete(position, nil, nil)
			}
		})
		racers.Go(func() { r.Abort(ErrTimeout) })
		racers.Go(func() { r.SetListener(listener) })
		racers.Go(func() { <-r.GetDoneChannel() })
		racers.Wait()
		if result := r.GetResult(); (result.Outcome == NotLeader) == isAppended || listener.Load() != 1 {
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
		racers.Go(func() { isAppended = batch[0].BeginAttempt() })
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

func TestAccountRefusesBeyondItsShareUntilRequestsEnd(t *testing.T) {
	account := Account{Ledger: &Ledger{LimitBytes: 1 << 20}}
	fillAccount := func() (charged []*Request) {
		for {
			r := &Request{Data: make([]byte, 1000)}
			if !account.Charge(r, false) {
				r.Abort(ErrOverloaded)
				return charged
			}
			charged = append(charged, r)
		}
	}
	first := fillAccount()
	if size := len(first) * GetSize(first[0].Data); size < 1<<18 || size > 1<<19 {
		t.Errorf("the account took %d bytes, expected between a quarter and half of the limit", size)
	}
	for _, r := range first {
		r.Abort(ErrTimeout)
	}
	if second := fillAccount(); len(second) != len(first) {
		t.Errorf("the account took %d requests after a release, expected %d", len(second), len(first))
	}
}

func TestLedgerCountsOnlyTheBytesOfSuccessfulRequests(t *testing.T) {
	account := Account{Ledger: &Ledger{LimitBytes: 1 << 20}}
	succeeding, expiring := &Request{Data: make([]byte, 10)}, &Request{Data: make([]byte, 1000)}
	account.Charge(succeeding, false)
	account.Charge(expiring, false)
	succeeding.Complete(wire.Position{}, nil, nil)
	expiring.Abort(ErrTimeout)
	if actual, expected := account.Ledger.SucceededBytes.Load(), uint64(GetSize(succeeding.Data)); actual != expected {
		t.Errorf("SucceededBytes is %d, expected %d", actual, expected)
	}
}

// A request above the limit would otherwise be refused at every retry for as long as its group has other traffic.
func TestCongestionLimitsTheBacklogAndNotTheSizeOfARequest(t *testing.T) {
	account, data := Account{Ledger: &Ledger{LimitBytes: 256 << 20}}, make([]byte, 8<<20)
	account.Ledger.CongestedLimitBytes.Store(4 << 20)
	if !account.Charge(&Request{}, false) || account.RefuseEarly(data) || !account.Charge(&Request{Data: data}, false) {
		t.Fatal("a request of 8 MiB was refused behind one empty request")
	}
	if !account.RefuseEarly(nil) || account.Charge(&Request{}, false) {
		t.Error("a request was admitted behind 8 MiB, with a CongestedLimitBytes of 4 MiB")
	}
}
