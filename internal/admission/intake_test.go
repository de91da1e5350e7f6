package admission

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// intakeHost dispatches 10 MB/s.
type intakeHost struct {
	intake Intake
	quota  HostQuota
	load   HostLoad
	now    time.Duration
}

// runFor returns the limit after duration, in which queuedBytes wait for the loop.
func (h *intakeHost) runFor(duration time.Duration, queuedBytes int, isSaturated bool) int {
	for end := h.now + duration; h.now < end; {
		h.now += time.Millisecond
		h.load.takenBytes += 10_000
		h.intake.Update(h.now, time.Second, &h.quota, &h.load, queuedBytes, isSaturated)
	}
	return int(h.quota.intakeLimitBytes.Load())
}

func TestIntakeLimitsOnlyALastingBacklogOfABusyHost(t *testing.T) {
	for name, test := range map[string]struct {
		duration                  time.Duration
		queuedBytes, backlogBytes int
		isSaturated, isLimited    bool
	}{
		"a burst":                          {duration: 200 * time.Millisecond, queuedBytes: 1 << 30},
		"a short queue":                    {duration: time.Second, queuedBytes: 1 << 20, isSaturated: true},
		"full windows on an idle host":     {duration: time.Second, backlogBytes: 1 << 30},
		"full windows on a saturated host": {duration: time.Second, backlogBytes: 2 << 20, isSaturated: true, isLimited: true},
		"a loop that is behind":            {duration: time.Second, queuedBytes: 2 << 20, isLimited: true},
	} {
		var h intakeHost
		h.runFor(2*time.Second, 0, false)
		h.load.BacklogBytes = test.backlogBytes
		if limit := h.runFor(test.duration, test.queuedBytes, test.isSaturated); limit != 0 != test.isLimited {
			t.Errorf("%s: the limit is %d, expected one: %t", name, limit, test.isLimited)
		}
	}
}

func TestIntakeLimitFollowsTheRateAndLastsAsLongAsItRefuses(t *testing.T) {
	h := intakeHost{quota: HostQuota{LimitBytes: 1 << 30}, load: HostLoad{usedBytes: 5_000_000}}
	if limit := h.runFor(10*time.Second, 1<<30, false); limit < 5_600_000 || limit > 5_650_000 {
		t.Errorf("the limit is %d, expected the 5,000,000 bytes in flight and the 625,000 of ET/16", limit)
	}
	group := GroupQuota{Host: &h.quota}
	fillQuota(&group, &request.Request{})
	for range 10 {
		if !group.RefuseEarly(request.PriorityNormal, 0, nil) || h.runFor(100*time.Millisecond, 0, true) == 0 {
			t.Fatal("the limit has ended during refusals")
		}
	}
	if limit := h.runFor(300*time.Millisecond, 0, true); limit != 0 {
		t.Errorf("the limit is %d after the last refusal, expected none", limit)
	}
}

func TestBlockedCallersOfASaturatedHostAreLimitedEarlyAndStayLimited(t *testing.T) {
	for _, isBlocking := range []bool{false, true} {
		h := intakeHost{quota: HostQuota{LimitBytes: 1 << 30}, load: HostLoad{usedBytes: 100_000}}
		h.runFor(2*time.Second, 0, true)
		group := GroupQuota{Host: &h.quota}
		for range 20_000 {
			group.Charge(&request.Request{IsBlocking: isBlocking}, false)
		}
		h.load.usedBytes = int(h.quota.Bytes.Load()) // they wait for CPU time after their dispatch
		if limit := h.runFor(120*time.Millisecond, 0, true); limit != 0 != isBlocking {
			t.Errorf("the limit is %d with isBlocking = %t", limit, isBlocking)
		}
		if limit := h.runFor(time.Minute, 0, true); limit > 1<<20 {
			t.Errorf("the limit has followed the latency to %d bytes, expected about 800,000", limit)
		}
	}
}

func TestFallingIntakeLimitRefusesOnlyLargeGroups(t *testing.T) {
	host := &HostQuota{LimitBytes: 1 << 30}
	host.GroupCount.Store(1000)
	flooded, busy := GroupQuota{Host: host}, GroupQuota{Host: host}
	host.setIntakeLimit(8 << 20)
	fillQuota(&flooded, &request.Request{})
	host.setIntakeLimit(4 << 20)
	fillQuota(&flooded, &request.Request{})
	if count := len(fillQuota(&busy, &request.Request{})); count < 1000 {
		t.Errorf("a group beside the flood was refused after %d calls, expected at least 1,000", count)
	}
}
