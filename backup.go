package termraft

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/backup"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// ErrInvalidBackup says that the input is not a complete, undamaged backup. That includes a backup of a later
// format version, which a newer build may be able to read; the error's text then names the version.
var ErrInvalidBackup = storage.ErrInvalidBackup

// BackupOptions configures [Host.Backup].
type BackupOptions struct {
	// Groups, if set, limits the backup to these groups, and ExcludedGroups leaves those out.
	Groups, ExcludedGroups []GroupID
	// AllowStale takes the newest reachable replica of a group that has no majority. The backup may then lack committed
	// entries. If the catalog has no majority either, it holds the groups that the reachable hosts know. If this host's
	// replica has halted because of a conflict, or its group was recovered or created again without a destruction, that
	// replica is taken, even if the later group has been destroyed.
	AllowStale bool
	// Progress, if set, is called after each group and after every 16 MiB, on the goroutine of the call.
	Progress func(BackupProgress)
}

// BackupProgress says how far a backup has been written or read.
type BackupProgress struct {
	// GroupCount is zero for a backup of an earlier release, which has no list of groups.
	GroupCount, FinishedGroupCount int
	Bytes                          uint64
}

// progressIntervalBytes is the part of a large group after which its progress is reported.
const progressIntervalBytes = 16 << 20

// progressCounter is a writer that only counts.
type progressCounter struct {
	BackupProgress
	report func(BackupProgress) // or nil
}

// Write implements io.Writer.
func (c *progressCounter) Write(data []byte) (int, error) {
	c.Bytes += uint64(len(data))
	if c.report != nil && c.Bytes%progressIntervalBytes < uint64(len(data)) {
		c.report(c.BackupProgress)
	}
	return len(data), nil
}

func (c *progressCounter) finishGroup() {
	if c.FinishedGroupCount++; c.report != nil {
		c.report(c.BackupProgress)
	}
}

// BackupInfo describes a backup.
type BackupInfo struct {
	ClusterID string `json:"cluster_id"`
	// HostID is the host that has gathered the backup.
	HostID HostID `json:"host_id"`
	// Complete says that the backup holds every group of the cluster. Earlier releases backed up only one host's groups.
	Complete bool `json:"complete"`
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
	// VoterCount is that of a managed group's [Placement], and zero for any other group.
	VoterCount int `json:"voter_count,omitempty"`
	// LeaderZones is the argument of [Host.SetLeaderZones].
	LeaderZones []string `json:"leader_zones,omitempty"`
	// Bytes is the size of the snapshot, without the entries that follow it.
	Bytes uint64 `json:"bytes"`
	// Stale says that the group may lack entries that were committed before the backup began.
	Stale bool `json:"stale,omitempty"`
}

func describeBackupGroup(source *storage.BackupGroup) BackupGroup {
	group := BackupGroup{
		ID: GroupID(source.ID), Index: source.Last.Index, Term: source.Last.Term, Bytes: source.Snapshot.Size,
		Stale: source.IsStale, VoterCount: source.VoterCount, LeaderZones: slices.Clone(source.LeaderZones),
	}
	for _, voter := range source.Snapshot.Membership.Voters {
		group.Voters = append(group.Voters, HostID(voter.Host))
	}
	return group
}

// Backup streams every group of the cluster and its placement to writer, for [RestoreDataDir]. It works on any host, in
// bounded memory, while the groups keep serving and moving. It covers every entry committed before the call, and the
// clients of [Group.ProposeOnce]. Different groups are not captured at the same instant.
//
// Each group comes from a replica that passes a read barrier. For a group that is stopped or halted, a majority of its
// voters' hosts must answer. The newest of their logs is taken, which may hold entries whose outcome was [Unknown]. Any
// other group is an error, unless options leave it out or allow a stale copy.
//
// Nothing is written until every group has such a replica. What a failed call has written is never a valid backup.
// Backup checks ctx between writes, and cannot interrupt one.
func (h *Host) Backup(ctx context.Context, writer io.Writer, options BackupOptions) (BackupInfo, error) {
	info := BackupInfo{ClusterID: h.config.ClusterID, HostID: h.config.HostID, CreatedAt: time.Now().UTC()}
	header := storage.BackupHeader{
		ClusterID: info.ClusterID, Host: wire.HostID(info.HostID), UnixNanoseconds: info.CreatedAt.UnixNano(),
		IsProtocol7Finalized: h.core.QueryProtocol7(ctx), IsProtocol6Finalized: h.core.Registry.IsProtocol6Finalized(),
	}
	groups, err := h.listBackupGroups(ctx, &options, &header)
	if err == nil {
		info.Complete, info.Groups = header.IsComplete, slices.Grow(info.Groups, len(groups))
		progress := &progressCounter{BackupProgress{GroupCount: len(groups)}, options.Progress}
		err = h.core.GatherBackup(ctx, backup.Config{
			Header:      header,
			AllowStale:  options.AllowStale,
			CheckHeader: h.core.CheckBackupFinalization,
			HandleGroup: func(group *storage.BackupGroup) {
				info.Groups = append(info.Groups, describeBackupGroup(group))
				progress.finishGroup()
			},
		}, groups, io.MultiWriter(writer, progress))
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("termraft: backup: %w", err)
	}
	return info, nil
}

// VerifyBackup reads a whole backup, checks every checksum and that it holds each group of its list, and describes it.
// See [ErrInvalidBackup].
func VerifyBackup(reader io.Reader) (BackupInfo, error) { return VerifyBackupWithProgress(reader, nil) }

// VerifyBackupWithProgress is [VerifyBackup], and calls report as [BackupOptions].Progress is called.
func VerifyBackupWithProgress(reader io.Reader, report func(BackupProgress)) (BackupInfo, error) {
	var groups []BackupGroup
	progress := &progressCounter{report: report}
	source, err := storage.NewBackupReader(io.TeeReader(reader, progress))
	if err == nil {
		progress.GroupCount = len(source.Header.Groups)
		err = source.ReadGroups(func(group *storage.BackupGroup) error {
			if err := source.SkipContent(group); err != nil {
				return err
			}
			groups = append(groups, describeBackupGroup(group))
			progress.finishGroup()
			return nil
		})
	}
	if err != nil {
		return BackupInfo{}, fmt.Errorf("termraft: verify backup: %w", err)
	}
	header := &source.Header
	return BackupInfo{
		ClusterID: header.ClusterID, HostID: HostID(header.Host), Complete: header.IsComplete,
		CreatedAt: time.Unix(0, header.UnixNanoseconds).UTC(), Groups: groups,
	}, nil
}
