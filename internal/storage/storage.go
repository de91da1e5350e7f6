// Package storage opens a data directory and carries out the loop's disk tasks. It starts no goroutine.
package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/iobudget"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/internal/yield"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// DefaultInlineBytes is the size up to which a snapshot is stored in the write-ahead log instead of a file.
const DefaultInlineBytes = 256 << 10

// Storage is an open data directory. Its methods may be called concurrently.
type Storage struct {
	Log         *wal.Log
	fs          vfs.FS
	directory   string
	snapshots   *snapshot.Store
	inlineBytes int
	// viewBudget has the slots of readStream. It is nil until SetBudget.
	viewBudget *iobudget.Budget
	// attainedReserveBytes is the largest reserve that the volume has allowed, up to the present target.
	attainedReserveBytes int64

	logger *slog.Logger
	// isQuarantineChecked says that no quarantined file can be deleted before another group is released.
	isQuarantineChecked atomic.Bool

	// Throttle, if set, is called before snapshot bytes are written, and may block to limit their rate.
	Throttle func(byteCount int)
	// WaitForMeasurement, if set, returns after a new call of ManageSpace.
	WaitForMeasurement func()
	// otherLedgers maps the vfs.Space.Volume of a database's volume to its *reserve.Ledger.
	otherLedgers sync.Map
}

// Open recovers the directory that options names.
func Open(options wal.Options, inlineBytes int) (*Storage, wire.StoredHost, error) {
	log, stored, err := openLog(options)
	if err != nil {
		return nil, stored, err
	}
	snapshots, err := snapshot.OpenStore(options.FS, options.Directory, stored.Groups)
	if err != nil {
		return nil, stored, errors.Join(err, log.Close())
	}
	snapshots.ShareReserve(log.GetReserve())
	return &Storage{
		Log: log, fs: options.FS, directory: options.Directory, snapshots: snapshots, inlineBytes: inlineBytes,
		logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
	}, stored, nil
}

// openLog opens the write-ahead log. After a loss the files may be fresh copies, so it also syncs the snapshot files.
// It quarantines the unreferenced ones, which a start would delete once the loss has been acknowledged.
func openLog(options wal.Options) (*wal.Log, wire.StoredHost, error) {
	log, stored, err := wal.Open(options)
	if err == nil && stored.Loss != wire.LossNone {
		if err = snapshot.SyncFiles(options.FS, options.Directory); err == nil {
			err = quarantineSnapshotFiles(log, &options, stored.Groups)
		}
		if err != nil {
			return nil, stored, errors.Join(err, log.Close())
		}
	}
	return log, stored, err
}

// SetBudget makes all background I/O use budget. It must precede Run.
func (s *Storage) SetBudget(budget *iobudget.Budget) {
	s.snapshots.Budget, s.viewBudget = budget, newViewBudget()
}

// GetBudget returns the argument of SetBudget, or nil.
func (s *Storage) GetBudget() *iobudget.Budget { return s.snapshots.Budget }

// Run carries out work and fills in its result.
func (s *Storage) Run(work task.Task) {
	switch work := work.(type) {
	case *task.ReadEntries:
		work.Err = s.runRead(work.Priority, func() (err error) {
			work.Entries, err = s.Log.ReadEntries(work.Group.ID, work.First, work.Last, work.MaxBytes)
			return err
		})
	case *task.ReadChunk:
		work.Err = s.runRead(work.Priority, func() (err error) {
			work.Data, err = s.readChunk(work)
			return err
		})
	case *task.WriteChunk:
		work.Err = s.writeChunk(work)
	case *task.ReadStream:
		work.Err = s.readStream(work)
	case *task.DiscardStaged:
		work.Err = discardStaged(work)
	case *task.SaveSnapshot:
		work.Err = s.saveSnapshot(work)
	case *task.DiscardSnapshot:
		if work.Writer != nil {
			work.Writer.Abort()
		} else {
			work.Err = s.snapshots.Remove(work.Group, work.File)
		}
	}
}

// runRead gives read a slot, but no size: the loop bounds its bytes, which the page cache usually has.
func (s *Storage) runRead(priority iobudget.Priority, read func() error) error {
	return s.GetBudget().Run(priority, 0, read)
}

func (s *Storage) readInline(group wire.GroupID, expected *wire.Snapshot) ([]byte, error) {
	stored, payload, err := s.Log.ReadSnapshot(group)
	isExpected := stored.Position == expected.Position && stored.Checksum == expected.Checksum && stored.File == 0
	if err == nil && !isExpected {
		return nil, fmt.Errorf("snapshot at index %d: %w", expected.Position.Index, wal.ErrUnavailable)
	}
	return payload, err
}

