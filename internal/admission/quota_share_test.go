package admission

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

func TestQuotaRefusesBeyondItsShareUntilCallsEnd(t *testing.T) {
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 1 << 20}}
	template := &request.Request{Data: make([]byte, 1000)}
	first := fillQuota(&quota, template)
	if size := len(first) * request.GetSize(first[0].Data); size < 1<<18 || size > 1<<19 {
		t.Errorf("the quota admitted %d bytes, expected between a quarter and half of LimitBytes", size)
	}
	for _, call := range first {
		call.Abort(request.ErrTimeout)
	}
	if second := fillQuota(&quota, template); len(second) != len(first) {
		t.Errorf("the quota admitted %d calls after a release, expected %d", len(second), len(first))
	}
}

// A call above the limit would otherwise be refused at every retry for as long as its group has other traffic.
func TestLimitAppliesToTheBacklogAndNotToTheSizeOfACall(t *testing.T) {
	quota := GroupQuota{Host: &HostQuota{LimitBytes: 256 << 20}}
	large := &request.Request{Data: make([]byte, 8<<20)}
	quota.SetLimit(4 << 20)
	if !quota.Charge(&request.Request{}, false) || quota.RefuseEarly(request.PriorityNormal, 0, large.Data) || !quota.Charge(large, false) {
		t.Fatal("a call of 8 MiB was refused behind one empty call")
	}
	if !quota.RefuseEarly(request.PriorityNormal, 0, nil) || quota.Charge(&request.Request{}, false) {
		t.Error("a call was admitted behind 8 MiB, with a limit of 4 MiB")
	}
}
