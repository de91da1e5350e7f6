package termraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxBackupConcurrency bounds the groups whose read barrier or snapshot is in progress.
const maxBackupConcurrency = 64

// backupSource is a stored group that a backup may include.
type backupSource struct {
	id        GroupID
	group     *Group // nil unless it is running
	scope     storage.BackupScope
	isRemoved bool
	haltErr   error
	export    *storage.Export // nil unless a database has to replace the stored snapshot
}

// planBackup returns the groups to write, once the running ones have stored their snapshots.
func (h *Host) planBackup(
	ctx context.Context, sources []*backupSource, options BackupOptions,
) (_ []*backupSource, err error) {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(maxBackupConcurrency)
	for _, source := range sources {
		if source.group != nil {
			tasks.Go(func() error { return source.storeSnapshot(taskContext, options.AllowStale) })
		}
	}
	if err = tasks.Wait(); err != nil {
		return nil, err
	}
	for _, source := range sources {
		if err = h.checkStoredLog(ctx, source, options); err == nil {
			err = h.exportDatabase(ctx, source)
		}
		if err != nil {
			return nil, fmt.Errorf("group %d: %w", source.id, err)
		}
	}
	sources = slices.DeleteFunc(sources, func(source *backupSource) bool { return source.isRemoved })
	if len(sources) == 0 {
		return nil, fmt.Errorf("host %d runs no group, and stores none of which it is a member", h.ID())
	}
	return sources, nil
}

func (h *Host) listBackupSources(selectedIDs []GroupID) (sources []*backupSource, err error) {
	// Group 0 is the library's own. It describes this cluster, so a restored one must not have it.
	ids := slices.DeleteFunc(h.StoredGroups(), func(id GroupID) bool { return id == 0 })
	for _, id := range selectedIDs {
		if _, isStored := slices.BinarySearch(ids, id); !isStored {
			return nil, fmt.Errorf("BackupOptions.Groups lists group %d, which is not running or stored on host %d",
				id, h.ID())
		}
	}
	if len(selectedIDs) > 0 {
		ids = slices.Compact(slices.Sorted(slices.Values(selectedIDs)))
	}
	for _, id := range ids {
		if group, isRunning := h.Group(id); !isRunning || len(selectedIDs) > 0 || !group.Status().Removed {
			sources = append(sources, &backupSource{id: id, group: group})
		}
	}
	return sources, nil
}

// storeSnapshot leaves a replica that cannot take a snapshot to checkStoredLog.
func (s *backupSource) storeSnapshot(ctx context.Context, allowStale bool) error {
	if !allowStale {
		if err := s.group.ReadBarrier(ctx); err != nil {
			return s.tolerateHalt("read barrier", err)
		}
	} else if err := s.group.Status().Err; err != nil && !errors.Is(err, ErrHalted) && !s.group.handle.HasDatabase {
		return nil
	}
	// Also a stale backup needs this, because an entry can be applied before it is on this disk.
	if _, err := s.group.Snapshot(ctx); allowStale && errors.Is(err, loop.ErrCommitUnknown) {
		return nil
	} else if err != nil {
		return s.tolerateHalt("snapshot", err)
	}
	if !allowStale {
		s.scope = storage.ScopeSnapshot
	}
	return nil
}

// tolerateHalt accepts only a panic of Apply. After another halt the log may mix two conflicting histories.
func (s *backupSource) tolerateHalt(operation string, err error) error {
	switch status := s.group.Status(); {
	case len(status.Members) == 0:
		err = fmt.Errorf("%w: this host has none of its entries, so the group may never have been created; "+
			"leave it out of BackupOptions.Groups (--group)", err)
	case status.Err != nil && errors.Is(err, ErrTimeout):
		err = fmt.Errorf("%w: %w", err, status.Err)
	}
	if !errors.Is(err, ErrHalted) || !errors.Is(err, guard.ErrPanic) {
		return fmt.Errorf("%s of group %d: %w", operation, s.id, err)
	}
	s.haltErr = err
	return nil
}

// checkStoredLog decides about a group that no read barrier has confirmed.
func (h *Host) checkStoredLog(ctx context.Context, source *backupSource, options BackupOptions) error {
	if source.scope == storage.ScopeSnapshot {
		return nil
	}
	id := wire.GroupID(source.id)
	membership, err := h.engine.Storage.ReadMembership(ctx, id)
	if err != nil {
		return err
	}
	const remedy = "so it may lack committed entries; leave it out of BackupOptions.Groups (--group), " +
		"or set AllowStale (--allow-stale)"
	state := h.engine.Storage.Log.GetGroupState(id)
	self := wire.Member{Host: wire.HostID(h.ID()), Replica: state.Replica}
	hasOtherVoter := slices.ContainsFunc(slices.Concat(membership.Voters, membership.Outgoing),
		func(voter wire.Member) bool { return voter != self })
	switch {
	case source.group == nil && len(options.Groups) == 0 && (state.Removed || !membership.HasHost(self.Host)):
		source.isRemoved = true
	case !hasOtherVoter && !state.Removed:
		source.scope = storage.ScopeCurrentLog
	case options.AllowStale:
	case source.group == nil:
		return fmt.Errorf("it is stored but not running on host %d, %s", self.Host, remedy)
	case source.group.Status().Leader == 0: // otherwise a halted replica still stores its leader's entries
		return fmt.Errorf("%w; it has no leader, %s", source.haltErr, remedy)
	}
	return nil
}

// exportDatabase reads the database of a replica that could not store a snapshot, unless it has an earlier one.
func (h *Host) exportDatabase(ctx context.Context, source *backupSource) error {
	if source.scope == storage.ScopeSnapshot || source.isRemoved {
		return nil
	}
	stored, _, err := h.engine.Storage.Log.ReadSnapshot(wire.GroupID(source.id))
	switch {
	case err != nil && !errors.Is(err, wal.ErrUnavailable):
		return err
	case !stored.HasState() && source.group != nil && source.group.handle.HasDatabase:
		source.export, err = source.group.replica.ExportDatabase(ctx)
		return err
	case stored.IsCheckpoint:
		return storage.ErrStateInDatabase
	}
	return nil
}
