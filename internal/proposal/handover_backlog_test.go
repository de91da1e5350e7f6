package proposal

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/request"
)

// The burst alone keeps a backlog for less than a quarter of the election timeout. The transfer prolongs it.
func TestBacklogOfAHandoverIsNoOverload(t *testing.T) {
	leader, follower := electLeader(t)
	quota := &leader.group.Quota
	quota.Host = &admission.HostQuota{LimitBytes: 1 << 30}
	quota.Host.GroupCount.Store(1)
	for range 5 {
		call := &request.Request{Data: make([]byte, 8<<10)}
		if !quota.Charge(call, false) {
			t.Fatal("the quota has refused a call of the burst")
		}
		leader.submitCall(call)
	}
	commitAndApply := func() {
		exchangeMessages(leader, follower)
		leader.host.Environment.Now += 70 * time.Millisecond
		follower.host.Environment.Now = leader.host.Environment.Now
		leader.raft.SetApplied(leader.raft.GetCommit())
		leader.HandleApplied(false, false)
	}
	follower.raft.SetApplied(follower.raft.GetCommit())
	commitAndApply()
	leader.raft.RequestTransfer(2)
	leader.raft.Flush()
	leader.host.Environment.Now += 200 * time.Millisecond
	follower.host.Environment.Now = leader.host.Environment.Now
	commitAndApply()
	if !follower.raft.IsLeader() {
		t.Fatal("host 2 does not lead after the transfer")
	}
	if quota.RefuseEarly(request.PriorityNormal, 0, nil) {
		t.Error("a proposal after the handover is refused as overloaded")
	}
}
