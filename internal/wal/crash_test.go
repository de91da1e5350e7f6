package wal

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

var seedCount = flag.Uint64("wal.seeds", 8, "number of seeds for each randomized test")

func runSeeds(t *testing.T, count uint64, run func(*testing.T, *rand.Rand)) {
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			run(t, newRandom(seed))
		})
	}
}

// blockDestroyingFS models a disk on which an interrupted write leaves garbage in every block that it touches.
type blockDestroyingFS struct{ vfs.FS }

type blockDestroyingFile struct{ vfs.File }

func wrapSegmentFile(path string, open func(string) (vfs.File, error)) (vfs.File, error) {
	file, err := open(path)
	if err == nil && strings.Contains(path, segmentPrefix) {
		file = blockDestroyingFile{file}
	}
	return file, err
}

func (f blockDestroyingFS) Create(path string) (vfs.File, error) {
	return wrapSegmentFile(path, f.FS.Create)
}

func (f blockDestroyingFS) Open(path string) (vfs.File, error) {
	return wrapSegmentFile(path, f.FS.Open)
}

func (f blockDestroyingFile) WriteAt(data []byte, offset int64) (int, error) {
	start, end := offset-offset%testBlockBytes, roundUp(offset+int64(len(data)), testBlockBytes)
	if _, err := f.File.WriteAt(bytes.Repeat([]byte{0xa5}, int(end-start)), start); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// crashTest drives a log through random batches, I/O errors, process ends and power losses.
type crashTest struct {
	t      *testing.T
	random *rand.Rand
	memory *vfs.Memory
	log    *Log

	durable, pending *hostModel // pending differs from durable while pendingBatch is not known to be durable
	pendingBatch     *Batch

	staged           *stagedEntry // nil if no entry is staged
	stagedFrameCount int64
	segmentBytes     int // zero selects that of newTestOptions

	checksEveryStep bool
	reclaimsSpace   bool
	errorPercent    int
	inMaintain      bool
	stopPercent     int
	stopped         *vfs.Memory // the disk at the moment when the process ended, if it has
}

// runHook runs before each I/O step.
func (c *crashTest) runHook(vfs.Operation, string) error {
	if c.stopped == nil && c.random.IntN(100) < c.stopPercent {
		c.stopped = c.memory.Clone()
	}
	if c.stopped != nil {
		return syscall.EIO
	}
	if c.checksEveryStep {
		crashed := c.memory.Clone()
		crashed.Crash(c.random)
		log, host := openTestLog(c.t, newTestOptions(crashed, c.random))
		c.requireRecovered(log, host)
	}
	if c.inMaintain && c.random.IntN(4) == 0 { // this deadlocks if Maintain holds a lock that Write waits for
		c.inMaintain = false
		c.writeBatch()
		c.inMaintain = true
	}
	if c.stopped != nil || c.random.IntN(100) < c.errorPercent {
		return syscall.EIO
	}
	return nil
}

func (c *crashTest) requireRecovered(log *Log, host wire.StoredHost) *hostModel {
	if host.Loss != wire.LossNone {
		c.t.Fatalf("Loss is %d after a crash, expected none", host.Loss)
	}
	return requireOneOf(c.t, log, host, c.durable, c.pending)
}

func (c *crashTest) writeBatch() {
	if c.pendingBatch == nil {
		c.pendingBatch, c.pending = c.durable.generateBatch(c.random)
		if c.staged != nil {
			c.staged.extendBatch(c.random, c.pendingBatch, c.pending)
		}
	}
	if err := c.log.Write(c.pendingBatch); err == nil {
		if c.log.lastFrame.countFrameBytes()%testBlockBytes != 0 { // only a staged frame starts within a block
			c.stagedFrameCount++
		}
		c.durable, c.pendingBatch = c.pending, nil
	} else if c.errorPercent == 0 && c.stopped == nil {
		c.t.Fatal(err)
	}
}

// maxFaultyOpenCount bounds the consecutive attempts of Open with faults. Their expected number is exponential in the number
// of files, which interrupted starts raise. See journal/bugs/interrupted-starts-add-files.md.
const maxFaultyOpenCount = 2000

// reopenLog ends the process, possibly with a power loss, and opens the log until that succeeds.
func (c *crashTest) reopenLog() {
	errorPercent, stopPercent := c.errorPercent, c.stopPercent
	defer func() { c.errorPercent, c.stopPercent = errorPercent, stopPercent }()
	for attempt := 0; ; attempt++ {
		if attempt == maxFaultyOpenCount {
			c.errorPercent, c.stopPercent = 0, 0
		}
		if c.stopped != nil {
			c.memory, c.stopped = c.stopped, nil
		}
		if c.memory.CloseAll(); c.random.IntN(2) == 0 {
			c.memory.Crash(c.random)
		}
		options := newTestOptions(blockDestroyingFS{vfs.WithFaults(c.memory, c.runHook)}, c.random)
		options.SegmentBytes = cmp.Or(c.segmentBytes, options.SegmentBytes)
		options.RunConcurrently = newRandomOrderRunner(c.random)
		log, host, err := Open(options)
		if err != nil && !errors.Is(err, syscall.EIO) {
			c.t.Fatal(err)
		}
		if err == nil && c.stopped == nil {
			c.runWithoutFaults(func() { c.durable = c.requireRecovered(log, host) })
			c.log, c.pending, c.pendingBatch = log, c.durable, nil
			return
		}
	}
}

func (c *crashTest) runWithoutFaults(run func()) {
	checksEveryStep, errorPercent, stopPercent := c.checksEveryStep, c.errorPercent, c.stopPercent
	c.checksEveryStep, c.errorPercent, c.stopPercent = false, 0, 0
	run()
	c.checksEveryStep, c.errorPercent, c.stopPercent = checksEveryStep, errorPercent, stopPercent
}

func (c *crashTest) runSteps(stepCount int) {
	c.memory, c.durable = newTestMemory(), newHostModel()
	c.pending = c.durable
	c.reopenLog()
	maintainPercent := []int{0, 30, 100, 100, 100}[c.random.IntN(5)]
	for range stepCount {
		c.writeBatch()
		if c.reclaimsSpace {
			c.log.EndPeriod()
			c.log.PlanReclamation(Volume{IsScarce: c.random.IntN(2) == 0})
		}
		if c.random.IntN(100) < maintainPercent && (c.log.NeedsMaintenance() || c.random.IntN(10) == 0) {
			c.inMaintain = true
			if err := c.log.Maintain(); err != nil && !errors.Is(err, syscall.EIO) {
				c.t.Fatal(err)
			}
			c.inMaintain = false
		}
		switch choice := c.random.IntN(100); {
		case c.stopped != nil || choice == 0:
			c.reopenLog()
		case choice == 1:
			if err := c.log.Close(); err != nil && !errors.Is(err, syscall.EIO) {
				c.t.Fatal(err)
			}
			c.reopenLog()
		case choice < 10:
			c.runWithoutFaults(func() { require.NoError(c.t, c.durable.compareContent(c.log)) })
			requireConsistentAccounting(c.t, c.log)
		}
	}
}

// requireConsistentAccounting recomputes the live bytes of each segment, and checks that no file is unaccounted for.
func requireConsistentAccounting(t *testing.T, log *Log) {
	expected := map[*segment]int64{}
	for _, group := range log.index.groupList {
		expected[log.index.getSegment(group.stateOrdinal)] += groupStateBytes
		for _, live := range append([]extent{{location: group.snapshot}}, group.extents...) {
			if size := live.location.getSize(); size > 0 {
				expected[log.index.getSegment(live.location.ordinal)] += size
			}
		}
	}
	for _, actual := range log.index.segments {
		if actual.liveBytes != expected[actual] {
			t.Fatalf("segment %d has liveBytes %d, expected %d", actual.number, actual.liveBytes, expected[actual])
		}
	}
	fileCount := len(log.index.segments) + len(log.spares)
	for _, file := range log.files {
		if file.discarded || file == log.seals.unsealedFile {
			fileCount++
		}
	}
	if fileCount != len(log.files) {
		t.Fatalf("%d files are in use, spare or discarded, expected all %d", fileCount, len(log.files))
	}
}

// Catalog cases F13, F25, F28 (a) and F34.
func TestPowerLossAtEveryStepKeepsWrittenBatches(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		(&crashTest{t: t, random: random, checksEveryStep: true, errorPercent: random.IntN(2) * 2}).runSteps(120)
	})
}

