package proposal

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A finished call does not repeat its request, so the loss of that message leaves the leadership unpinned.
func TestTransferToTheLeaderWaitsUntilItsRequestHasArrived(t *testing.T) {
	knownissue.ExpectFailure(t, "before the leader has received", func(t *testing.T) {
		_, follower := electLeader(t)
		follower.host.PublishView = func(wire.GroupID) {}
		call := follower.submitCall(&request.Request{Kind: request.KindTransfer, Argument: 1})
		follower.Flush(false)
		if call.IsDone() && call.GetResult().Err == nil {
			t.Error("the transfer has succeeded before the leader has received its request")
		}
	})
}
