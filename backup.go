package termraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrInvalidBackup says that the input is not a complete, undamaged backup. That includes a backup of a later
// format version, which a newer build may be able to read; the error's text then names the version.
var ErrInvalidBackup = storage.ErrInvalidBackup

// BackupOptions configures [Host.Backup].
type BackupOptions struct {
	// Groups lists running groups. The default is all of them, except those from which this host was removed.
	Groups []GroupID
	// AllowStale takes what this host has applied, without asking the leaders. It works for a group without a majority,
	// but the backup may lack committed entries.
	AllowStale bool
}

// BackupInfo describes a backup.
type BackupInfo struct {
	ClusterID string `json:"cluster_id"`
	HostID    HostID `json:"host_id"`
	// CreatedAt is the time of the call to [Host.Backup].
	CreatedAt time.Time     `json:"created_at"`
	Groups    []BackupGroup `json:"groups"`
}

// BackupGroup describes one group's snapshot in a backup.
type BackupGroup struct {
	ID GroupID `json:"id"`
	// Index and Term are those of the last entry that the snapshot covers.
	Index  uint64   `json:"index"`
	Term   uint64   `json:"term"`
	Voters []HostID `json:"voters"`
	Bytes  uint64   `json:"bytes"`
}

func describeBackupGroup(id wire.GroupID, description *wire.Snapshot) BackupGroup {
	group := BackupGroup{
		ID: GroupID(id), Index: description.Position.Index, Term: description.Position.Term, Bytes: description.Size,
	}
	for _, voter := range description.Membership.Voters {
		group.Voters = append(group.Voters, HostID(voter.Host))
	}
	return group
}

// Backup streams a snapshot of each group to writer, for [RestoreDataDir]. It works on any replica, while the groups
// keep serving. Each snapshot covers every entry committed before the call, and the clients of [Group.ProposeOnce].
// Different groups are not captured at the same instant.
//
// Nothing is written until every group has stored its snapshot. What a failed call has written is never a valid backup.
// Backup checks ctx between writes, and cannot interrupt one.
func (h *Host) Backup(ctx context.Context, writer io.Writer, options BackupOptions) (BackupInfo, error) {
	info := BackupInfo{ClusterID: h.config.ClusterID, HostID: h.config.HostID, CreatedAt: time.Now().UTC()}
	groups, err := h.selectBackupGroups(options.Groups)
	if err == nil {
		err = snapshotGroups(ctx, groups, options.AllowStale)
	}
	if err == nil {
		err = h.writeBackup(contextWriter{ctx: ctx, writer: writer}, groups, &info)
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("termraft: backup: %w", err)
	}
	return info, nil
}

func (h *Host) selectBackupGroups(ids []GroupID) (groups []*Group, err error) {
	if len(ids) == 0 {
		groups = slices.DeleteFunc(h.Groups(), func(group *Group) bool { return group.handle.GetView().Removed })
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		group, isRunning := h.Group(id)
		if !isRunning {
			return nil, fmt.Errorf("BackupOptions.Groups lists group %d, which is not running on host %d", id, h.ID())
		}
		groups = append(groups, group)
	}
	if len(groups) == 0 {
		return nil, fmt.Errorf("host %d runs no group", h.ID())
	}
	return groups, nil
}

// maxBackupConcurrency bounds the groups whose read barrier or snapshot is in progress.
const maxBackupConcurrency = 64

func snapshotGroups(ctx context.Context, groups []*Group, allowStale bool) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxBackupConcurrency)
	for _, group := range groups {
		tasks.Go(func() error {
			if !allowStale {
				if err := group.ReadBarrier(ctx); err != nil {
					return fmt.Errorf("read barrier of group %d: %w", group.ID(), err)
				}
			}
			if _, err := group.Snapshot(ctx); err != nil {
				return fmt.Errorf("snapshot of group %d: %w", group.ID(), err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (h *Host) writeBackup(writer io.Writer, groups []*Group, info *BackupInfo) error {
	backup := storage.NewBackupWriter(writer, storage.BackupHeader{
		ClusterID: info.ClusterID, Host: wire.HostID(info.HostID), UnixNanoseconds: info.CreatedAt.UnixNano(),
	})
	for _, group := range groups {
		id := group.handle.ID
		description, payload, err := h.engine.Storage.OpenLatestSnapshot(id)
		if err == nil {
			err = errors.Join(backup.WriteGroup(id, description, payload), payload.Close())
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
		info.Groups = append(info.Groups, describeBackupGroup(id, &description))
	}
	return backup.Finish()
}

// contextWriter fails once ctx is done.
type contextWriter struct {
	ctx    context.Context
	writer io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

// VerifyBackup reads a whole backup, checks every checksum and describes it. See [ErrInvalidBackup].
func VerifyBackup(reader io.Reader) (BackupInfo, error) {
	var groups []BackupGroup
	backup, err := storage.NewBackupReader(reader)
	if err == nil {
		err = backup.ReadGroups(func(id wire.GroupID, description *wire.Snapshot) error {
			groups = append(groups, describeBackupGroup(id, description))
			return backup.CopyPayload(io.Discard, description)
		})
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("termraft: verify backup: %w", err)
	}
	return BackupInfo{
		ClusterID: backup.Header.ClusterID, HostID: HostID(backup.Header.Host),
		CreatedAt: time.Unix(0, backup.Header.UnixNanoseconds).UTC(), Groups: groups,
	}, nil
}
