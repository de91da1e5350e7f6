package vfs

import (
	"errors"

	"golang.org/x/sys/unix"
)

// statBlockBytes is the unit of the block count of a file.
const statBlockBytes = 512

// Space describes a volume.
type Space struct {
	// FreeBytes is what an unprivileged process can still allocate, out of CapacityBytes.
	FreeBytes, CapacityBytes int64
	// Volume differs between the volumes of one FS. One with a single volume leaves it zero.
	Volume uint64
}

// SpaceMeasurer is an optional interface of an FS. Without it, a host reserves no disk space, and learns that the
// volume is full only from a failed write. An FS that wraps another implements it by calling [MeasureSpace].
type SpaceMeasurer interface {
	// MeasureSpace describes the volume that holds the directory at path. If that has no known capacity, the error
	// wraps errors.ErrUnsupported.
	MeasureSpace(path string) (Space, error)
}

// MeasureSpace calls the method of [SpaceMeasurer], or returns errors.ErrUnsupported if filesystem lacks it.
func MeasureSpace(filesystem FS, path string) (Space, error) {
	if measurer, isMeasurer := filesystem.(SpaceMeasurer); isMeasurer {
		return measurer.MeasureSpace(path)
	}
	return Space{}, errors.ErrUnsupported
}

func (osFS) MeasureSpace(path string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Space{}, newPathError("statfs", path, err)
	}
	blockBytes := getBlockBytes(&status)
	space := Space{FreeBytes: int64(status.Bavail * blockBytes), CapacityBytes: int64(status.Blocks * blockBytes)}
	if space.CapacityBytes <= 0 || space.FreeBytes < 0 { // a volume without a limit reports zero, or overflows
		return Space{}, errors.ErrUnsupported
	}
	var file unix.Stat_t
	if err := unix.Stat(path, &file); err != nil {
		return Space{}, newPathError("stat", path, err)
	}
	space.Volume = uint64(file.Dev) //nolint:unconvert // its type depends on the platform
	return space, nil
}

func (f *faultFS) MeasureSpace(path string) (Space, error) { return MeasureSpace(f.inner, path) }

// MeasureSpace implements SpaceMeasurer. It returns errors.ErrUnsupported unless SetCapacity has set a limit.
func (m *Memory) MeasureSpace(string) (Space, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.capacityBytes == 0 {
		return Space{}, errors.ErrUnsupported
	}
	return Space{FreeBytes: max(m.capacityBytes-m.countUsedBytes(), 0), CapacityBytes: m.capacityBytes}, nil
}

// allocator is a File that may be able to occupy disk space without writing it.
type allocator interface {
	allocateRange(offset, byteCount int64) error
}

func allocateRange(file File, offset, byteCount int64) error {
	if native, isAllocator := file.(allocator); isAllocator {
		return native.allocateRange(offset, byteCount)
	}
	return errors.ErrUnsupported
}

func (f *faultFile) allocateRange(offset, byteCount int64) error {
	if err := f.fs.callHook(OperationWrite, f.path); err != nil {
		return err
	}
	return allocateRange(f.File, offset, byteCount)
}

// ExtendFile appends byteCount zeros to a file of size bytes. Unlike those of File.Truncate, they occupy disk space.
func ExtendFile(file File, size, byteCount int64) error {
	if err := allocateRange(file, size, byteCount); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	const pieceBytes = 1 << 20
	zeros := make([]byte, min(byteCount, pieceBytes))
	for offset := int64(0); offset < byteCount; offset += pieceBytes {
		if _, err := (syncingFile{file}).WriteAt(zeros[:min(byteCount-offset, pieceBytes)], size+offset); err != nil {
			return err
		}
	}
	return nil
}
