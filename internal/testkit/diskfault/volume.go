package diskfault

import (
	"path/filepath"

	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// MountVolume returns inner with the timing of device.
func MountVolume(inner vfs.FS, device *volume.Volume) vfs.FS { return volumeFS{inner, device} }

type volumeFS struct {
	vfs.FS
	device *volume.Volume
}

func (v volumeFS) Create(path string) (vfs.File, error) { return v.openFile(v.FS.Create, path) }

func (v volumeFS) Open(path string) (vfs.File, error) { return v.openFile(v.FS.Open, path) }

func (v volumeFS) SyncDirectory(path string) error {
	return v.device.SyncDirectory(func() error { return v.FS.SyncDirectory(path) })
}

func (v volumeFS) MeasureSpace(path string) (vfs.Space, error) { return vfs.MeasureSpace(v.FS, path) }

func (v volumeFS) SupportsConcurrentSyncs() bool { return SupportsConcurrentSyncs(v.FS) }

// SupportsConcurrentSyncs is vfs.SupportsConcurrentSyncs. The benchmarks also compile this package with earlier releases.
func SupportsConcurrentSyncs(filesystem vfs.FS) bool {
	syncer, isSyncer := filesystem.(interface{ SupportsConcurrentSyncs() bool })
	return isSyncer && syncer.SupportsConcurrentSyncs()
}

func (v volumeFS) openFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	inner, err := open(path)
	// The reserve is allocated without a write, but a wrapper would hide that ability, and get megabytes of zeros.
	if err != nil || filepath.Base(path) == "reserve" {
		return inner, err
	}
	return volumeFile{inner, v.device.NewFile()}, nil
}

type volumeFile struct {
	vfs.File
	blocks *volume.File
}

func (f volumeFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.blocks.RecordWrite(offset, count)
	return count, err
}

func (f volumeFile) Sync() error {
	return f.blocks.SyncWithoutProcessor(f.File.Sync) // as vfs.OS does
}

func (f volumeFile) Close() error {
	f.blocks.Close()
	return f.File.Close()
}
