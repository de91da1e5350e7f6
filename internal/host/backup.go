package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/backup"
	"github.com/lorimer-scheduling/termraft/internal/catalog"
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/pull"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// backupSilencePeriods, in grace periods, outlasts the redial of a silent connection.
const backupSilencePeriods = 3

// startBackupService lets other hosts read this one's replicas for their backups.
func (h *Host) startBackupService() {
	h.backupStreams.Store(pull.NewService(pull.Config{
		Timeout: backupSilencePeriods * h.config.getGracePeriod(), Send: h.sendServiceMessage, Closed: h.closed,
		Produce: func(ctx context.Context, encoded []byte, output io.Writer) error {
			var r backup.Request
			if err := json.Unmarshal(encoded, &r); err != nil {
				return err
			}
			if incarnation := h.getIncarnation(); r.Incarnation != incarnation {
				return fmt.Errorf("its cluster has incarnation %d, expected %d", incarnation, r.Incarnation)
			}
			return h.answerBackupRequest(ctx, r, output)
		},
	}))
}

func (h *Host) getIncarnation() (incarnation uint64) {
	h.Agent.Use(func(agent *catalog.Agent) { incarnation = agent.GetIncarnation() })
	return incarnation
}

// DescribeBackupGroup returns what a backup needs of the catalog's record.
func DescribeBackupGroup(record *catalogstate.GroupRecord) backup.Group {
	return backup.Group{
		ListedGroup: storage.ListedGroup{ID: record.ID, VoterCount: record.VoterCount}, PinnedAt: record.PinnedAt,
		Hosts: record.ListHosts(), Predecessors: backup.Predecessors{IsKnown: true, Lineages: record.DestroyedLineages},
		LeaderZones: record.LeaderZones,
	}
}

// GatherBackup is backup.Gather on this host. It ends when the host closes.
func (h *Host) GatherBackup(ctx context.Context, config backup.Config, groups []backup.Group, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-h.closed:
			cancel()
		case <-ctx.Done():
		}
	}()
	config.Header.Incarnation = h.getIncarnation()
	config.Cluster = backupCluster{host: h, incarnation: config.Header.Incarnation}
	config.ElectionTimeout = h.config.ElectionTimeout
	err := backup.Gather(ctx, config, groups, storage.ContextWriter{Context: ctx, Writer: output})
	if err != nil && h.isClosed.Load() {
		return request.ErrClosed
	}
	return err
}

type backupCluster struct {
	host        *Host
	incarnation uint64
}

// LocateGroup implements backup.Cluster.
func (c backupCluster) LocateGroup(ctx context.Context, id wire.GroupID) (backup.Group, error) {
	ctx, cancel := context.WithTimeout(ctx, c.host.config.getGracePeriod())
	defer cancel()
	records, err := c.host.CallAgent(ctx, func(agent *catalog.Agent) *catalog.Call { return agent.ReadGroupRecord(id) })
	switch {
	case err != nil:
		return backup.Group{}, err
	case records[0].State == catalogstate.GroupDestroyed || len(records[0].DestroyedLineages) > 0 && records[0].Lineage == 0:
		return backup.Group{}, backup.ErrDestroyed
	case records[0].State != catalogstate.GroupCreated:
		return backup.Group{}, errors.New("the catalog has no record of the group")
	}
	return DescribeBackupGroup(records[0]), nil
}

// OpenAnswer implements backup.Cluster.
func (c backupCluster) OpenAnswer(ctx context.Context, source wire.HostID, r backup.Request) io.ReadCloser {
	h := c.host
	if source != h.config.HostID {
		r.Incarnation = c.incarnation
		encoded, _ := json.Marshal(r) // a Request has only numbers and flags
		h.FindAddress(ctx, source)    // without one, the stream reports silence
		return h.backupStreams.Load().Open(ctx, source, encoded)
	}
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		writer.CloseWithError(h.answerBackupRequest(ctx, r, writer))
	}()
	return reader
}
