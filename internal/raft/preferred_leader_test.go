package raft

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestPreferredLeaderCampaignsFirstUnlessItsPriorityIsLower(t *testing.T) {
	for term := range uint64(20) {
		r := &Replica{environment: &Environment{Host: 1}}
		r.state.Term, r.discovery.hint.PreferredLeaders = term, []wire.HostID{2}
		if !r.isOutrankedBy(&Link{Host: 2}) || r.isOutrankedBy(&Link{Host: 2, Priority: wire.PriorityRecovering}) {
			t.Errorf("in term %d, the preferred host 2 does not rank by its priority first, and its preference second", term)
		}
		if r.environment.Host = 2; r.isOutrankedBy(&Link{Host: 1}) {
			t.Errorf("in term %d, host 1 ranks before the preferred host 2", term)
		}
	}
}

func TestHostOnProbationCampaignsLateForTheGroupsThatItWithholds(t *testing.T) {
	for group := range wire.GroupID(20) {
		r := &Replica{group: group, environment: &Environment{Host: 1, WithheldPermille: 1000}}
		if !r.isOutrankedBy(&Link{Host: 2}) || r.isOutrankedBy(&Link{Host: 2, Priority: wire.PriorityRecovering}) {
			t.Errorf("in group %d, the host on probation does not rank between a normal and a recovering one", group)
		}
		if r.environment.WithheldPermille = 0; r.isOutrankedBy(&Link{Host: 2, WithheldPermille: 1000}) {
			t.Errorf("in group %d, a host on probation outranks a normal one", group)
		}
	}
}
