package host

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/backup"
	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

var (
	errNotRunning = errors.New("the replica is not running")
	errNoLeader   = errors.New("the replica has no leader")
)

// answerBackupRequest writes this host's answer to the host that gathers a backup.
func (h *Host) answerBackupRequest(ctx context.Context, r backup.Request, output io.Writer) error {
	switch {
	case len(r.Groups) > 0:
		return h.answerBatch(ctx, r, output)
	case !r.IsProbe:
		return h.ReportDamage(r.Group, h.captureReplica(ctx, r.Group, r.Scope, output))
	}
	state, err := h.probeReplica(ctx, r)
	if err != nil {
		return h.ReportDamage(r.Group, err)
	}
	return json.NewEncoder(output).Encode(state)
}

// answerBatch answers only for replicas that serve, so that a leaderless one does not delay the others.
func (h *Host) answerBatch(ctx context.Context, batch backup.Request, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, backup.BatchTimeouts*h.config.ElectionTimeout)
	defer cancel()
	return backup.AnswerBatch(batch, func(r backup.Request, output io.Writer) error {
		replica := h.GetReplica(r.Group)
		if replica == nil || replica.Handle.GetView().Leader == 0 || ctx.Err() != nil {
			return errNoLeader
		}
		if !r.IsProbe {
			return h.answerBackupRequest(ctx, r, output)
		}
		state, err := h.probeServingReplica(ctx, replica)
		if err != nil {
			return err
		}
		// The log of a database says nothing about the size of its state.
		state.IsSmall = !replica.Handle.HasDatabase && h.Engine.Storage.IsGroupSmall(r.Group, backup.MaxBatchedBytes)
		return json.NewEncoder(output).Encode(state)
	}, output)
}

// probeServingReplica fails unless replica passes a read barrier, and could store a snapshot.
func (h *Host) probeServingReplica(ctx context.Context, replica *Replica) (backup.ReplicaState, error) {
	if err := cmp.Or(replica.passBarrier(ctx), h.getDiskError()); err != nil {
		return backup.ReplicaState{}, err
	}
	return h.buildReplicaState(replica.Handle.ID, replica.Handle.GetView().Membership), nil
}

// passBarrier also gives the replica's own error, which explains a timeout.
func (r *Replica) passBarrier(ctx context.Context) error {
	err := r.beginCall(request.KindRead, 0).waitForResult(ctx).Err
	if cause := r.Handle.GetView().Err; errors.Is(err, request.ErrTimeout) && cause != nil {
		err = fmt.Errorf("%w: %w", err, cause)
	}
	if err != nil {
		return fmt.Errorf("read barrier: %w", err)
	}
	return nil
}

// isStateUntrusted reports whether err is a halt for another cause than a panic, an entry that cannot be applied or a low
// AppVersion. The log may then mix two conflicting histories, or the state may be wrong.
func isStateUntrusted(err error) bool {
	return errors.Is(err, request.ErrHalted) && !errors.Is(err, guard.ErrPanic) &&
		!errors.As(err, new(apply.EntryError)) && !errors.Is(err, request.ErrAppVersion)
}

func (h *Host) buildReplicaState(id wire.GroupID, membership *wire.Membership) backup.ReplicaState {
	state := backup.ReplicaState{Membership: membership}
	h.Agent.Use(func(agent *catalog.Agent) {
		if record := agent.FindLocalRecord(id, membership.Lineage); record != nil {
			state.Predecessors = DescribeBackupGroup(record).Predecessors
		}
	})
	return state
}

func (h *Host) probeReplica(ctx context.Context, r backup.Request) (backup.ReplicaState, error) {
	cause := errNotRunning
	replica := h.GetReplica(r.Group)
	if replica != nil {
		if view := replica.Handle.GetView(); r.AllowStale && view.Leader == 0 {
			cause = cmp.Or(view.Err, errNoLeader)
		} else if state, err := h.probeServingReplica(ctx, replica); err == nil {
			return state, nil
		} else {
			cause = err
		}
	}
	// A replica that its protocol has halted still stores a snapshot, unlike one whose state machine has halted.
	hasConflict := isStateUntrusted(cause)
	if hasConflict && (!r.AllowStale || isStateUntrusted(replica.storeSnapshot(ctx))) {
		return backup.ReplicaState{}, cause
	}
	log, err := h.Engine.Storage.DescribeLog(ctx, r.Group)
	if err != nil {
		return backup.ReplicaState{}, fmt.Errorf("%w: %w", cause, err)
	}
	state := h.buildReplicaState(r.Group, log.Snapshot.Membership)
	state.Replica, state.Last, state.HasConflict = log.Replica, log.Last, hasConflict
	h.Agent.Use(func(agent *catalog.Agent) {
		// A recovery that has not led is no majority, and its term says nothing about its entries.
		if recovered, isKnown := agent.GetRecoveredPosition(r.Group); !isKnown || recovered.Index != 0 {
			state.Replica, state.Last = 0, cmp.Or(recovered, state.Last)
		}
	})
	if state.IsUnreadable = log.IsDiverged || log.Snapshot.IsCheckpoint && replica == nil; log.IsDiverged {
		cause = request.ErrDiverged
	} else if state.IsUnreadable {
		cause = storage.ErrStateInDatabase
	}
	state.Cause = cause.Error()
	return state, nil
}

