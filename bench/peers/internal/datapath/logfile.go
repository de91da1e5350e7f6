//go:build linux

package datapath

import (
	"log"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

const (
	logFileBytes = 32 << 20
	// pageBytes is the unit of preallocation. Larger writes create large page-cache folios, and the kernel then accounts
	// a whole folio as dirty for each small write.
	pageBytes = 4 << 10
)

// LogFile is a preallocated file that is overwritten cyclically, so that a sync changes no metadata. It has the write
// cost of a log, but no checksums and no recovery.
type LogFile struct {
	file   *os.File
	offset int64
	// blocks is nil without an emulated volume.
	blocks *volume.File
}

// CreateLogFile creates the log in directory, and writes all of its blocks. device may be nil.
func CreateLogFile(directory string, device *volume.Volume) (*LogFile, error) {
	file, err := os.Create(filepath.Join(directory, "log"))
	if err != nil {
		return nil, err
	}
	zeros := make([]byte, pageBytes)
	for range logFileBytes / pageBytes {
		if _, err := file.Write(zeros); err != nil {
			return nil, err
		}
	}
	logFile := &LogFile{file: file}
	if device != nil {
		logFile.blocks = device.NewFile()
	}
	return logFile, file.Sync()
}

func (l *LogFile) syncStorage() error { return unix.Fdatasync(int(l.file.Fd())) }

// syncWrite makes the byteCount bytes at l.offset durable.
func (l *LogFile) syncWrite(byteCount int) error {
	if l.blocks == nil {
		return l.syncStorage()
	}
	l.blocks.RecordWrite(l.offset, byteCount)
	return l.blocks.Sync(l.syncStorage)
}

// WriteDurably appends data and calls fdatasync. An I/O error terminates the process.
func (l *LogFile) WriteDurably(data []byte) {
	if l.offset+int64(len(data)) > logFileBytes {
		l.offset = 0
	}
	if _, err := l.file.WriteAt(data, l.offset); err != nil {
		log.Fatalf("write %d bytes at offset %d: %v", len(data), l.offset, err)
	}
	if err := l.syncWrite(len(data)); err != nil {
		log.Fatalf("fdatasync %s: %v", l.file.Name(), err)
	}
	l.offset += int64(len(data))
}
