package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// appendedFiles holds the paths of the logs and manifests that Pebble has created, and has not removed. Its writes and syncs
// still succeed after another program has deleted such a file.
type appendedFiles struct{ paths sync.Map }

func isLogFile(path string) bool { return strings.HasSuffix(path, ".log") }

func (a *appendedFiles) addPath(path string) {
	if isLogFile(path) || strings.HasPrefix(filepath.Base(path), manifestPrefix) {
		a.paths.Store(path, nil)
	}
}

// checkAppendedFiles flushes the memtables if a log has been deleted, so that its batches are durable. It fails if a manifest has.
func (d *Database) checkAppendedFiles() error {
	paths := &d.appendedFiles.paths
	for key := range paths.Range {
		path, _ := key.(string)
		_, err := d.directory.fs.Stat(path)
		if _, isExpected := paths.Load(path); err == nil || !isExpected {
			continue
		}
		if !errors.Is(err, fs.ErrNotExist) || !isLogFile(path) {
			return fmt.Errorf("check the files of the database: %w", err)
		}
		guard.GetDefaultLogger().Warn("a log file of the database has been deleted, so its content is being flushed", "path", path)
		if err := d.pebble.Flush(); err != nil {
			return err
		}
		paths.Delete(path)
	}
	return nil
}
