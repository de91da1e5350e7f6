package pebblestore

import (
	"strings"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// failureFS fails the database at the first error of Pebble's own log, before Pebble sees it. Pebble would end some of
// those with a fatal error of the runtime, which names no cause. It retries the writes of its other files by itself.
type failureFS struct {
	pebblevfs.FS
	database *Database
}

// Create implements pebblevfs.FS.
func (fs failureFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.watchFile(name, file, err)
}

// ReuseForWrite implements pebblevfs.FS.
func (fs failureFS) ReuseForWrite(oldName, name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	file, err := fs.FS.ReuseForWrite(oldName, name, category)
	return fs.watchFile(name, file, err)
}

func (fs failureFS) watchFile(name string, file pebblevfs.File, err error) (pebblevfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return logFile{File: file, database: fs.database}, nil
}

type logFile struct {
	pebblevfs.File
	database *Database
}

func (f logFile) checkResult(err error) error {
	if err != nil {
		return f.database.recordFailure(err)
	}
	return nil
}

// Write implements io.Writer.
func (f logFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.checkResult(err)
}

// Sync implements pebblevfs.File.
func (f logFile) Sync() error { return f.checkResult(f.File.Sync()) }

// SyncData implements pebblevfs.File.
func (f logFile) SyncData() error { return f.checkResult(f.File.SyncData()) }
