//go:build linux

package systems

import (
	"sync/atomic"

	"github.com/lni/vfs"

	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// mountDragonboatVolume returns the operating system's filesystem with the timing of device, which may be nil.
func mountDragonboatVolume(device *volume.Volume) vfs.FS {
	if device == nil {
		return vfs.Default
	}
	// dragonboat accepts a wrapper only of the type ErrorFS.
	return vfs.Wrap(dragonboatVolumeFS{vfs.Default, device}, disabledInjector{})
}

type disabledInjector struct{}

func (disabledInjector) MaybeError(vfs.Op) error { return nil }

type dragonboatVolumeFS struct {
	vfs.FS
	device *volume.Volume
}

func (v dragonboatVolumeFS) Create(name string) (vfs.File, error) {
	return v.wrapFile(v.FS.Create(name))
}

func (v dragonboatVolumeFS) OpenDir(name string) (vfs.File, error) {
	return v.wrapFile(v.FS.OpenDir(name))
}

func (v dragonboatVolumeFS) OpenForAppend(name string) (vfs.File, error) {
	return v.wrapFile(v.FS.OpenForAppend(name))
}

func (v dragonboatVolumeFS) ReuseForWrite(oldName, name string) (vfs.File, error) {
	return v.wrapFile(v.FS.ReuseForWrite(oldName, name))
}

func (v dragonboatVolumeFS) wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &dragonboatVolumeFile{File: inner, blocks: v.device.NewFile()}, nil
}

type dragonboatVolumeFile struct {
	vfs.File
	blocks *volume.File
	offset atomic.Int64 // of the next Write
}

func (f *dragonboatVolumeFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.blocks.RecordWrite(f.offset.Add(int64(count))-int64(count), count)
	return count, err
}

func (f *dragonboatVolumeFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.blocks.RecordWrite(offset, count)
	return count, err
}

func (f *dragonboatVolumeFile) Sync() error { return f.blocks.Sync(f.File.Sync) }

func (f *dragonboatVolumeFile) Close() error {
	f.blocks.Close()
	return f.File.Close()
}
