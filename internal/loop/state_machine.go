package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/divergence"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// machineState is what one run of a replica keeps for the optional interfaces of its state machine.
type machineState struct {
	database database
	detector *divergence.Detector // nil unless the state machine has a hash
	rebuild  *rebuild             // nil unless one is in progress

	unappliedLog unappliedLog
	retention    retentionFacts
}

func (l *Loop) startStateMachine(r *replica) {
	r.machine = machineState{}
	r.snapshots.stream.readerSeenAt = l.environment.Now
	r.group.Feed.LoadSkipped(r.snapshots.stream.skipped)
	r.applier.hasDatabase = r.group.HasDatabase
	if r.applier.hasDatabase {
		l.dispatchItem(r, task.ApplyItem{Work: &task.LoadDatabase{
			Group: r.group, LastIndex: r.raft.GetDurableIndex(), StagedIDs: r.listStagedIDs(),
			KeepsUnnamed: r.raft.GetTerm() == 0,
		}})
	}
	l.startHashChecks(r)
	r.updateStreamOffers()
}

func (l *Loop) maintainStateMachine(r *replica) {
	if r.applier.hasDatabase {
		l.maintainDatabase(r)
	}
	if r.machine.detector != nil {
		l.maintainHashChecks(r)
	}
	l.boundUnappliedLog(r)
	if r.id == wire.CatalogGroup {
		l.repairCatalogState(r)
	}
	if r.machine.rebuild != nil {
		l.advanceRebuild(r)
	}
}

// handleStateMessage processes the RetentionNotice or the StateHash in l.decoder. It reports whether r needs its housekeeping.
func (l *Loop) handleStateMessage(r *replica, from *raft.Link) (hasWork bool) {
	if l.envelope.Kind == wire.KindStateHash {
		wire.Dispatch(&l.decoder, wire.DecodeStateHash, func(m wire.StateHash) { l.recordHash(r, from.Host, m) })
		return true
	}
	wire.Dispatch(&l.decoder, wire.DecodeRetentionNotice, func(m wire.RetentionNotice) { hasWork = l.handleRetentionNotice(r, from, m) })
	return hasWork
}

func sendToMembers[B wire.Body](r *replica, body B) {
	for _, link := range r.raft.GetLinks() {
		raft.SendTo(&r.raft, link, 0, wire.LaneControl, body)
	}
}
