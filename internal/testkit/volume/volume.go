// Package volume emulates the timing of a block device: the duration of a sync, and limits of IOPS and bandwidth. It
// stores nothing and imports no filesystem, so that the adapters of several filesystems can share one Volume.
//
// A write goes to the page cache and costs nothing until its file is synced or closed. Reads are always cached.
package volume

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/histogram"
)

const (
	blockBytes = 4 << 10
	// maxOperationBytes is the largest contiguous write that counts as one operation.
	maxOperationBytes = 256 << 10
	// maxQueuedBytes bounds what one sync has in the device's queue, so that a large one lets small ones pass.
	maxQueuedBytes = 1 << 20
	// burstDuration is the idle time whose unused capacity a volume keeps.
	burstDuration = 10 * time.Millisecond
)

// Config describes a volume. A zero field adds no delay.
type Config struct {
	// A sync takes from SyncDuration to SyncDuration+SyncJitter, after its data has passed the two limits.
	SyncDuration, SyncJitter            time.Duration
	OperationsPerSecond, BytesPerSecond float64
}

// Statistics are a volume's cumulative counts.
type Statistics struct {
	OperationCount, WrittenBytes int64
	// Lateness is the time by which each sync ended later than the model says.
	Lateness histogram.Histogram
}

// Volume is safe for concurrent use.
type Volume struct {
	config Config
	sleep  func(time.Duration)
	// sleepWithoutProcessor replaces sleep in SyncWithoutProcessor.
	sleepWithoutProcessor func(time.Duration)

	mutex                         sync.Mutex
	operationsFreeAt, bytesFreeAt time.Time
	statistics                    Statistics
}

// New returns an idle volume.
func New(config Config) *Volume {
	return &Volume{config: config, sleep: blockThread, sleepWithoutProcessor: blockThreadWithoutProcessor}
}

// NewVirtual is New for testing/synctest, whose clock does not advance during a system call.
func NewVirtual(config Config) *Volume {
	return &Volume{config: config, sleep: time.Sleep, sleepWithoutProcessor: time.Sleep}
}

// GetStatistics returns the counts so far.
func (v *Volume) GetStatistics() Statistics {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	statistics := v.statistics
	statistics.Lateness = statistics.Lateness.Clone()
	return statistics
}

// TakeLateness returns Statistics.Lateness, and resets it.
func (v *Volume) TakeLateness() (lateness histogram.Histogram) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	lateness, v.statistics.Lateness = v.statistics.Lateness, lateness
	return lateness
}

// reserveWrite queues byteCount contiguous bytes, and returns the time at which they have passed both limits.
func (v *Volume) reserveWrite(byteCount int64) time.Time {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now, operationCount := time.Now(), (byteCount+maxOperationBytes-1)/maxOperationBytes
	v.statistics.OperationCount += operationCount
	v.statistics.WrittenBytes += byteCount
	reserveCapacity := func(freeAt *time.Time, count int64, rate float64) time.Duration {
		if rate == 0 {
			return 0
		}
		delay := max(freeAt.Sub(now), -burstDuration) + time.Duration(float64(count)*float64(time.Second)/rate)
		*freeAt = now.Add(delay)
		return delay
	}
	return now.Add(max(0, reserveCapacity(&v.operationsFreeAt, operationCount, v.config.OperationsPerSecond),
		reserveCapacity(&v.bytesFreeAt, byteCount, v.config.BytesPerSecond)))
}

// writeExtents returns the time at which the last of extents has passed the limits. It waits for all but the last
// maxQueuedBytes.
func (v *Volume) writeExtents(extents []extent, sleep func(time.Duration)) time.Time {
	writtenAt, queuedBytes := time.Now(), int64(0)
	for _, e := range extents {
		for ; e.start < e.end; e.start += maxQueuedBytes {
			byteCount := min(e.end-e.start, maxQueuedBytes)
			if queuedBytes += byteCount; queuedBytes > maxQueuedBytes {
				sleep(time.Until(writtenAt))
				queuedBytes = byteCount
			}
			writtenAt = v.reserveWrite(byteCount)
		}
	}
	return writtenAt
}

func (v *Volume) syncExtents(extents []extent, syncStorage func() error, sleep func(time.Duration)) error {
	endAt := v.writeExtents(extents, sleep).Add(v.config.SyncDuration + rand.N(v.config.SyncJitter+1))
	err := syncStorage()
	sleep(time.Until(endAt))
	lateness := time.Since(endAt)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.statistics.Lateness.AddRequest(lateness, true)
	return err
}

// SyncDirectory is [File.Sync] for one block of metadata.
func (v *Volume) SyncDirectory(syncStorage func() error) error {
	return v.syncExtents([]extent{{0, blockBytes}}, syncStorage, v.sleep)
}

// extent is the half-open range of a file from start to end, which are multiples of blockBytes.
type extent struct{ start, end int64 }

// appendToUnion extends the last of extents if added starts within it or at its end, and otherwise appends added.
func appendToUnion(extents []extent, added extent) []extent {
	if count := len(extents); count > 0 && added.start >= extents[count-1].start && added.start <= extents[count-1].end {
		extents[count-1].end = max(extents[count-1].end, added.end)
		return extents
	}
	return append(extents, added)
}

// File holds the unsynced blocks of one open file. It is safe for concurrent use.
type File struct {
	volume *Volume
	mutex  sync.Mutex
	dirty  []extent
}

// NewFile returns a file of v without unsynced blocks.
func (v *Volume) NewFile() *File { return &File{volume: v} }

// RecordWrite marks the blocks that hold byteCount bytes from offset as unsynced.
func (f *File) RecordWrite(offset int64, byteCount int) {
	if byteCount == 0 {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end := offset + int64(byteCount) + blockBytes - 1
	f.dirty = appendToUnion(f.dirty, extent{offset - offset%blockBytes, end - end%blockBytes})
}

func (f *File) takeDirtyExtents() (merged []extent) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slices.SortFunc(f.dirty, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	for _, e := range f.dirty {
		merged = appendToUnion(merged, e)
	}
	f.dirty = f.dirty[:0]
	return merged
}

// Sync calls syncStorage, which syncs the real file, and returns its error once the volume would have synced the file.
// The two durations overlap, so the emulation is accurate while the real storage is the faster one.
func (f *File) Sync(syncStorage func() error) error {
	return f.volume.syncExtents(f.takeDirtyExtents(), syncStorage, f.volume.sleep)
}

// SyncWithoutProcessor is Sync for a file that tells Go's scheduler that a sync blocks.
func (f *File) SyncWithoutProcessor(syncStorage func() error) error {
	return f.volume.syncExtents(f.takeDirtyExtents(), syncStorage, f.volume.sleepWithoutProcessor)
}

// Close writes the unsynced blocks in the background.
func (f *File) Close() {
	if extents := f.takeDirtyExtents(); len(extents) > 0 {
		go f.volume.writeExtents(extents, time.Sleep)
	}
}
