package admission

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestIntakeLimitsOnlyABacklogThatOutlastsABurst(t *testing.T) {
	var intake Intake
	for _, pass := range []struct {
		now           time.Duration
		hasBacklog    bool
		expectedLimit int
	}{
		{1000 * time.Millisecond, true, 0},
		{1100 * time.Millisecond, true, 0},
		{1200 * time.Millisecond, true, 0},
		{1250 * time.Millisecond, true, 3000},
		{1300 * time.Millisecond, true, 3000},
		{1350 * time.Millisecond, false, 0},
		{2000 * time.Millisecond, true, 0},
	} {
		if limit := intake.RecordPass(pass.now, time.Second, 1000, pass.hasBacklog); limit != pass.expectedLimit {
			t.Errorf("the limit at %v is %d, expected %d", pass.now, limit, pass.expectedLimit)
		}
	}
}

func TestIntakeLimitRefusesOnlyUnfencedProposals(t *testing.T) {
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 1 << 20}}
	quota.Host.GroupCount.Store(1)
	quota.Host.SetIntakeLimit(0)
	for fence, expected := range []bool{false, true} {
		if actual := quota.Charge(&request.Request{Kind: request.KindPropose, Fence: uint64(fence)}, false); actual != expected {
			t.Errorf("a proposal with the fence %d is admitted: %t, expected %t", fence, actual, expected)
		}
	}
}

func TestLimitAdmitsTheRestOfABatch(t *testing.T) {
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 1 << 20}}
	quota.Host.GroupCount.Store(1)
	quota.SetLimit(1)
	for index, call := range []struct{ isBatchTail, expected bool }{{false, true}, {true, true}, {false, false}} {
		if actual := quota.Charge(&request.Request{Kind: request.KindPropose}, call.isBatchTail); actual != call.expected {
			t.Errorf("call %d is admitted: %t, expected %t", index, actual, call.expected)
		}
	}
}
