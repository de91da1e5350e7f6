package guard

import (
	"io"

	"github.com/lorimer-scheduling/termraft/vfs"
)

// WrapFS returns a filesystem whose operations fail with an error if inner panics or exits. It returns vfs.OS as it is.
func WrapFS(inner vfs.FS) vfs.FS {
	if inner == vfs.OS() {
		return inner
	}
	return filesystem{inner}
}

type filesystem struct{ inner vfs.FS }

func callWithPath[T any](operation func(string) (T, error), path string) (T, error) {
	return CallForValue(func() (T, error) { return operation(path) })
}

func openFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	inner, err := callWithPath(open, path)
	if err != nil {
		return nil, err
	}
	return file{inner}, nil
}

func (f filesystem) Create(path string) (vfs.File, error) { return openFile(f.inner.Create, path) }

func (f filesystem) Open(path string) (vfs.File, error) { return openFile(f.inner.Open, path) }

func (f filesystem) OpenReadOnly(path string) (vfs.File, error) {
	return openFile(f.inner.OpenReadOnly, path)
}

func (f filesystem) Stat(path string) (vfs.FileInfo, error) { return callWithPath(f.inner.Stat, path) }

func (f filesystem) Rename(oldPath, newPath string) error {
	return Call(func() error { return f.inner.Rename(oldPath, newPath) })
}

func (f filesystem) Remove(path string) error {
	return Call(func() error { return f.inner.Remove(path) })
}

func (f filesystem) MakeDirectory(path string) error {
	return Call(func() error { return f.inner.MakeDirectory(path) })
}

func (f filesystem) ListDirectory(path string) ([]string, error) {
	return callWithPath(f.inner.ListDirectory, path)
}

func (f filesystem) SyncDirectory(path string) error {
	return Call(func() error { return f.inner.SyncDirectory(path) })
}

func (f filesystem) LockDirectory(path string) (io.Closer, error) {
	inner, err := callWithPath(f.inner.LockDirectory, path)
	if err != nil {
		return nil, err
	}
	return lock{inner}, nil
}

// SupportsConcurrentSyncs implements vfs.ConcurrentSyncer. A panic counts as false.
func (f filesystem) SupportsConcurrentSyncs() bool {
	isSupported, _ := CallForValue(func() (bool, error) { return vfs.SupportsConcurrentSyncs(f.inner), nil })
	return isSupported
}

// MeasureSpace implements vfs.SpaceMeasurer.
func (f filesystem) MeasureSpace(path string) (vfs.Space, error) {
	return CallForValue(func() (vfs.Space, error) { return vfs.MeasureSpace(f.inner, path) })
}

type lock struct{ inner io.Closer }

func (l lock) Close() error { return Call(l.inner.Close) }

type file struct{ inner vfs.File }

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	return CallForValue(func() (int, error) { return f.inner.ReadAt(buffer, offset) })
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	return CallForValue(func() (int, error) { return f.inner.WriteAt(data, offset) })
}

func (f file) Truncate(size int64) error {
	return Call(func() error { return f.inner.Truncate(size) })
}

func (f file) Sync() error { return Call(f.inner.Sync) }

func (f file) Close() error { return Call(f.inner.Close) }
