package storage

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// readStream holds a slot of the budget while the view reads its database.
func (s *Storage) readStream(work *task.ReadStream) error {
	// A power of two fills its array.
	byteCount := min(work.MaxBytes, 1<<(bits.Len(uint(s.GetBudget().GetPieceBytes(work.Priority)))-1))
	return s.GetBudget().Run(work.Priority, 0, func() (err error) {
		work.Data, work.Checksum, work.IsLast, err = work.Producer.ReadPiece(byteCount)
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
