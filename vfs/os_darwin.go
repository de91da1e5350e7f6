package vfs

import "golang.org/x/sys/unix"

// canCopyBirthTime is true because setattrlist sets a birth time, and the system's copy tools use it.
const canCopyBirthTime = true

// errCorruptMetadata is EIO because macOS has no EUCLEAN.
const errCorruptMetadata = unix.EIO

// osFile inherits Sync from os.File, which issues F_FULLFSYNC on macOS.

func (osFS) Stat(path string) (FileInfo, error) {
	var status unix.Stat_t
	err := runAt("stat", path, func(directory int, name string) error { return unix.Fstatat(directory, name, &status, 0) })
	if err != nil {
		return FileInfo{}, err
	}
	return FileInfo{
		Size:             status.Size,
		Identity:         Identity{Inode: status.Ino, BirthTime: status.Btim.Nano()},
		ModificationTime: status.Mtim.Nano(),
		IsDirectory:      status.Mode&unix.S_IFMT == unix.S_IFDIR,
		IsSparse:         status.Blocks*statBlockBytes < status.Size,
	}, nil
}

// openSynchronousOSFile does not use O_DSYNC, which on macOS leaves the data in the drive's cache.
func openSynchronousOSFile(path string) (File, error) { return openSyncingFile(OS(), path) }

func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }
