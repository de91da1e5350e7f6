package admission

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

const commitPeriodDuration = time.Second / intakePeriodDivisor

// committingHost applies 8 MB/s, which is 1 MB within the least target latency.
type committingHost struct {
	queue      commitQueue
	now        time.Duration
	hasRefusal bool
}

func newCommittingHost() *committingHost {
	h := new(committingHost)
	h.runFor(2*time.Second, Completion{CommitLatency: time.Millisecond})
	return h
}

// runFor records c in each period of duration, and returns the last limit.
func (h *committingHost) runFor(duration time.Duration, c Completion) (limitBytes int) {
	c.AppliedBytes = 8_000_000 / intakePeriodDivisor
	for end := h.now + duration; h.now < end; {
		h.now += commitPeriodDuration
		h.queue.recordCompletion(&c)
		limitBytes = h.queue.finishPeriod(h.now, commitPeriodDuration, time.Second, h.hasRefusal, false)
	}
	return limitBytes
}

// newQueuedCompletion returns that of a proposal with many bytes ahead of it, in a busy log.
func newQueuedCompletion(latency time.Duration) Completion {
	return Completion{CommitLatency: latency, WriteTime: latency / 2, BaseLatency: latency, Usage: Usage{HostBytes: 4 << 20}}
}

func TestOnlyLastingQueuesOfCommitsLimitTheIntake(t *testing.T) {
	const latency = 400 * time.Millisecond
	for name, test := range map[string]struct {
		duration  time.Duration
		change    func(*Completion)
		isLimited bool
	}{
		"a queue":                   {time.Second / 4, func(*Completion) {}, true},
		"a brief queue":             {time.Second / 16, func(*Completion) {}, false},
		"an election":               {time.Second, func(c *Completion) { c.SpansElection = true }, false},
		"long links":                {time.Second, func(c *Completion) { c.FixedLatency = latency * 3 / 4 }, false},
		"slow syncs on other hosts": {time.Second, func(c *Completion) { c.WriteTime = time.Millisecond }, false},
		"few bytes in flight":       {2 * time.Second, func(c *Completion) { c.Usage.HostBytes = 1000 }, false},
	} {
		c := newQueuedCompletion(latency)
		test.change(&c)
		if limit := newCommittingHost().runFor(test.duration, c); limit != 0 != test.isLimited {
			t.Errorf("%s: the limit is %d, expected one: %t", name, limit, test.isLimited)
		}
	}
}

func TestDrainingBacklogOfAStallLimitsNothing(t *testing.T) {
	h := newCommittingHost()
	for latency := time.Second; latency > 0; latency -= commitPeriodDuration {
		if limit := h.runFor(commitPeriodDuration, newQueuedCompletion(latency)); limit != 0 {
			t.Fatalf("the limit is %d at a falling latency of %v, expected none", limit, latency)
		}
	}
}

func TestCommitLimitLastsWhileItRefusesBehindAQueue(t *testing.T) {
	for name, test := range map[string]struct {
		latency    time.Duration
		hasRefusal bool
		isLimited  bool
	}{
		"refusals at the target":   {time.Second / 8, true, true},
		"no refusals":              {time.Second / 8, false, false},
		"refusals without a queue": {time.Millisecond, true, false},
	} {
		h := newCommittingHost()
		h.runFor(time.Second, newQueuedCompletion(time.Second/2))
		h.hasRefusal = test.hasRefusal
		limit := h.runFor(1500*time.Millisecond, newQueuedCompletion(test.latency))
		if limit != 0 != test.isLimited || limit != 0 && (limit < 1_000_000 || limit > 1_000_000+commitQueueFloorBytes) {
			t.Errorf("%s: the limit is %d, expected one of about 1,100,000: %t", name, limit, test.isLimited)
		}
	}
}

func TestLargeCallBeyondTheIntakeLimitLeavesRoomForSmallOnes(t *testing.T) {
	host := &HostQuota{LimitBytes: 1 << 30}
	host.GroupCount.Store(3000)
	host.setIntakeLimit(256 << 10)
	first, second, data := GroupQuota{Host: host}, GroupQuota{Host: host}, make([]byte, 1<<20)
	if !first.Charge(&request.Request{Data: data}, false) {
		t.Fatal("an empty intake has refused a large call")
	}
	if !second.RefuseEarly(request.PriorityNormal, 0, data) || second.RefuseEarly(request.PriorityNormal, 0, data[:128]) {
		t.Error("expected the refusal of a second large call, and room for a small one")
	}
}

func TestLeaderlessGroupIsExemptOnlyFromTheCommitLimit(t *testing.T) {
	for _, isForCommits := range []bool{false, true} {
		host := &HostQuota{LimitBytes: 64 << 20}
		host.setIntakeLimit(1 << 20)
		host.isIntakeForCommits.Store(isForCommits)
		group := GroupQuota{Host: host}
		group.SetLeaderless(true)
		fillQuota(&group, &request.Request{Data: make([]byte, 1<<10)})
		if bytes := host.usage.intakeBytes[request.PriorityNormal].Load(); bytes == 0 != isForCommits {
			t.Errorf("the group holds %d bytes of the intake with isIntakeForCommits = %t", bytes, isForCommits)
		}
	}
}

func TestQueueOfOtherOriginsDoesNotCountAsTheLatencyOfTheLinks(t *testing.T) {
	h, c := newCommittingHost(), newQueuedCompletion(400*time.Millisecond)
	h.queue.logBytesPerSecond, c.Usage.HostBytes = 60<<20, 1000
	if limit := h.runFor(3*time.Second, c); limit == 0 || h.queue.target.latency > time.Second/8 {
		t.Errorf("the limit is %d and the target %v, expected a limit for a target of ET/8", limit, h.queue.target.latency)
	}
}
