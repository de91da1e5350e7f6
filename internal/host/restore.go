package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// interruptibleReader fails once ctx is done or host is closed.
type interruptibleReader struct {
	ctx    context.Context
	host   *Host
	reader io.Reader
}

func (r interruptibleReader) Read(output []byte) (int, error) {
	count, err := r.reader.Read(output)
	if r.host.isClosed.Load() {
		return 0, request.ErrClosed
	}
	if r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return count, err
}

// StageGroup is storage.Storage.StageGroup. The caller passes the result to RestoreGroup or DiscardStagedGroup.
func (h *Host) StageGroup(
	ctx context.Context, backup io.Reader, id wire.GroupID, lastIndex uint64, allowsOtherCluster bool,
) (*storage.StagedGroup, error) {
	reader, err := storage.NewBackupReader(interruptibleReader{ctx, h, backup})
	if err != nil {
		return nil, err
	}
	if err := h.checkBackupCluster(&reader.Header); err != nil && !allowsOtherCluster {
		return nil, newOtherClusterError(err)
	}
	if reader.Header.IsProtocol6Finalized {
		err = h.RequireProtocol6(ctx)
	}
	if err == nil && reader.Header.IsProtocol7Finalized {
		err = h.requireProtocol7(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is of a finalized cluster, whose state the previous release may not understand: %w", err)
	}
	staged, err := h.Engine.Storage.StageGroup(reader, id, lastIndex, rand.Uint64()|1)
	if err != nil || allowsOtherCluster {
		return staged, err
	}
	if err = h.checkBackupLineage(ctx, &reader.Header, staged); err != nil {
		h.DiscardStagedGroup(staged)
		return nil, err
	}
	return staged, nil
}

func newOtherClusterError(cause error) error {
	return fmt.Errorf("%w: %w; to use it all the same, set AllowOtherCluster (--allow-other-cluster)",
		request.ErrInvalidChange, cause)
}

// checkBackupLineage fails unless staged is known to be of this cluster. All upgraded and restored clusters have the same
// incarnation, and an older backup has none, so only the catalog's record of the group tells those apart.
func (h *Host) checkBackupLineage(ctx context.Context, header *storage.BackupHeader, staged *storage.StagedGroup) error {
	if header.HasDrawnIncarnation() {
		return nil
	}
	records, err := h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.ReadGroupRecord(staged.ID) })
	if err != nil {
		return err
	}
	record, lineage := records[0], staged.Snapshot.Membership.Lineage
	if record.HasHadLineage(lineage) || record.State == catalogstate.GroupCreated && record.Replicas == nil { // the latter gets ErrGroupExists
		return nil
	}
	return newOtherClusterError(fmt.Errorf("the backup may be of another cluster with the id %q: the catalog has no record "+
		"of a destroyed group %d with its lineage %x", header.ClusterID, staged.ID, lineage))
}

// checkBackupCluster fails if header is of another cluster. Clusters that keep the default cluster id differ only in
// their incarnations.
func (h *Host) checkBackupCluster(header *storage.BackupHeader) error {
	if header.ClusterID != h.config.ClusterID {
		return fmt.Errorf("the backup is of cluster %q, but this is cluster %q", header.ClusterID, h.config.ClusterID)
	}
	if incarnation := h.getIncarnation(); header.Incarnation != 0 && header.Incarnation != incarnation {
		return fmt.Errorf("the backup is of another cluster with the id %q: its incarnation is %x, expected %x",
			header.ClusterID, header.Incarnation, incarnation)
	}
	return nil
}

// DiscardStagedGroup removes the file of staged. If that fails, the next start does.
func (h *Host) DiscardStagedGroup(staged *storage.StagedGroup) {
	if staged.Snapshot.File != 0 && !h.isClosed.Load() {
		h.Engine.Storage.Run(&task.DiscardSnapshot{Group: staged.ID, File: staged.Snapshot.File})
	}
}

// RestoreGroup creates a group with voters from staged, and waits until it serves a read on this host. isKept selects
// among the backup's other members.
func (h *Host) RestoreGroup(
	ctx context.Context, staged *storage.StagedGroup, voters, skippedHosts []wire.HostID, isKept func(wire.HostID) bool, usedTerm uint64,
) error {
	minTerm, err := storage.ComputeRecoveryTerm(staged.SourceTerm, staged.CreatedAt, usedTerm)
	var records []*catalogstate.GroupRecord
	if err == nil {
		records, err = h.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call {
			return agent.RestoreGroup(catalog.RestoreRequest{
				Group: staged.ID, Voters: slices.Sorted(slices.Values(voters)), SkippedHosts: skippedHosts,
				VoterCount: staged.VoterCount, LeaderZones: staged.LeaderZones,
				MinTerm: minTerm, UsedTerm: max(staged.SourceTerm, usedTerm),
			})
		})
	}
	if err != nil {
		h.DiscardStagedGroup(staged)
		return err
	}
	membership := records[0].BuildRestoredMembership(staged.Last.Index + 1)
	staged.AddOtherMembers(membership, isKept)
	if err = h.storeRestoredLog(staged, membership); err != nil {
		return err
	}
	return h.waitForRestoredGroup(ctx, staged.ID)
}

func (h *Host) storeRestoredLog(staged *storage.StagedGroup, membership *wire.Membership) error {
	event := &loop.StoreRestoredLog{
		ID: staged.ID, Inline: staged.Inline, Membership: membership, IsAccepted: make(chan bool, 1),
	}
	event.Snapshot, event.Entries = staged.BuildLog(h.config.HostID, membership)
	if !h.Engine.PostCommand(event) {
		return fmt.Errorf("%w: %w", catalog.ErrRequestSent, request.ErrClosed)
	}
	if !<-event.IsAccepted {
		return fmt.Errorf("%w: this host has already restored it, or has lost the replica that the catalog names; "+
			"if the group has no leader, destroy it by force", catalog.ErrGroupExists)
	}
	return nil
}

// waitForRestoredGroup relies on a read barrier, which needs a majority to have stored the leader's whole log.
func (h *Host) waitForRestoredGroup(ctx context.Context, id wire.GroupID) error {
	err := errors.New("this host has not started it")
	var cause error
	for cause == nil {
		if replica := h.GetReplica(id); replica != nil {
			if err = replica.beginCall(request.KindRead, 0).waitForResult(ctx).Err; err == nil {
				return nil
			}
		}
		if errors.Is(err, request.ErrHalted) {
			return fmt.Errorf("the group is created, but cannot apply its backup: %w", err)
		}
		select {
		case <-time.After(statusPollInterval.ToDuration(h.config.ElectionTimeout)):
		case <-h.closed:
			cause = request.ErrClosed
		case <-ctx.Done():
			cause = ctx.Err()
		}
	}
	return fmt.Errorf("%w: %w: the group is created, and does not serve yet: %w", catalog.ErrRequestSent, cause, err)
}
