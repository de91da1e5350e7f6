package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestTransferToTheLeaderWaitsUntilItsRequestHasArrived(t *testing.T) {
	leader, follower := electLeader(t)
	follower.host.PublishView = func(wire.GroupID) {}
	call := follower.submitCall(&request.Request{Kind: request.KindTransfer, Argument: 1})
	follower.Flush(false)
	clear(follower.raft.GetLeaderLink().Buffers[:]) // the connection loses the request
	exchangeMessages(leader, follower)
	if call.IsDone() {
		t.Fatal("the transfer has ended before the leader has received its request")
	}
	follower.EnableRetries()
	exchangeMessages(leader, follower)
	checkResult(t, call, request.Committed, nil)
}
