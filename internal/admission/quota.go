// Package admission decides which calls enter a host.
//
// One controller, Window, limits each group's proposals between their dispatch and their Apply to what the group
// finishes within a target latency, whichever stage is slowest. Further proposals wait in order. While they keep
// waiting, the window also limits the group's Quota, so that callers are refused before anything is allocated for them.
// That limit always admits more than the window dispatches, so refusals never lower the rate of commits.
// See journal/admission.md.
package admission

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/budget"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// HostQuota counts the bytes of a host's calls that have no result yet. Any goroutine may use it.
type HostQuota struct {
	LimitBytes        int
	GroupCount, Bytes atomic.Int64
	// LimitedGroupCount is the number of groups that admit less than their share of LimitBytes.
	LimitedGroupCount atomic.Int64
	Refusals          atomic.Uint64
	// Outcomes counts the proposals that have ended after their admission, or were refused it, by request.Outcome.
	Outcomes [request.Committed + 1]atomic.Uint64

	// While isIntakeLimited is set, intakeCount is the number of unfenced proposals that may still enter.
	isIntakeLimited atomic.Bool
	intakeCount     atomic.Int64
}

// IsLimiting reports whether a backlog has lowered the quota of a group, or the intake of the host. h may be nil.
func (h *HostQuota) IsLimiting() bool {
	return h != nil && (h.LimitedGroupCount.Load() > 0 || h.isIntakeLimited.Load())
}

// SetIntakeLimit lets count more unfenced proposals enter, or any number if count is math.MaxInt. See Intake.
func (h *HostQuota) SetIntakeLimit(count int) {
	if isLimited := count < math.MaxInt; isLimited || h.isIntakeLimited.Load() {
		h.intakeCount.Store(int64(count))
		h.isIntakeLimited.Store(isLimited)
	}
}

// GroupQuota is one group's part of a HostQuota. Any goroutine may use it.
type GroupQuota struct {
	Host *HostQuota
	// bytes counts all calls, proposalBytes the proposals among them, and fencedBytes the fenced proposals. limitBytes,
	// unless it is zero, limits each of the last two.
	bytes, proposalBytes, fencedBytes, limitBytes atomic.Int64
	hasFailedProposal                             atomic.Bool
	hasRefusedProposal                            atomic.Bool
}

// SetLimit limits the bytes of the group's proposals, or lifts the limit if limitBytes is zero. Only the loop calls it.
func (q *GroupQuota) SetLimit(limitBytes int) {
	previous := q.limitBytes.Load()
	if previous == int64(limitBytes) || q.Host == nil {
		return
	}
	q.limitBytes.Store(int64(limitBytes))
	if previous == 0 {
		q.Host.LimitedGroupCount.Add(1)
	} else if limitBytes == 0 {
		q.Host.LimitedGroupCount.Add(-1)
	}
}

// Charge counts a call that has not been submitted, until it ends. It reports false, and charges nothing, if the group
// has no room. isBatchTail marks the members of a batch after the first, which the first has passed SetLimit for.
func (q *GroupQuota) Charge(call *request.Request, isBatchTail bool) bool {
	size := request.GetSize(call.Data)
	isLimited := call.Kind == request.KindPropose && !isBatchTail && q.isAtLimit(call.Fence != 0)
	if !isLimited && call.Kind == request.KindPropose && call.Fence == 0 && q.Host.isIntakeLimited.Load() {
		isLimited = q.Host.intakeCount.Add(-1) < 0
	}
	totalBytes, groupBytes := q.addBytes(call, size)
	if isLimited ||
		!budget.Fits(q.Host.LimitBytes, int(q.Host.GroupCount.Load()), totalBytes-size, groupBytes-size, size) {
		q.addBytes(call, -size)
		q.countRefusal(call.Kind)
		return false
	}
	call.Quota = q
	return true
}

// RefuseEarly reports whether an unfenced proposal of data is refused, before anything has been allocated for it.
func (q *GroupQuota) RefuseEarly(data []byte) bool {
	host := q.Host
	hasIntake := !host.isIntakeLimited.Load() || host.intakeCount.Load() > 0
	if hasIntake && !q.isAtLimit(false) && budget.Fits(
		host.LimitBytes, int(host.GroupCount.Load()), int(host.Bytes.Load()), int(q.bytes.Load()),
		request.GetSize(data),
	) {
		return false
	}
	q.countRefusal(request.KindPropose)
	return true
}

// isAtLimit counts only the backlog, so that a call which is larger than the limit can be admitted too. Fenced calls
// compete only with each other, because leader jobs must get their work done while clients are being refused.
func (q *GroupQuota) isAtLimit(isFenced bool) bool {
	limit := q.limitBytes.Load()
	if isFenced {
		return limit != 0 && q.fencedBytes.Load() >= max(limit, initialWindowBytes)
	}
	return limit != 0 && q.proposalBytes.Load() >= limit
}

func (q *GroupQuota) addBytes(call *request.Request, size int) (totalBytes, groupBytes int) {
	if call.Kind == request.KindPropose {
		q.proposalBytes.Add(int64(size))
		if call.Fence != 0 {
			q.fencedBytes.Add(int64(size))
		}
	}
	return int(q.Host.Bytes.Add(int64(size))), int(q.bytes.Add(int64(size)))
}

func (q *GroupQuota) countRefusal(kind request.Kind) {
	q.Host.Refusals.Add(1)
	if kind == request.KindPropose {
		q.Host.Outcomes[request.NotLeader].Add(1)
		q.hasRefusedProposal.Store(true)
	}
}

// Release implements request.Quota.
func (q *GroupQuota) Release(call *request.Request) {
	q.addBytes(call, -request.GetSize(call.Data))
	if call.Kind == request.KindPropose {
		result := call.GetResult()
		q.Host.Outcomes[result.Outcome].Add(1)
		if result.Err != nil && !errors.Is(result.Err, request.ErrOverloaded) {
			q.hasFailedProposal.Store(true)
		}
	}
}

// TakeFailure reports whether a proposal has failed since the previous call, other than by a refusal. Such a proposal
// may have been cancelled in a queue, where its data is no longer charged.
func (q *GroupQuota) TakeFailure() bool { return q.hasFailedProposal.Swap(false) }

// TakeRefusal reports whether a proposal has been refused since the previous call.
func (q *GroupQuota) TakeRefusal() bool {
	return q.hasRefusedProposal.Load() && q.hasRefusedProposal.Swap(false)
}
