package termraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// GroupRestoreOptions configures [Host.RestoreGroup].
type GroupRestoreOptions struct {
	// Voters must include the calling host. The default is the voters that the backup lists, and then
	// the group also keeps those of its learners and non-voters that this cluster knows.
	Voters []HostID
	// LastIndex, if set, drops the backup's entries after it. It cannot precede the backup's snapshot, so it is of use only
	// with the backup of a halted or stopped replica.
	LastIndex uint64
	// UsedTerm and TrustClock are those of [RestoreOptions]. Without either, the call fails with [ErrInvalidChange].
	UsedTerm   uint64
	TrustClock bool
	// AllowLargeTerm is that of [RestoreOptions].
	AllowLargeTerm bool
	// AllowOtherCluster accepts a backup of another cluster, such as the one before a restore or an earlier initialization.
	AllowOtherCluster bool
	// SkippedHosts is that of [GroupCreationOptions].
	SkippedHosts []HostID
}

// RestoreGroup creates group id in this running cluster from a result of [Host.Backup]. The id must be new or destroyed;
// otherwise the call fails with [ErrGroupExists] and changes nothing. So does a backup that is truncated or damaged, with
// [ErrInvalidBackup]. The group has higher terms than any earlier one with its id, and uses the indexes after the backup's
// again. A replica of an earlier one never joins it. A group that was managed is managed again, with as many
// voters as Voters lists, if that is set. A backup of another cluster fails with [ErrInvalidChange], unless AllowOtherCluster is set.
// One of a finalized cluster fails with [ErrUpgradeNotFinalized] until [Host.FinalizeUpgrade].
//
// All voters must run, and start the group as for [Host.CreateGroup]. After [Host.ForceDestroyGroup], the call waits for
// every host as that one does, and refuses to leave out a majority of the old voters, unless they were declared lost. It
// returns once a majority has stored the backup and this host has applied it. Only ctx bounds it.
//
// After [ErrOutcomeUnknown] or a crash, repeat the call on the same host with the same voters. It then finishes the
// restore, or fails with ErrGroupExists if the first call has stored the backup.
func (h *Host) RestoreGroup(
	ctx context.Context, id GroupID, backup io.Reader, options GroupRestoreOptions,
) (group BackupGroup, err error) {
	defer func() { err = wrapError(err, "restore group %d", id) }()
	if err = errors.Join(checkGroupID(id), checkVoters("GroupRestoreOptions.Voters", options.Voters)); err != nil {
		return BackupGroup{}, err
	}
	err = errors.Join(
		storage.RequireTermBound(options.UsedTerm, options.TrustClock), storage.CheckUsedTermSize(options.UsedTerm, options.AllowLargeTerm))
	if err != nil {
		return BackupGroup{}, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	staged, err := h.core.StageGroup(ctx, backup, wire.GroupID(id), options.LastIndex, options.AllowOtherCluster)
	if err != nil {
		return BackupGroup{}, err
	}
	staged.AdaptVoterCount(convertIDs[wire.HostID](options.Voters))
	group = describeBackupGroup(&staged.BackupGroup)
	if len(options.Voters) > 0 {
		group.Voters = slices.Sorted(slices.Values(options.Voters))
	}
	if err = h.checkRestoredVoters(ctx, group.Voters); err != nil {
		h.core.DiscardStagedGroup(staged)
		return BackupGroup{}, err
	}
	isKept := func(host wire.HostID) bool { return len(options.Voters) == 0 && h.findAddress(ctx, HostID(host)) }
	voters, skippedHosts := convertIDs[wire.HostID](group.Voters), convertIDs[wire.HostID](options.SkippedHosts)
	return group, h.core.RestoreGroup(ctx, staged, voters, skippedHosts, isKept, options.UsedTerm)
}

func (h *Host) checkRestoredVoters(ctx context.Context, voters []HostID) error {
	if !slices.Contains(voters, h.ID()) {
		return fmt.Errorf("host %d is not among the voters %v; use one of those, or set Voters (--voters)", h.ID(), voters)
	}
	for _, voter := range voters {
		if !h.findAddress(ctx, voter) {
			return h.newNoAddressError(voter)
		}
	}
	return nil
}
