package vfs

import "io"

// Operation is the kind of a filesystem call.
type Operation string

// The operations that a Hook observes. Closing a file or a lock is not one, so that resources are always released.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationStat          Operation = "stat"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationMakeDirectory Operation = "make directory"
	OperationListDirectory Operation = "list directory"
	OperationSyncDirectory Operation = "sync directory"
	OperationLockDirectory Operation = "lock directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
)

// Hook runs before an operation, on the caller's goroutine, and may block. If it returns an error, the operation is
// not performed and fails with an error that wraps it. For a rename, path is the old path.
type Hook func(operation Operation, path string) error

// WithFaults returns a filesystem that calls hook before each operation on inner. If inner is a Memory, a sync that
// hook fails also loses the file's unsynced writes, as described at Memory.FailNextSync.
func WithFaults(inner FS, hook Hook) FS { return &faultFS{inner: inner, hook: hook} }

type faultFS struct {
	inner FS
	hook  Hook
}

func (f *faultFS) callHook(operation Operation, path string) error {
	if err := f.hook(operation, path); err != nil {
		return newPathError(string(operation), path, err)
	}
	return nil
}

func (f *faultFS) openFile(operation Operation, path string, open func(string) (File, error)) (File, error) {
	if err := f.callHook(operation, path); err != nil {
		return nil, err
	}
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &faultFile{File: file, fs: f, path: path}, nil
}

func (f *faultFS) changePath(operation Operation, path string, change func(string) error) error {
	if err := f.callHook(operation, path); err != nil {
		return err
	}
	return change(path)
}

func (f *faultFS) Create(path string) (File, error) {
	return f.openFile(OperationCreate, path, f.inner.Create)
}

func (f *faultFS) Open(path string) (File, error) {
	return f.openFile(OperationOpen, path, f.inner.Open)
}

func (f *faultFS) OpenReadOnly(path string) (File, error) {
	return f.openFile(OperationOpen, path, f.inner.OpenReadOnly)
}

func (f *faultFS) Stat(path string) (FileInfo, error) {
	if err := f.callHook(OperationStat, path); err != nil {
		return FileInfo{}, err
	}
	return f.inner.Stat(path)
}

func (f *faultFS) Rename(oldPath, newPath string) error {
	if err := f.callHook(OperationRename, oldPath); err != nil {
		return err
	}
	return f.inner.Rename(oldPath, newPath)
}

func (f *faultFS) Remove(path string) error {
	return f.changePath(OperationRemove, path, f.inner.Remove)
}

func (f *faultFS) MakeDirectory(path string) error {
	return f.changePath(OperationMakeDirectory, path, f.inner.MakeDirectory)
}

func (f *faultFS) SyncDirectory(path string) error {
	return f.changePath(OperationSyncDirectory, path, f.inner.SyncDirectory)
}

func (f *faultFS) ListDirectory(path string) ([]string, error) {
	if err := f.callHook(OperationListDirectory, path); err != nil {
		return nil, err
	}
	return f.inner.ListDirectory(path)
}

func (f *faultFS) LockDirectory(path string) (io.Closer, error) {
	if err := f.callHook(OperationLockDirectory, path); err != nil {
		return nil, err
	}
	return f.inner.LockDirectory(path)
}

type faultFile struct {
	File
	fs   *faultFS
	path string
}

func (f *faultFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.fs.callHook(OperationRead, f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *faultFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.callHook(OperationWrite, f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultFile) Truncate(size int64) error {
	if err := f.fs.callHook(OperationTruncate, f.path); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (f *faultFile) Sync() error {
	if err := f.fs.callHook(OperationSync, f.path); err != nil {
		f.dropUnsyncedWrites()
		return err
	}
	return f.File.Sync()
}

func (f *faultFile) dropUnsyncedWrites() {
	if file, ok := f.File.(interface{ dropUnsyncedWrites() }); ok {
		file.dropUnsyncedWrites()
	}
}
