package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// offer binds this host's empty replica of the catalog to one replica of the lowest initial voter. That host may begin
// a log on each of two volumes, and both could commit if they named the same ids.
type offer struct {
	coordinatorID wire.ReplicaID
	// discardedGroup is the run of the replica whose id may have been offered before.
	discardedGroup *task.Group
}

// offerCatalogReplica runs a replica of the catalog whose id no other coordinator knows. The offer is not stored, so a
// replica from an earlier run of the host is replaced too.
func (a *Agent) offerCatalogReplica(from wire.HostID, coordinatorID wire.ReplicaID) {
	a.startCatalogReplica()
	if from != a.self && coordinatorID != 0 && coordinatorID != a.offer.coordinatorID {
		a.offer = offer{coordinatorID: coordinatorID, discardedGroup: a.server.group}
		a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup}) // only while it is empty
	}
}

// getOfferedCoordinator returns zero until the replica has been replaced.
func (a *Agent) getOfferedCoordinator() wire.ReplicaID {
	if s := &a.server; s.group == a.offer.discardedGroup || s.summary.Group != s.group {
		return 0
	}
	return a.offer.coordinatorID
}
