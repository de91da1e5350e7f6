package admission

import (
	"testing"
	"time"
)

func TestWindowAdmitsTheWorkOfItsTargetLatency(t *testing.T) {
	const usedBytes, target = 1 << 20, time.Second / queueingDelayDivisor
	for latency, expectedBytes := range map[time.Duration]int{4 * target: usedBytes / 4, target / 2: 2 * usedBytes} {
		var w Window
		w.Complete(time.Hour, time.Second, Completion{UsedBytes: usedBytes, ApplyLatency: latency})
		if w.Take(expectedBytes - 1); !w.HasRoom() {
			t.Errorf("after a latency of %v the limit is %d, expected %d", latency, w.getLimit(), expectedBytes)
		}
		if w.Take(2); w.HasRoom() {
			t.Errorf("after a latency of %v there is room beyond %d bytes", latency, expectedBytes)
		}
	}
}

func TestOnlyALastingBacklogLimitsTheQuota(t *testing.T) {
	var w Window
	completion := Completion{UsedBytes: 1 << 20, ApplyLatency: 100 * time.Millisecond, HasBacklog: true}
	if w.Complete(time.Hour, time.Second, completion); w.GetQuotaLimit(time.Second) != 0 {
		t.Error("a burst limits the quota")
	}
	now := time.Hour + time.Second/burstDurationDivisor
	if w.Complete(now, time.Second, completion); w.GetQuotaLimit(time.Second) == 0 {
		t.Error("a lasting backlog does not limit the quota")
	}
	if w.Maintain(now, time.Second, false); w.GetQuotaLimit(time.Second) != 0 {
		t.Error("the limit outlasts the backlog")
	}
}
