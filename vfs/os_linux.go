package vfs

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

func (f osFile) Sync() error {
	for {
		err := unix.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return newPathError("fdatasync", f.Name(), err)
		}
	}
}

func (osFS) Stat(path string) (FileInfo, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status); err != nil {
		return FileInfo{}, newPathError("statx", path, err)
	}
	info := FileInfo{
		Size:             int64(status.Size),
		Identity:         Identity{Inode: status.Ino},
		ModificationTime: convertTimestamp(status.Mtime),
		IsDirectory:      status.Mode&unix.S_IFMT == unix.S_IFDIR,
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		info.Identity.BirthTime = convertTimestamp(status.Btime)
	}
	return info, nil
}

func convertTimestamp(timestamp unix.StatxTimestamp) int64 {
	return timestamp.Sec*int64(time.Second) + int64(timestamp.Nsec)
}
