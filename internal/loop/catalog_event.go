package loop

import (
	"errors"
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The events in this file are the commands of the catalog agent.

// clusterState is what the loop keeps for the catalog agent.
type clusterState struct {
	summary          HostSummary // the last one in an output
	stamp            wire.CatalogStamp
	hasJoined        bool // the host had an incarnation at the end of the previous step
	hasHadLeader     bool // see HostSummary
	nextComparisonAt time.Duration
	err              error        // see SetClusterError
	exclusion        *ExcludeHost // nil unless the host is excluded
	outdatedLineages SetOutdatedLineages
}

// repairCatalogState rebuilds a replica of the catalog whose hash differs from the majority's, for which a group needs an
// operator.
func (l *Loop) repairCatalogState(r *replica) {
	if r.raft.GetHardState().Diverged && r.machine.rebuild == nil {
		RebuildReplica{Group: r.group, Request: &request.Request{}}.handle(l)
	}
}

// SendCatalogMessage sends a message to the agent of Peer.
type SendCatalogMessage struct {
	Peer    wire.HostID
	Lane    wire.Lane
	Message wire.CatalogMessage
}

func (event SendCatalogMessage) handle(l *Loop) {
	e := &l.environment
	raft.Send(e, e.GetLink(event.Peer), event.Lane, &wire.Envelope{}, event.Message)
}

// ExemptFromFence keeps the held fence of Host, if there is one, from covering Directory.
type ExemptFromFence struct {
	Host      wire.HostID
	Directory wire.DirectoryID
}

func (event ExemptFromFence) handle(l *Loop) { l.peers.ExemptFromFence(event.Host, event.Directory) }

// StoreRegistry replaces wire.HostState.Registry, and the stamp that the host's frames carry.
type StoreRegistry struct {
	// HoldsFences says that a recovery has yet to check that its lost hosts do not run.
	HoldsFences bool
	Data        []byte
	Revision    uint64
	Stamp       wire.CatalogStamp
	// These say that the minimum protocol version in Data is at least 6, and at least 7.
	IsProtocol6Finalized, IsProtocol7Finalized bool
	// IsProtocol7Promised says that the host must not be rolled back, although that minimum may still be lower.
	IsProtocol7Promised bool
}

func (event StoreRegistry) handle(l *Loop) {
	if !event.HoldsFences {
		l.peers.ReleaseFences()
	}
	l.peers.SetRegistry(event.Data, event.Revision)
	l.cluster.stamp = event.Stamp
	l.environment.IsProtocol7Finalized = event.IsProtocol7Finalized
	if event.IsProtocol6Finalized {
		l.peers.FinalizeProtocol6()
	}
	if event.IsProtocol7Finalized || event.IsProtocol7Promised {
		l.peers.FinalizeProtocol7()
	}
}

// SetClusterError sets or clears the reason why no replica of this host can find a leader.
type SetClusterError struct{ Err error }

func (event SetClusterError) handle(l *Loop) {
	l.cluster.err = event.Err
	l.endIdleness()
	if event.Err != nil {
		l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "this host is not part of a cluster", Err: event.Err})
	}
}

func (record LogRecord) handle(l *Loop) { l.addLogRecord(record) }

// CreateReplica stores an empty replica of a group, unless the host has one.
type CreateReplica struct{ ID wire.GroupID }

func (event CreateReplica) handle(l *Loop) { l.ensureReplica(event.ID) }

// StoreFirstEntry begins the log of a group; see raft.Replica.StoreFirstEntry.
type StoreFirstEntry struct {
	ID         wire.GroupID
	Membership *wire.Membership
}

func (event StoreFirstEntry) handle(l *Loop) {
	r := l.findReplica(event.ID)
	r.raft.StoreFirstEntry(event.Membership, r.group != nil)
	l.markDirty(r)
}

// ErrSecondCluster says that the host has begun or joined a cluster beside the one to which it belongs.
var ErrSecondCluster = errors.New("another cluster with the same cluster id")

// ExcludeHost halts the running replicas, and each that starts later. The cause is Err, which wraps ErrSecondCluster. If
// that is nil, the host is lost or else decommissioned.
type ExcludeHost struct {
	IsLost bool
	Err    error
}

func (event ExcludeHost) haltReplica(r *replica) {
	if event.Err != nil {
		r.raft.HaltWithCause(event.Err)
	} else {
		r.raft.HaltAsExcluded(event.IsLost)
	}
}

func (event ExcludeHost) handle(l *Loop) {
	l.cluster.exclusion = &event
	for _, r := range l.running {
		event.haltReplica(r)
		l.markDirty(r)
	}
}

// SetOutdatedLineages lists the kept logs of destroyed groups. Their replicas halt as they start, because a sole voter can lead
// before its first SetHint.
type SetOutdatedLineages map[wire.GroupID]uint64

func (event SetOutdatedLineages) handle(l *Loop) { l.cluster.outdatedLineages = event }

func (event SetOutdatedLineages) haltIfListed(r *replica) {
	if lineage, isListed := event[r.id]; isListed && r.raft.GetLastIndex() > 0 && wire.HaveSameOrigin(lineage, r.raft.GetMembership().Lineage) {
		r.raft.SetHint(raft.Hint{IsSuperseded: true})
	}
}

// SetHint passes the catalog's knowledge to a running replica. Err, if set, is why its group does not exist.
type SetHint struct {
	Group *task.Group
	Hint  raft.Hint
	Err   error
}

func (event SetHint) handle(l *Loop) {
	if r := l.findRunning(event.Group); r != nil {
		r.raft.SetHint(event.Hint)
		if event.Hint.IsDestroyed && r.raft.GetLastIndex() == 0 { // no deletion of a log will end its transfer
			l.receiver.Abandon(r.id)
		}
		r.creationErr = event.Err
		if r.isAsleep && l.hasManyGroups() && r.raft.GetLeader() == 0 && r.raft.GetHaltError() == nil && !event.Hint.IsDestroyed {
			l.queueFlush(r) // a host that has returned gets the hints of all its groups at once
		} else {
			l.markDirty(r)
		}
	}
}
