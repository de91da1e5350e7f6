package admission

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestLimitRefusesOnlyUnfencedProposals(t *testing.T) {
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 1 << 20}}
	quota.Host.GroupCount.Store(1)
	quota.SetLimit(1)
	calls := []*request.Request{{}, {Fence: 1}, {Kind: request.KindRead}}
	for i, call := range calls {
		if !quota.Charge(call, false) {
			t.Errorf("call %d was refused", i)
		}
	}
	if quota.Charge(&request.Request{}, false) || !quota.RefuseEarly(request.PriorityNormal, 0, nil) {
		t.Error("a second unfenced proposal was admitted")
	}
	for _, call := range calls {
		call.Abort(request.ErrClosed)
	}
	if bytes := quota.Host.Bytes.Load(); bytes != 0 || quota.RefuseEarly(request.PriorityNormal, 0, nil) {
		t.Errorf("%d bytes are charged after all calls have ended, expected 0 and no refusal", bytes)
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
