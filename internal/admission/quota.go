// Package admission decides which calls enter a host, and in which order the waiting ones proceed.
//
// One controller, Window, limits each group's proposals between their dispatch and their Apply to what the group
// finishes within a target latency, whichever stage is slowest. Further proposals wait in a FairQueue. While they keep
// waiting, the window also limits the group's Quota, so that callers are refused before anything is allocated for them.
// That limit always admits more than the window dispatches, so refusals never lower the rate of commits. Intake sets a
// second limit, for all groups of a host that is short of CPU time, or whose commits queue. Both limits refuse their largest
// user first. See journal/admission.md, journal/commit-queue.md and journal/priorities.md.
package admission

import (
	"errors"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/budget"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// highReserveDivisor gives the part of HostQuota.LimitBytes that only calls of a high priority can use.
const highReserveDivisor = 16

// The bits of request.Request.Charges, which name the limits that a call counts towards besides LimitBytes.
const (
	chargeGroupLimit uint8 = 1 << iota
	chargeIntakeLimit
)

// HostQuota counts the bytes of a host's calls until they have ended and their data is dropped. Any goroutine may use it.
type HostQuota struct {
	LimitBytes        int
	GroupCount, Bytes atomic.Int64
	// BlockedCount is the number of calls for which a goroutine waits.
	BlockedCount atomic.Int64
	// LimitedGroupCount is the number of groups that admit less than their share of LimitBytes.
	LimitedGroupCount atomic.Int64
	Refusals          atomic.Uint64
	// Outcomes counts the proposals that have ended after their admission, or were refused it, by request.Outcome.
	Outcomes [request.Committed + 1]atomic.Uint64

	usage usage
	// intakeLimitBytes, unless it is zero, limits each element of usage.intakeBytes.
	intakeLimitBytes atomic.Int64
	hasIntakeRefusal atomic.Bool
	// isIntakeForCommits says that the commitQueue has set that limit. Calls that wait for a leader add nothing to that queue.
	isIntakeForCommits atomic.Bool
	// refusedBytes is, for each priority, the recent peak of the usage.intakeBytes with which a group has been refused.
	refusedBytes [request.PriorityCount]atomic.Int64
	// largestBytes is the recent peak of the sizes above initialWindowBytes that the intake limit has checked.
	largestBytes atomic.Int64
}

// usage holds the counters that a group and its host both have.
type usage struct {
	// highBytes counts the calls of a high priority.
	highBytes atomic.Int64
	// intakeBytes counts, for each priority, the proposals that were admitted while the host's intake had a limit.
	intakeBytes [request.PriorityCount]atomic.Int64
}

// IsLimiting reports whether a backlog has lowered the quota of a group, or the intake of the host. h may be nil.
func (h *HostQuota) IsLimiting() bool {
	return h != nil && (h.LimitedGroupCount.Load() > 0 || h.intakeLimitBytes.Load() != 0)
}

// GroupQuota is one group's part of a HostQuota. Any goroutine may use it.
type GroupQuota struct {
	Host *HostQuota
	// bytes counts all calls. limitBytes, unless it is zero, limits the proposals of each priority in shares.
	bytes, limitBytes atomic.Int64
	usage             usage
	// shares is set before the first limit.
	shares             atomic.Pointer[callerShares]
	hasFailedProposal  atomic.Bool
	hasRefusedProposal atomic.Bool
	isLeaderless       atomic.Bool
}

// SetLeaderless records whether the group's proposals wait for a leader. Only the loop calls it.
func (q *GroupQuota) SetLeaderless(isLeaderless bool) { storeFlag(&q.isLeaderless, isLeaderless) }

// SetLimit limits the bytes of the group's proposals, or lifts the limit if limitBytes is zero. Only the loop calls it.
func (q *GroupQuota) SetLimit(limitBytes int) {
	previous := q.limitBytes.Load()
	if previous == int64(limitBytes) || q.Host == nil {
		return
	}
	if q.shares.Load() == nil {
		q.shares.Store(new(callerShares))
	}
	q.limitBytes.Store(int64(limitBytes))
	if previous == 0 {
		q.Host.LimitedGroupCount.Add(1)
	} else if limitBytes == 0 {
		q.Host.LimitedGroupCount.Add(-1)
	}
}

// Charge counts a call that has not been submitted, until its Release. It reports false, and charges nothing, if the group
// has no room. isBatchTail marks the members of a batch after the first, which the first has passed the limits for.
func (q *GroupQuota) Charge(call *request.Request, isBatchTail bool) bool {
	size := request.GetSize(call.Data)
	priority, caller := call.GetFlow()
	if call.Kind == request.KindPropose {
		charges, hasRoom := q.checkLimits(priority, caller, size)
		if !hasRoom && !isBatchTail {
			q.countRefusal(call.Kind)
			return false
		}
		call.Charges = charges
	}
	// The bytes are added first, so that concurrent calls cannot exceed LimitBytes together.
	if q.addBytes(call, size); !q.hasMemory(priority, size, size) {
		q.addBytes(call, -size)
		q.countRefusal(call.Kind)
		return false
	}
	if call.IsBlocking {
		q.Host.BlockedCount.Add(1)
	}
	call.Quota = q
	return true
}

// RefuseEarly reports whether an unfenced proposal of data is refused, before anything has been allocated for it.
func (q *GroupQuota) RefuseEarly(priority request.Priority, caller request.CallerID, data []byte) bool {
	size := request.GetSize(data)
	if _, hasRoom := q.checkLimits(priority, caller, size); hasRoom && q.hasMemory(priority, size, 0) {
		return false
	}
	q.countRefusal(request.KindPropose)
	return true
}

// checkLimits returns the limits that are in force for a proposal, and whether they all have room for it.
func (q *GroupQuota) checkLimits(priority request.Priority, caller request.CallerID, size int) (charges uint8, hasRoom bool) {
	hasRoom, isSmallCaller := true, false
	if limit := int(q.limitBytes.Load()); limit != 0 {
		charges = chargeGroupLimit
		hasRoom, isSmallCaller = q.shares.Load().checkShare(limit, priority, caller, size)
	}
	host := q.Host
	if limit := int(host.intakeLimitBytes.Load()); limit != 0 && (!q.isLeaderless.Load() || !host.isIntakeForCommits.Load()) {
		charges |= chargeIntakeLimit
		hasRoom = hasRoom && host.checkIntake(limit, priority, int(q.usage.intakeBytes[priority].Load()), size, isSmallCaller)
	}
	return charges, hasRoom
}

// hasMemory applies LimitBytes to a call of size, of which the counters include chargedBytes.
func (q *GroupQuota) hasMemory(priority request.Priority, size, chargedBytes int) bool {
	host := q.Host
	fits := func(limitBytes int, totalBytes, groupBytes *atomic.Int64) bool {
		return budget.Fits(limitBytes, int(host.GroupCount.Load()),
			int(totalBytes.Load())-chargedBytes, int(groupBytes.Load())-chargedBytes, size)
	}
	reserveBytes := host.LimitBytes / highReserveDivisor
	return fits(host.LimitBytes-reserveBytes, &host.Bytes, &q.bytes) ||
		priority.IsHigh() && fits(reserveBytes, &host.usage.highBytes, &q.usage.highBytes)
}

func (q *GroupQuota) addBytes(call *request.Request, size int) {
	q.Host.Bytes.Add(int64(size))
	q.bytes.Add(int64(size))
	priority, caller := call.GetFlow()
	if priority.IsHigh() {
		q.Host.usage.highBytes.Add(int64(size))
		q.usage.highBytes.Add(int64(size))
	}
	if call.Charges&chargeIntakeLimit != 0 {
		q.Host.usage.intakeBytes[priority].Add(int64(size))
		q.usage.intakeBytes[priority].Add(int64(size))
	}
	if call.Charges&chargeGroupLimit != 0 {
		q.shares.Load().addBytes(priority, caller, size)
	}
}

func (q *GroupQuota) countRefusal(kind request.Kind) {
	q.Host.Refusals.Add(1)
	if kind == request.KindPropose {
		q.Host.Outcomes[request.NotLeader].Add(1)
		setFlag(&q.hasRefusedProposal)
	}
}

// Release implements request.Quota.
func (q *GroupQuota) Release(call *request.Request) { q.addBytes(call, -request.GetSize(call.Data)) }

// RecordResult implements request.Quota.
func (q *GroupQuota) RecordResult(call *request.Request) {
	if call.IsBlocking {
		q.Host.BlockedCount.Add(-1)
	}
	if call.Kind == request.KindPropose {
		result := call.GetResult()
		q.Host.Outcomes[result.Outcome].Add(1)
		if result.Err != nil && !errors.Is(result.Err, request.ErrOverloaded) {
			q.hasFailedProposal.Store(true)
		}
	}
}

// TakeFailure reports whether a proposal has failed since the previous call, other than by a refusal. Such a proposal
// may have been cancelled in a queue, where it stays charged until a pass drops it.
func (q *GroupQuota) TakeFailure() bool { return q.hasFailedProposal.Swap(false) }

// TakeRefusal reports whether a proposal has been refused since the previous call.
func (q *GroupQuota) TakeRefusal() bool { return takeFlag(&q.hasRefusedProposal) }

// storeFlag, setFlag and takeFlag write only to change flag, so that the cores keep sharing its cache line.
func storeFlag(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

func setFlag(flag *atomic.Bool) { storeFlag(flag, true) }

func takeFlag(flag *atomic.Bool) bool { return flag.Load() && flag.Swap(false) }
