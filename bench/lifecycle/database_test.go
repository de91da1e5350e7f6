package lifecycle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

const databaseBlockBytes = 64 << 10

// databaseBlock is the content of every block of a database.
var databaseBlock = func() []byte {
	block := make([]byte, databaseBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	return block
}()

// databaseState is a snapshot of a database: the two counters, then stateBytes of blocks.
type databaseState struct {
	appliedIndex, entryCount uint64
	stateBytes               int64
}

func (s databaseState) WriteTo(output io.Writer) (writtenBytes int64, err error) {
	err = binary.Write(output, binary.LittleEndian, [2]uint64{s.appliedIndex, s.entryCount})
	for ; writtenBytes < s.stateBytes && err == nil; writtenBytes += databaseBlockBytes {
		_, err = output.Write(databaseBlock)
	}
	return writtenBytes, err
}

// database is a mock of a PersistentStateMachine. It stores nothing, but charges each restore to its volume.
type database struct {
	device                   *volume.Volume
	stateBytes               int64
	appliedIndex, entryCount atomic.Uint64
	label, tag               string
}

func (d *database) Apply(entry termraft.Entry) any {
	d.entryCount.Add(1)
	d.appliedIndex.Store(entry.Index)
	return nil
}

func (d *database) LoadAppliedIndex() (uint64, error) { return d.appliedIndex.Load(), nil }
func (d *database) SyncState() (uint64, error)        { return d.appliedIndex.Load(), nil }
func (d *database) LoadLabel() (string, error)        { return d.label, nil }
func (d *database) StoreLabel(label string) error     { d.label = label; return nil }
func (d *database) SetHistoryTag(tag string)          { d.tag = tag }
func (d *database) LoadHistoryTag() (string, error)   { return d.tag, nil }

func (d *database) Snapshot() (io.WriterTo, error) {
	return databaseState{appliedIndex: d.appliedIndex.Load(), entryCount: d.entryCount.Load(), stateBytes: d.stateBytes}, nil
}

// Restore syncs after each MiB, and knows nothing of the host's budget.
func (d *database) Restore(input io.Reader) error {
	d.appliedIndex.Store(math.MaxUint64)
	state, err := d.readState(input, func() int { return 1 << 20 }, d.writePiece)
	if err == nil {
		d.setState(state)
	}
	return err
}

func (d *database) setState(state databaseState) {
	d.entryCount.Store(state.entryCount)
	d.appliedIndex.Store(state.appliedIndex)
}

func (d *database) writePiece(byteCount int) error {
	file := d.device.NewFile()
	file.RecordWrite(0, byteCount)
	return file.Sync(func() error { return nil })
}

// readState verifies a snapshot, and passes the sizes of its pieces to writePiece.
func (d *database) readState(input io.Reader, getPieceBytes func() int, writePiece func(int) error) (databaseState, error) {
	var counters [2]uint64
	err := binary.Read(input, binary.LittleEndian, &counters)
	block, unwrittenBytes := make([]byte, databaseBlockBytes), 0
	for offset := int64(0); offset < d.stateBytes && err == nil; offset += databaseBlockBytes {
		if _, err = io.ReadFull(input, block); err == nil && !bytes.Equal(block, databaseBlock) {
			err = fmt.Errorf("the block at offset %d differs from databaseBlock", offset)
		}
		unwrittenBytes += databaseBlockBytes
		if isLast := offset+databaseBlockBytes >= d.stateBytes; err == nil && (isLast || unwrittenBytes >= getPieceBytes()) {
			err, unwrittenBytes = writePiece(unwrittenBytes), 0
		}
	}
	return databaseState{appliedIndex: counters[0], entryCount: counters[1]}, err
}

// stagingDatabase adds StagedRestorer and StateHasher, and writes within the host's budget.
type stagingDatabase struct {
	*database
	disk   *termraft.Disk
	staged sync.Map // from the id to a databaseState
}

func (d *stagingDatabase) HashState() uint64             { return 1 + d.entryCount.Load() }
func (d *stagingDatabase) SetDisk(disk *termraft.Disk)   { d.disk = disk }
func (d *stagingDatabase) ListStaged() ([]uint64, error) { return nil, nil } // it never restarts
func (d *stagingDatabase) DiscardStaged(id uint64) error { d.staged.Delete(id); return nil }

func (d *stagingDatabase) StageSnapshot(id uint64, _ int64, input io.Reader) error {
	state, err := d.readState(input, d.disk.GetPieceBytes, func(byteCount int) error {
		return d.disk.RunIO(byteCount, func() error { return d.writePiece(byteCount) })
	})
	if err == nil {
		d.staged.Store(id, state)
	}
	return err
}

func (d *stagingDatabase) CommitStaged(id uint64) error {
	state, isStaged := d.staged.LoadAndDelete(id)
	if !isStaged {
		return fs.ErrNotExist
	}
	d.setState(state.(databaseState))
	return nil
}
