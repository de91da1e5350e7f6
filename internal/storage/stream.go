package storage

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// newViewBudget leaves a host with few cores one that no view takes.
func newViewBudget() *iobudget.Budget {
	const coresPerView, maxViewCount = 2, 2
	return iobudget.NewWithSlots(min(max(runtime.GOMAXPROCS(0)/coresPerView, 1), maxViewCount))
}

// readStream takes no slot of the writes. A view waits for each of its reads, so it has one request in the volume's queue
// whatever the size of its piece, and mostly reads from memory. A budget of its own bounds the number of such views.
func (s *Storage) readStream(work *task.ReadStream) error {
	return s.viewBudget.Run(work.Priority, 0, func() (err error) {
		work.Data, work.Checksum, work.IsLast, err = work.Producer.ReadPiece(work.MaxBytes)
		return err
	})
}

// stageChunk is writeChunk for a stream into a database. The sessions at its start become the payload of a checkpoint.
func (s *Storage) stageChunk(work *task.WriteChunk) (err error) {
	sink := work.Sink
	defer func() {
		if err != nil {
			sink.Stage.Abort()
			work.Writer.Abort()
		}
	}()
	for _, part := range work.Parts {
		s.throttleChunk(work, part)
		headerBytes := min(uint64(len(part)), sink.HeaderBytes-min(sink.HeaderBytes, sink.WrittenBytes))
		sink.WrittenBytes, sink.Checksum = sink.WrittenBytes+uint64(len(part)), wire.UpdateChecksum(sink.Checksum, part)
		if _, err = work.Writer.Write(part[:headerBytes]); err == nil && headerBytes < uint64(len(part)) {
			_, err = sink.Stage.Write(part[headerBytes:])
		}
		if err != nil {
			return err
		}
	}
	if !work.IsLast {
		return nil
	}
	if sink.WrittenBytes != work.Snapshot.Size || sink.Checksum != work.Snapshot.Checksum {
		return newChecksumError(&work.Snapshot)
	}
	if work.Inline, err = finishSnapshot(work.Writer, &work.Snapshot); err != nil {
		return err
	}
	if err = sink.Stage.Finish(); err != nil && work.Snapshot.File != 0 {
		err = errors.Join(err, s.snapshots.Remove(work.Group, work.Snapshot.File))
	}
	work.Snapshot.IsCheckpoint, work.Snapshot.StagedID = true, sink.StagedID
	return err
}

// discardStaged does nothing once the group has stopped. Its next run discards what its log does not name.
func discardStaged(work *task.DiscardStaged) error {
	if !work.Group.BeginCall() {
		return nil
	}
	defer work.Group.EndCall()
	if err := guard.Call(func() error { return work.Group.Stager.DiscardStaged(work.ID) }); err != nil {
		return fmt.Errorf("StagedRestorer.DiscardStaged: %w", err)
	}
	return nil
}
