package proposal

import (
	"errors"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The membership that adds host 4 is appended in the same flush as the requirement, so no view has shown it.
func TestRequirementIsCheckedAgainstTheMembershipAtItsAppend(t *testing.T) {
	for learnerVersion, isRefused := range []bool{true, true, false} {
		leader, follower := electLeader(t)
		for host, version := range map[wire.HostID]uint64{2: 2, 3: 2, 4: uint64(learnerVersion)} {
			peers := leader.host.Peers
			peers.RecordPeerState(peers.GetPeer(leader.host.Environment.GetLink(host)), &wire.FrameInfo{AppVersion: version})
		}
		leader.raft.SetApplied(leader.raft.GetCommit())
		exchangeMessages(leader, follower)
		change := wire.MembershipChange{Kind: wire.ChangeAdd, Host: 4}
		leader.submitCall(&request.Request{EntryKind: wire.EntryMembership, Data: change.AppendTo(nil)})
		call := leader.submitCall(&request.Request{
			EntryKind: wire.EntrySession, Data: session.Operation{Kind: session.KindRequireVersion, Argument: 2}.Encode(),
			Fence: leader.raft.GetTerm(),
		})
		exchangeMessages(leader, follower)
		membership := leader.raft.GetMembership()
		isAppended := leader.raft.GetLastIndex() > membership.Position.Index
		if err := call.GetResult().Err; !membership.HasHost(4) || isAppended == isRefused || errors.Is(err, request.ErrAppVersion) != isRefused {
			t.Errorf("with version %d on host 4, appended is %t, the error is %v, and the membership is %+v",
				learnerVersion, isAppended, err, membership)
		}
	}
}
