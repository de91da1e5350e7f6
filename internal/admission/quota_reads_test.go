package admission

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
)

// Refusals extend an overload, so one that waiting reads cause would never end.
func TestWaitingReadsDoNotCountTowardsTheLimitOfProposals(t *testing.T) {
	for _, fence := range []uint64{0, 1} {
		quota := GroupQuota{Host: &HostQuota{LimitBytes: 1 << 30}}
		quota.Host.GroupCount.Store(1)
		quota.SetLimit(initialWindowBytes)
		for range 2000 {
			if !quota.Charge(&request.Request{Kind: request.KindRead, Fence: fence}, false) {
				t.Fatalf("a read with fence %d was refused", fence)
			}
		}
		if quota.RefuseEarly(request.PriorityNormal, 0, nil) || !quota.Charge(&request.Request{Fence: fence}, false) {
			t.Errorf("a proposal with fence %d was refused although only reads are waiting", fence)
		}
	}
}
