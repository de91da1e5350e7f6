package vfs

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft/internal/yield"
)

// canCopyBirthTime is false because Linux has no call that sets a birth time.
const canCopyBirthTime = false

const errCorruptMetadata = unix.EUCLEAN

func (f osFile) Sync() error { return f.runSystemCall("fdatasync", yield.SyncDescriptor) }

func (f osFile) allocateRange(offset, byteCount int64) error {
	return f.runSystemCall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, 0, offset, byteCount)
	})
}

func (f osFile) runSystemCall(name string, call func(descriptor int) error) error {
	if err := useDescriptor(f.File, call); err != nil {
		return newPathError(name, f.Name(), err)
	}
	return nil
}

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

// synchronousOSFile is a file whose writes wait for the disk.
type synchronousOSFile struct{ osFile }

func openSynchronousOSFile(path string) (File, error) {
	file, err := openOSFile(path, os.O_RDWR|unix.O_DSYNC)
	if err != nil {
		return nil, err
	}
	return synchronousOSFile{file.(osFile)}, nil
}

func (osFS) Stat(path string) (FileInfo, error) {
	var status unix.Statx_t
	err := runAt("statx", path, func(directory int, name string) error {
		return unix.Statx(directory, name, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	})
	if err != nil {
		return FileInfo{}, err
	}
	info := FileInfo{
		Size:             int64(status.Size),
		Identity:         Identity{Inode: status.Ino},
		ModificationTime: convertTimestamp(status.Mtime),
		IsDirectory:      status.Mode&unix.S_IFMT == unix.S_IFDIR,
		IsSparse:         status.Blocks*statBlockBytes < status.Size,
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity.BirthTime = convertTimestamp(status.Btime)
	}
	if info.Identity.BirthTime == 0 && !info.IsDirectory {
		if info.Identity, err = readIdentityWithoutBirthTime(path, status.Ino); err != nil {
			return FileInfo{}, newPathError("read identity of", path, err)
		}
	}
	return info, nil
}

// constantGeneration makes inode numbers count on a filesystem that stores them but reports no generation, such as NFS.
const constantGeneration = 1

func readIdentityWithoutBirthTime(path string, inode uint64) (Identity, error) {
	generation, err := readInodeGeneration(path)
	if err != nil || generation != 0 {
		return Identity{Inode: inode, BirthTime: int64(generation)}, err
	}
	// gVisor, which reports 9P, and FUSE by default number inodes in the order of access.
	var status unix.Statfs_t
	err = unix.Statfs(path, &status)
	if err != nil || status.Type == unix.V9FS_MAGIC || status.Type == unix.FUSE_SUPER_MAGIC {
		return Identity{}, err
	}
	return Identity{Inode: inode, BirthTime: constantGeneration}, nil
}

// getVersionRequest is FS_IOC_GETVERSION, which differs from FS_IOC_GETFLAGS in its type byte alone.
const getVersionRequest = unix.FS_IOC_GETFLAGS&^0xff00 | 'v'<<8

// readInodeGeneration returns the number that changes whenever an inode is reused, or zero if the filesystem has none.
func readInodeGeneration(path string) (uint32, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	generation, err := unix.IoctlGetInt(descriptor, getVersionRequest)
	if errors.Is(err, unix.ENOTTY) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINVAL) {
		generation, err = 0, nil
	}
	return uint32(generation), errors.Join(err, unix.Close(descriptor))
}

func convertTimestamp(timestamp unix.StatxTimestamp) int64 {
	return timestamp.Sec*int64(time.Second) + int64(timestamp.Nsec)
}
