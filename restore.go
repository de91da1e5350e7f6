package termraft

import (
	"cmp"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// RestoreOptions configures [RestoreDataDir]. All hosts of the new cluster need the same ClusterID and Voters.
type RestoreOptions struct {
	// DataDir must be empty or absent.
	DataDir string
	// ClusterID names the new cluster. It must not have been used before, so that no other cluster's host is accepted.
	ClusterID string
	HostID    HostID
	// Voters, if set, become the voters of every group. By default each group keeps the voters and the non-voters
	// that the backup lists.
	// A managed group stays managed, with this many voters.
	Voters []HostID
	// UsedTerm, if set, is the highest term that any group has used, such as the highest fencing token that an outside
	// system holds. The new terms exceed it, whatever the clock says.
	UsedTerm uint64
	// TrustClock states that no earlier restore or recovery had a clock or a UsedTerm that is ahead of this machine's
	// clock. Either it or UsedTerm is required.
	TrustClock bool
	// AllowLargeTerm accepts a UsedTerm above 2^52. All later terms, and the scheduler's attempts, may then exceed the
	// 53 bits of a JSON number.
	AllowLargeTerm bool
	// FS is the filesystem of DataDir. The default is [vfs.OS].
	FS vfs.FS
}

// RestoreDataDir creates the data directory of one host of a new cluster from the results of [Host.Backup], and returns
// the groups of which that host is a member. Call it for each host, with the same backups, then start the hosts. A host
// serves once every voter of its groups has run on its restored directory: that may know of an earlier restore. If a
// group is in several backups, the copy with the highest last term and index is used. Unrelated groups with one id are
// an error. The entries that follow the snapshots are held in memory, and all of them become committed.
//
// Terms continue from the current Unix time in microseconds, and at least a million above those in the backups and
// UsedTerm. Without UsedTerm, a clock that is over a minute behind a backup's time or terms is an error.
//
// The directory gets all groups or none. It stays empty if a backup is truncated or damaged. After a crash or a disk
// error, delete it and call again. Do not restore a host of a cluster that has run: start it with an empty directory.
func RestoreDataDir(options RestoreOptions, backups ...io.Reader) ([]BackupGroup, error) {
	err := cmp.Or(
		storage.RequireTermBound(options.UsedTerm, options.TrustClock), storage.CheckUsedTermSize(options.UsedTerm, options.AllowLargeTerm))
	if err != nil {
		return nil, wrapError(err, "restore into %q", options.DataDir)
	}
	log := host.NewLogOptions(cmp.Or(options.FS, vfs.OS()), options.DataDir)
	log.ClusterID = options.ClusterID
	log.HostID = wire.HostID(options.HostID)
	restored, err := offline.RestoreBackups(log, convertIDs[wire.HostID](options.Voters), options.UsedTerm, backups)
	if err != nil {
		return nil, fmt.Errorf("termraft: restore into %q: %w", options.DataDir, err)
	}
	groups := make([]BackupGroup, len(restored))
	for i := range restored {
		groups[i] = describeBackupGroup(&restored[i].BackupGroup)
	}
	return groups, nil
}
