package request

import (
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/budget"
)

// Ledger admits the requests of a host, and counts the bytes of those that have no result yet.
type Ledger struct {
	LimitBytes int
	// CongestedLimitBytes, if not zero, also limits every group that already has a request in progress.
	CongestedLimitBytes atomic.Int64
	GroupCount          atomic.Int64
	Bytes               atomic.Int64

	// SucceededBytes is the total size of the requests that have ended without an error. Refusals counts the requests
	// that were not admitted.
	SucceededBytes, Refusals atomic.Uint64
	// Outcomes counts the proposals that have ended after their admission, or were refused it, by Outcome.
	Outcomes [Committed + 1]atomic.Uint64
}

// Account counts one group's part of a Ledger.
type Account struct {
	Ledger *Ledger
	bytes  atomic.Int64
}

// Charge counts a request that has not been submitted against the account until the request ends. It reports false,
// and charges nothing, if the group has used up its share.
//
// isBatchTail marks the members of a batch after the first. CongestedLimitBytes does not apply to them: a batch above
// that limit would be refused at every retry, and those refusals would keep the limit in force.
func (a *Account) Charge(r *Request, isBatchTail bool) bool {
	size := r.getSize()
	totalBytes, groupBytes := a.Ledger.Bytes.Add(size)-size, a.bytes.Add(size)-size
	if a.fits(totalBytes, groupBytes, size, r.Fence != 0, isBatchTail) {
		r.account = a
		return true
	}
	a.Ledger.Bytes.Add(-size)
	a.bytes.Add(-size)
	a.countRefusal(r.Kind)
	return false
}

// RefuseEarly reports whether congestion rules out an unfenced proposal, before anything has been allocated for it.
func (a *Account) RefuseEarly(data []byte) bool {
	if a.Ledger.CongestedLimitBytes.Load() == 0 ||
		a.fits(a.Ledger.Bytes.Load(), a.bytes.Load(), int64(GetSize(data)), false, false) {
		return false
	}
	a.countRefusal(KindPropose)
	return true
}

func (a *Account) fits(totalBytes, groupBytes, size int64, isFenced, isBatchTail bool) bool {
	groupCount, congestedLimit := int(a.Ledger.GroupCount.Load()), int(a.Ledger.CongestedLimitBytes.Load())
	if congestedLimit != 0 && groupBytes > 0 && !isBatchTail {
		if isFenced {
			congestedLimit *= 2 // leader jobs must get their work done while clients are being refused
		}
		// Only the backlog counts, so that a request which is larger than this limit can be admitted too.
		if !budget.Fits(congestedLimit, groupCount, int(totalBytes), int(groupBytes), 0) {
			return false
		}
	}
	return budget.Fits(a.Ledger.LimitBytes, groupCount, int(totalBytes), int(groupBytes), int(size))
}

func (a *Account) countRefusal(kind Kind) {
	a.Ledger.Refusals.Add(1)
	if kind == KindPropose {
		a.Ledger.Outcomes[NotLeader].Add(1)
	}
}

func (a *Account) release(r *Request) {
	size := r.getSize()
	a.bytes.Add(-size)
	a.Ledger.Bytes.Add(-size)
	if r.result.Err == nil {
		a.Ledger.SucceededBytes.Add(uint64(size))
	}
	if r.Kind == KindPropose {
		a.Ledger.Outcomes[r.result.Outcome].Add(1)
	}
}
