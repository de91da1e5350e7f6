package raft

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The preferred leaders of a group rank before the other voters of the same priority, in campaigns and in transfers. So the
// preference yields to a drain or an impairment, and it never affects a vote. See journal/leader-zones.md.

func (r *Replica) isPreferredLeader(host wire.HostID) bool {
	return slices.Contains(r.discovery.hint.PreferredLeaders, host)
}

// recordLeaderZones reports whether stamp is of a request for leader zones that no earlier hint or transfer has known.
func (r *Replica) recordLeaderZones(stamp wire.CatalogStamp) (isNew bool) {
	if known := &r.discovery.leaderZones; stamp.IsNewerThan(*known) {
		isNew = stamp.Epoch != known.Epoch // a rebuilt catalog keeps the request, and its epoch, under another lineage
		*known = stamp
	}
	return isNew
}

// YieldToPreferredLeader starts a transfer if the replica leads in place of a preferred leader that is healthy, and reports
// whether it did.
func (r *Replica) YieldToPreferredLeader() bool {
	if len(r.discovery.hint.PreferredLeaders) == 0 || r.isPreferredLeader(r.environment.Host) || !r.canOfferLeadership() {
		return false
	}
	successor := r.selectHealthySuccessor()
	if successor == nil || !r.isPreferredLeader(successor.link.Host) || r.isLate(successor) || r.isWithheldBy(successor) {
		return false
	}
	r.transferTo(successor)
	return true
}
