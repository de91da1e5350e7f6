package pebblestore

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// findUnlistedTables returns the tables and blob files among names that the manifest of source, which is read-only, lacks.
func findUnlistedTables(source *pebble.DB, names []string) []string {
	isListed, version := map[string]bool{}, source.DebugCurrentVersion()
	for level := range version.Levels {
		for table := range version.Levels[level].All() {
			isListed[table.TableBacking.DiskFileNum.String()+".sst"] = true
		}
	}
	for file := range version.BlobFiles.All() {
		isListed[file.Physical.FileNum.String()+".blob"] = true
	}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isTableFile(name) || isListed[name] })
}

// keepUnlistedTables quarantines names, which a writable open would delete, if the manifest's last record is damaged
// or lost. Pebble takes that for an unfinished write, but it may have been synced, and the host's log compacted behind its tables.
func (d directory) keepUnlistedTables(names []string) error {
	if len(names) == 0 {
		return nil
	}
	manifestPath, isIncomplete, err := d.checkManifest()
	if !isIncomplete {
		return err
	}
	target := d.getChild(makeQuarantinedName())
	guard.GetDefaultLogger().Warn("the last record of the manifest is incomplete, damaged or lost, so the tables that the others do not list are "+
		"being quarantined; delete them once all groups serve", "directory", target.path)
	if err := target.ensureExists(); err != nil {
		return err
	}
	err = pebblevfs.LinkOrCopy(d.fs, manifestPath, target.joinPath(d.fs.PathBase(manifestPath)))
	for _, name := range names {
		err = errors.Join(err, d.fs.Rename(d.joinPath(name), target.joinPath(name)))
	}
	return errors.Join(err, target.syncEntries(), d.syncEntries())
}

// checkManifest finds the current manifest, and reports whether its last record is damaged or lost.
func (d directory) checkManifest() (path string, isIncomplete bool, err error) {
	description, err := pebble.Peek(d.path, d.fs)
	if err != nil {
		return "", false, err
	}
	path = description.ManifestFilename
	isDamaged, err := hasDamagedRecord(d.fs, path)
	isShortened, sizeErr := d.hasLostRecords(path)
	return path, isDamaged || isShortened, errors.Join(err, sizeErr)
}

func hasDamagedRecord(filesystem pebblevfs.FS, path string) (isDamaged bool, err error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // it is read-only
	for records := record.NewReader(file, 0); err == nil; {
		var content io.Reader
		if content, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, content)
		}
	}
	if isDamaged = record.IsInvalidRecord(err); isDamaged || errors.Is(err, io.EOF) {
		err = nil
	}
	return isDamaged, err
}
