package termraft

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrInvalidBackup says that the input is not a complete, undamaged backup. That includes a backup of a later
// format version, which a newer build may be able to read; the error's text then names the version.
var ErrInvalidBackup = storage.ErrInvalidBackup

// BackupOptions configures [Host.Backup].
type BackupOptions struct {
	// Groups lists stored groups, running or not. The default is all, except those from which this host was removed.
	Groups []GroupID
	// AllowStale takes everything that this host has stored, without asking the leaders. It works for a group that has
	// no majority or is not running. The backup may lack committed entries that never reached this host, and may hold
	// entries whose outcome was [Unknown].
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

// BackupGroup describes one group in a backup.
type BackupGroup struct {
	ID GroupID `json:"id"`
	// Index and Term are those of the last entry that the backup covers.
	Index  uint64   `json:"index"`
	Term   uint64   `json:"term"`
	Voters []HostID `json:"voters"`
	// Bytes is the size of the snapshot, without the entries that follow it.
	Bytes uint64 `json:"bytes"`
	// Stale says that the group may lack entries that were committed before the backup began.
	Stale bool `json:"stale,omitempty"`
}

func describeBackupGroup(source *storage.BackupGroup) BackupGroup {
	group := BackupGroup{
		ID: GroupID(source.ID), Index: source.Last.Index, Term: source.Last.Term, Bytes: source.Snapshot.Size,
		Stale: source.IsStale,
	}
	for _, voter := range source.Snapshot.Membership.Voters {
		group.Voters = append(group.Voters, HostID(voter.Host))
	}
	return group
}

// Backup streams each stored group to writer, for [RestoreDataDir]. It works on any replica, while the groups keep
// serving. It covers every entry committed before the call, and the clients of [Group.ProposeOnce]. Different groups
// are not captured at the same instant.
//
// Unless this host is the only voter, two kinds of replica cannot confirm that they have every committed entry. One
// whose Apply has panicked is included with all that it has received from its leader, and marked [BackupGroup].Stale.
// One that is not running is an error without [BackupOptions].AllowStale.
//
// Nothing is written until every group has stored its snapshot. What a failed call has written is never a valid backup.
// Backup checks ctx between writes, and cannot interrupt one.
func (h *Host) Backup(ctx context.Context, writer io.Writer, options BackupOptions) (BackupInfo, error) {
	info := BackupInfo{ClusterID: h.config.ClusterID, HostID: h.config.HostID, CreatedAt: time.Now().UTC()}
	for _, group := range h.Groups() {
		group.handle.BackupCount.Add(1)
		defer group.handle.BackupCount.Add(-1)
	}
	sources, err := h.listBackupSources(options.Groups)
	for _, source := range sources {
		defer func() { h.engine.Storage.DiscardExport(source.export) }()
	}
	if err == nil {
		sources, err = h.planBackup(ctx, sources, options)
	}
	if err == nil {
		err = h.writeBackup(ctx, writer, sources, &info)
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("termraft: backup: %w", err)
	}
	return info, nil
}

func (h *Host) writeBackup(ctx context.Context, writer io.Writer, sources []*backupSource, info *BackupInfo) error {
	backup := storage.NewBackupWriter(storage.ContextWriter{Context: ctx, Writer: writer}, storage.BackupHeader{
		ClusterID: info.ClusterID, Host: wire.HostID(info.HostID), UnixNanoseconds: info.CreatedAt.UnixNano(),
	})
	for _, source := range sources {
		group, err := h.engine.Storage.BackUpGroup(ctx, backup, wire.GroupID(source.id), source.scope, source.export)
		if err != nil {
			return fmt.Errorf("group %d: %w", source.id, err)
		}
		info.Groups = append(info.Groups, describeBackupGroup(&group))
	}
	return backup.Finish()
}

// VerifyBackup reads a whole backup, checks every checksum and describes it. See [ErrInvalidBackup].
func VerifyBackup(reader io.Reader) (BackupInfo, error) {
	var groups []BackupGroup
	backup, err := storage.NewBackupReader(reader)
	if err == nil {
		err = backup.ReadGroups(func(group *storage.BackupGroup) error {
			groups = append(groups, describeBackupGroup(group))
			return backup.SkipContent(group)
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