func (s *Storage) readChunk(work *task.ReadChunk) ([]byte, error) {
	if work.Snapshot.File != 0 {
		return s.snapshots.ReadChunk(work.Group.ID, work.Snapshot, work.Offset, work.MaxBytes)
	}
	payload, err := s.readInline(work.Group.ID, &work.Snapshot)
	payload = payload[min(work.Offset, uint64(len(payload))):]
	return payload[:min(work.MaxBytes, len(payload))], err
}

// OpenSnapshot returns the payload of a stored snapshot. It verifies all of it first, so that a state machine never
// sees the beginning of a damaged one.
func (s *Storage) OpenSnapshot(group wire.GroupID, description *wire.Snapshot) (io.ReadCloser, error) {
	if description.File == 0 {
		payload, err := s.readInline(group, description)
		return io.NopCloser(bytes.NewReader(payload)), err
	}
	if err := s.snapshots.Verify(group, *description); err != nil {
		return nil, err
	}
	return s.snapshots.OpenReader(group, *description)
}

// throttledWriter limits the rate of the bytes that go to a file. It also keeps the first error, which a state machine
// might ignore.
type throttledWriter struct {
	storage      *Storage
	writer       *snapshot.Writer
	group        *task.Group // if set, its stop ends the writing
	pendingBytes int
	pacer        yield.Pacer
	err          error
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	count := 0
	for len(data) > 0 && w.err == nil {
		if w.group != nil && w.group.GetView().Stopped {
			w.err = request.ErrClosed
			break
		}
		w.pacer.YieldIfDue()
		part := data[:min(len(data), DefaultInlineBytes)]
		w.pendingBytes += len(part)
		if w.pendingBytes > DefaultInlineBytes && w.storage.Throttle != nil {
			w.storage.Throttle(w.pendingBytes)
			w.pendingBytes = 0
		}
		var written int
		written, w.err = w.writer.Write(part)
		count, data = count+written, data[len(part):]
		if w.group != nil {
			w.group.SnapshotWriteCount.Add(1)
		}
	}
	return count, w.err
}

func (s *Storage) saveSnapshot(work *task.SaveSnapshot) error {
	writer := &throttledWriter{
		storage: s, group: work.Group, writer: s.snapshots.NewWriter(work.Group.ID, work.Snapshot.File, s.inlineBytes),
	}
	writer.writer.Priority = work.Priority
	s.SetDatabase(work.Group.ID, work.Group.HasDatabase)
	if work.IsLimitedToSpareSpace {
		writer.writer.LimitToSpareSpace(work.CreditBytes)
	}
	_, err := guard.CallForValue(func() (int64, error) { return work.View.WriteTo(writer) })
	if err != nil {
		err = fmt.Errorf("write the view: %w", err)
	}
	if closer, isCloser := work.View.(io.Closer); isCloser {
		if closeErr := guard.Call(closer.Close); closeErr != nil {
			err = cmp.Or(err, fmt.Errorf("close the view: %w", closeErr))
		}
	}
	work.View = nil
	if err == nil {
		err = writer.err
	}
	if err == nil {
		work.Inline, err = finishSnapshot(writer.writer, &work.Snapshot)
	}
	if err != nil {
		writer.writer.Abort()
	}
	return err
}

// finishSnapshot makes the payload durable, records it in description, and returns it if it is to be stored inline.
func finishSnapshot(writer *snapshot.Writer, description *wire.Snapshot) ([]byte, error) {
	payload, err := writer.Finish()
	description.Size, description.Checksum, description.File = payload.Size, payload.Checksum, payload.File
	return payload.Inline, err
}

func (s *Storage) writeChunk(work *task.WriteChunk) error {
	if work.Writer == nil {
		work.Writer = s.snapshots.NewWriter(work.Group, work.Snapshot.File, s.inlineBytes)
	}
	work.Writer.Priority = work.Priority
	if work.Sink != nil && work.Sink.Stage != nil {
		return s.stageChunk(work)
	}
	work.Writer.Reservation = work.Reservation
	expected := work.Snapshot
	var err error
	for _, part := range work.Parts {
		s.throttleChunk(work, part)
		_, err = work.Writer.Write(part) // all calls fail after an error
	}
	if err == nil && work.IsLast {
		work.Inline, err = finishSnapshot(work.Writer, &work.Snapshot)
	}
	if err != nil {
		work.Writer.Abort()
		return err
	}
	if actual := &work.Snapshot; actual.Size != expected.Size || actual.Checksum != expected.Checksum {
		err = newChecksumError(&expected)
		if actual.File != 0 {
			err = errors.Join(err, s.snapshots.Remove(work.Group, actual.File))
		}
	}
	return err
}

func (s *Storage) throttleChunk(work *task.WriteChunk, part []byte) {
	if work.Snapshot.Size > DefaultInlineBytes && s.Throttle != nil {
		s.Throttle(len(part))
	}
}

func newChecksumError(received *wire.Snapshot) error {
	return fmt.Errorf("snapshot at index %d does not match its checksum", received.Position.Index)
}