// Catalog case F27: a failed sync leaves data that is readable after a process restart, but is not on the disk.
func TestErrorsAndRestartsKeepWrittenBatches(t *testing.T) {
	runSeeds(t, *seedCount*4, func(t *testing.T, random *rand.Rand) {
		(&crashTest{t: t, random: random, errorPercent: random.IntN(3), stopPercent: random.IntN(2)}).runSteps(300)
	})
}

func TestPowerLossWhileTheLogShrinksKeepsWrittenBatches(t *testing.T) {
	runSeeds(t, *seedCount, func(t *testing.T, random *rand.Rand) {
		(&crashTest{
			t: t, random: random, checksEveryStep: true, reclaimsSpace: true, errorPercent: random.IntN(2) * 2,
		}).runSteps(120)
	})
}

// The other crash tests use segments that never grow. Here spares are zero-filled in pieces, and then extended.
func TestPowerLossWhileSparesGrowKeepsWrittenBatches(t *testing.T) {
	memory := newTestMemory()
	openWithDefaults := func(filesystem *vfs.Memory) (*Log, wire.StoredHost) {
		options := newTestOptions(filesystem, newRandom(1))
		options.SegmentBytes, options.BlockBytes = 4*minSegmentBytes, 0
		return openTestLog(t, options)
	}
	log, _ := openWithDefaults(memory)
	for i, payloadBytes := range []int{100, 100, 60 << 10, 100, 200 << 10, 200 << 10} {
		lastIndex := uint64(i + 1)
		var batch Batch
		batch.AppendEntries(1, []wire.Entry{{Index: lastIndex, Term: 1, Data: make([]byte, payloadBytes)}}, 0)
		require.NoError(t, log.Write(&batch))
		for log.NeedsMaintenance() {
			require.NoError(t, log.Maintain())
			crashed := memory.Clone()
			crashed.Crash(nil)
			if _, host := openWithDefaults(crashed); host.Loss != wire.LossNone || host.Groups[0].LastIndex != lastIndex {
				t.Fatalf("after entry %d, recovery found loss %d and the groups %+v", lastIndex, host.Loss, host.Groups)
			}
		}
	}
	if size := log.spares[0].size; size <= minSegmentBytes {
		t.Errorf("the next spare has %d bytes, expected it to have grown", size)
	}
}
