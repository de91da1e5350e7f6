package apply

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// Sizer is a view that knows about how much it will write.
type Sizer interface{ EstimateBytes() int64 }

// openStream captures a view for another replica. Nothing is compacted for it, so the database need not be synced.
func (m *Machine) openStream(work *task.OpenStream) {
	defer m.Sink.PostCompletion(work)
	defer m.Sink.PostCompletion(task.ViewCaptured{Group: m.Group})
	if work.Err = m.haltErr; work.Err != nil {
		return
	}
	index := work.Snapshot.Position.Index
	work.CheckIndex, work.Snapshot.TrailingCount = m.findCheckIndex(index), index-m.commandIndex
	view, err := m.openStateView(m.sessions.EncodeHeader())
	if work.Err = err; err != nil {
		return
	}
	work.HeaderBytes = uint64(len(view.Header))
	if sizer, isSizer := view.State.(Sizer); isSizer {
		if byteCount, _ := guard.CallForValue(func() (int64, error) { return sizer.EstimateBytes(), nil }); byteCount > 0 {
			work.EstimatedBytes = work.HeaderBytes + uint64(byteCount)
		}
	}
	work.Producer = pipe.StartProducer(m.Group.GetContext(), view)
}

// loadStaged discards the staged snapshots that the log does not name, and lists the others in work.
func (m *Machine) loadStaged(work *task.LoadDatabase) error {
	stager := m.Group.Stager
	if stager == nil {
		work.StagedIDs = nil
		return nil
	}
	ids, err := guard.CallForValue(stager.ListStaged)
	if err != nil {
		return fmt.Errorf("StagedRestorer.ListStaged: %w", err)
	}
	work.StagedIDs = slices.DeleteFunc(work.StagedIDs, func(id uint64) bool { return !slices.Contains(ids, id) })
	for _, id := range ids {
		switch {
		case slices.Contains(work.StagedIDs, id):
		case work.KeepsUnnamed:
			work.UnnamedIDs = append(work.UnnamedIDs, id)
		default:
			// The snapshot only takes space, and the next run tries again.
			work.DiscardErr = errors.Join(work.DiscardErr, guard.Call(func() error { return stager.DiscardStaged(id) }))
		}
	}
	return nil
}

// commitStaged makes the database switch to the staged state of work.
func (m *Machine) commitStaged(work *task.Restore) error {
	err := guard.Call(func() error { return m.Group.Stager.CommitStaged(work.Snapshot.StagedID) })
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", task.ErrStagedMissing, err)
	} else if err != nil {
		return fmt.Errorf("StagedRestorer.CommitStaged: %w", err)
	}
	// A repeated commit changes nothing, so the database may have applied entries since the first.
	index, err := guard.CallForValue(m.Database.LoadAppliedIndex)
	if expected := work.Snapshot.GetCommandIndex(); err == nil && index > expected {
		err = fmt.Errorf("%w: the database has applied index %d, expected at most %d", task.ErrStagedMissing, index, expected)
	}
	return err
}
