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

// prepareManifest must precede a writable open, which deletes unlistedTables.
func (d directory) prepareManifest(unlistedTables []string) error {
	manifest, err := d.checkManifest()
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return nil
	case err != nil:
		return err
	case manifest.hasLostRecords && len(unlistedTables) > 0:
		return d.keepUnlistedTables(manifest.path, unlistedTables)
	case manifest.hasUncommittedRecords:
		return d.commitManifest(manifest)
	}
	return nil
}

// keepUnlistedTables quarantines names. Pebble takes a damaged or lost record for an unfinished write, but the host may have
// compacted its log behind that record's tables.
func (d directory) keepUnlistedTables(manifestPath string, names []string) error {
	target := d.getChild(makeQuarantinedName())
	guard.GetDefaultLogger().Warn("the last record of the manifest is damaged or lost, so the tables that the others do not list are "+
		"being quarantined; delete them once all groups serve", "directory", target.path)
	if err := target.ensureExists(); err != nil {
		return err
	}
	err := pebblevfs.LinkOrCopy(d.fs, manifestPath, target.joinPath(d.fs.PathBase(manifestPath)))
	for _, name := range names {
		err = errors.Join(err, d.fs.Rename(d.joinPath(name), target.joinPath(name)))
	}
	return errors.Join(err, target.syncEntries(), d.syncEntries())
}

// manifestState describes the current manifest. Neither flag is set if it ends with a torn write.
type manifestState struct {
	path              string
	number, byteCount int64
	// hasLostRecords says that a record is damaged or missing on which Pebble may have acted.
	hasLostRecords bool
	// hasUncommittedRecords says that all records are whole, and that the committed size does not cover them.
	hasUncommittedRecords bool
}

func (d directory) checkManifest() (manifest manifestState, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return manifest, err
	} else if !hasManifestMarker(names) {
		return manifest, pebble.ErrDBDoesNotExist
	}
	description, err := pebble.Peek(d.path, d.fs)
	if err != nil {
		return manifest, err
	}
	manifest.path = description.ManifestFilename
	manifest.number, _ = parseManifestNumber(d.fs.PathBase(manifest.path))
	file, err := d.fs.Open(manifest.path)
	if err != nil {
		return manifest, err
	}
	defer func() { _ = file.Close() }() // it is read-only
	info, err := file.Stat()
	if err != nil {
		return manifest, err
	}
	manifest.byteCount = info.Size()
	committedBytes := findCommittedSize(names, manifest.number)
	isDamaged, err := hasDamagedRecord(io.NewSectionReader(file, 0, manifest.byteCount))
	switch {
	case err != nil:
	case manifest.byteCount < committedBytes || isDamaged && committedBytes == 0:
		manifest.hasLostRecords = true
	case isDamaged:
		manifest.hasLostRecords, err = hasDamagedRecord(io.NewSectionReader(file, 0, committedBytes))
	default:
		manifest.hasUncommittedRecords = manifest.byteCount > committedBytes
	}
	return manifest, err
}

func hasDamagedRecord(input io.Reader) (isDamaged bool, err error) {
	for records := record.NewReader(input, 0); err == nil; {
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