// captureReplica writes a backup of one group.
func (h *Host) captureReplica(ctx context.Context, id wire.GroupID, scope storage.BackupScope, output io.Writer) error {
	var export *storage.Export
	if replica := h.GetReplica(id); replica != nil {
		replica.Handle.BackupCount.Add(1)
		defer replica.Handle.BackupCount.Add(-1)
		var err error
		if scope == storage.ScopeSnapshot {
			scope, err = replica.storeCurrentState(ctx)
		} else {
			export, err = replica.prepareLog(ctx)
			defer h.Engine.Storage.DiscardExport(export)
		}
		if err != nil {
			return err
		}
	} else if scope == storage.ScopeSnapshot {
		return errNotRunning
	}
	writer := storage.NewBackupWriter(storage.ContextWriter{Context: ctx, Writer: output}, storage.BackupHeader{
		ClusterID: h.config.ClusterID, Host: h.config.HostID, Groups: []storage.ListedGroup{{ID: id}},
	})
	if _, err := h.Engine.Storage.BackUpGroup(ctx, writer, id, scope, export); err != nil {
		return err
	}
	return writer.Finish()
}

// getDiskError returns why the log's writes fail or stall, or nil. A follower then passes a read barrier, but cannot
// store a snapshot.
func (h *Host) getDiskError() error {
	if err := h.Engine.Stats.DiskErr.Load(); err != nil {
		return *err
	}
	return nil
}

// diskFaultTimeouts is the time, in election timeouts, for which a backup's snapshot waits for the end of a disk fault.
const diskFaultTimeouts = 4

// storeSnapshot fails during a lasting disk fault, so that the backup turns to another replica.
func (r *Replica) storeSnapshot(ctx context.Context) error {
	call := r.beginCall(request.KindSnapshot, 0)
	for faultCount := 0; !call.request.IsDone(); {
		select {
		case <-call.request.GetDoneChannel():
		case <-ctx.Done():
			call.request.Abort(ctx.Err())
		case <-time.After(r.host.config.ElectionTimeout):
			if err := r.host.getDiskError(); err == nil {
				faultCount = 0
			} else if faultCount++; faultCount > diskFaultTimeouts {
				call.request.Abort(err)
			}
		}
	}
	if err := call.request.GetResult().Err; err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	return nil
}

// storeCurrentState returns the scope that holds every entry that was committed before the call. That is a new snapshot,
// unless a dispute keeps the stored one.
func (r *Replica) storeCurrentState(ctx context.Context) (storage.BackupScope, error) {
	if err := r.passBarrier(ctx); err != nil {
		return 0, err
	}
	appliedIndex := r.Handle.AppliedIndex.Load()
	err := r.storeSnapshot(ctx)
	if errors.Is(err, loop.ErrStateDisputed) {
		// An entry can be applied before it is on this disk, where one of an earlier term may still have its index.
		term := r.Handle.GetView().Term
		log, logErr := r.host.Engine.Storage.DescribeLog(ctx, r.Handle.ID)
		if logErr != nil || log.Last.Term >= term && log.Last.Index >= appliedIndex {
			return storage.ScopeCurrentLog, logErr
		}
	}
	return storage.ScopeSnapshot, err
}

// prepareLog gives the log of a replica that does not serve a state to start from. It returns nil unless that is an
// export of the database.
func (r *Replica) prepareLog(ctx context.Context) (*storage.Export, error) {
	// An entry can be applied before it is on this disk, so a working state machine is saved first.
	if err := r.Handle.GetView().Err; err == nil || errors.Is(err, request.ErrHalted) || r.Handle.HasDatabase {
		err = r.storeSnapshot(ctx)
		isTolerated := errors.Is(err, request.ErrHalted) && !isStateUntrusted(err) ||
			errors.Is(err, loop.ErrCommitUnknown) || errors.Is(err, loop.ErrStateDisputed)
		if err != nil && !isTolerated {
			return nil, err
		}
	}
	stored, _, err := r.host.Engine.Storage.Log.ReadSnapshot(r.Handle.ID)
	if err != nil && !errors.Is(err, wal.ErrUnavailable) {
		return nil, err
	}
	if stored.HasState() || !r.Handle.HasDatabase {
		return nil, nil
	}
	return r.ExportDatabase(ctx)
}
