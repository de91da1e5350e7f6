package pebblestore

import (
	"errors"
	"strconv"
	"sync/atomic"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

const (
	reserveDirectory = "reserve"
	reserveFileBytes = 4 << 20
)

// reserve keeps disk space in files without content. Without it, a host on a full volume could neither flush, which
// its log's compaction waits for, nor restart.
type reserve struct {
	directory       directory
	targetFileCount int
	// isComplete says that the reserve is known to have all its files.
	isComplete atomic.Bool
	// batchBytes counts the batches that were stored while the reserve was incomplete.
	batchBytes atomic.Uint64
	// semaphore is held during I/O, where waiting for a sync.Mutex would stop the clock of testing/synctest.
	semaphore chan struct{}
}

func isVolumeFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// runWrite calls write, which must be repeatable, and releases a file for each time that it finds the volume full.
// It leaves keptFileCount files.
func (r *reserve) runWrite(keptFileCount int, write func() error) error {
	for {
		if err := write(); !isVolumeFull(err) || !r.releaseFile(keptFileCount) {
			return err
		}
	}
}

func (r *reserve) releaseFile(keptFileCount int) (isReleased bool) {
	r.semaphore <- struct{}{}
	defer func() { <-r.semaphore }()
	r.isComplete.Store(false)
	d := r.directory
	names, err := d.fs.List(d.joinPath(reserveDirectory))
	if err != nil || len(names) <= keptFileCount || d.fs.Remove(d.joinPath(reserveDirectory, names[0])) != nil {
		return false
	}
	_ = d.syncEntries(reserveDirectory) // a journaling filesystem reuses the blocks only then; the write shows a failure
	return true
}

// refillFiles adds missing files while the volume keeps at least as much free space as the reserve holds. The host's log
// may share the volume, and cannot release them. If any is left out, the next call tries again.
func (r *reserve) refillFiles() { r.refillToCover(0) }

// recordBatch keeps an incomplete reserve as large as the next flush. Otherwise the host's log could take that space, and
// would then wait for the flush for good.
func (r *reserve) recordBatch(byteCount int, flusher *flusher) {
	if !r.isComplete.Load() && r.batchBytes.Add(uint64(byteCount))%reserveFileBytes < uint64(byteCount) {
		r.refillToCover(flusher.countPendingBytes() + 2*reserveFileBytes) // until the next call, and for the manifest
	}
}

// refillToCover is refillFiles, but leaves only the size of one file free for the first requiredBytes.
func (r *reserve) refillToCover(requiredBytes uint64) {
	if r.isComplete.Load() {
		return
	}
	r.semaphore <- struct{}{}
	defer func() { <-r.semaphore }()
	missingPaths := r.listMissingPaths()
	heldBytes := r.countHeldBytes(missingPaths)
	for _, path := range missingPaths {
		usage, err := r.directory.fs.GetDiskUsage(r.directory.path)
		if errors.Is(err, pebblevfs.ErrUnsupported) {
			break
		}
		keptFreeBytes := heldBytes + reserveFileBytes
		if heldBytes < requiredBytes {
			keptFreeBytes = reserveFileBytes
		}
		if heldBytes += reserveFileBytes; err != nil || usage.AvailBytes < keptFreeBytes+reserveFileBytes || r.createFile(path) != nil {
			return
		}
	}
	r.isComplete.Store(true)
}

func (r *reserve) measureHeldBytes() uint64 {
	if r.isComplete.Load() {
		return r.countHeldBytes(nil)
	}
	return r.countHeldBytes(r.listMissingPaths())
}

func (r *reserve) countHeldBytes(missingPaths []string) uint64 {
	return uint64(r.targetFileCount-len(missingPaths)) * reserveFileBytes
}

func (r *reserve) listMissingPaths() (paths []string) {
	for number := range r.targetFileCount {
		path := r.directory.joinPath(reserveDirectory, strconv.Itoa(number))
		if info, err := r.directory.fs.Stat(path); err == nil {
			// A copy of the directory has the files, but not their blocks.
			if status, hasBlocks := info.Sys().(*syscall.Stat_t); !hasBlocks || status.Blocks > 0 {
				continue
			}
		}
		paths = append(paths, path)
	}
	return paths
}

func (r *reserve) createFile(path string) error {
	d := r.directory
	if err := d.fs.MkdirAll(d.joinPath(reserveDirectory), 0o755); err != nil {
		return err
	}
	file, err := d.fs.Create(path, pebblevfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(file.Preallocate(0, reserveFileBytes), file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(path))
	}
	return nil
}
