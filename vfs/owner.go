package vfs

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// InheritOwner gives a file that root has just created on [OS] the owner and group of referencePath, so that a tool run
// as root leaves files that the service's user can open. It does nothing for another user or filesystem, or if
// referencePath is absent or belongs to root.
func InheritOwner(file File, referencePath string) error {
	created, isOSFile := file.(osFile)
	if !isOSFile || os.Geteuid() != 0 {
		return nil
	}
	var reference syscall.Stat_t
	if err := syscall.Stat(referencePath, &reference); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return newPathError("stat", referencePath, err)
	}
	if reference.Uid == 0 {
		return nil
	}
	err := created.Chown(int(reference.Uid), int(reference.Gid))
	// A service that itself runs as root may lack CAP_CHOWN, or a mapping for that user, and needs neither.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return errors.Join(err, created.File.Sync()) // fdatasync does not cover the owner
}
