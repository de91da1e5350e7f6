package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// After a loss, the files that the log no longer uses may hold the last copy of committed entries. They are renamed, and the
// manifest names their groups. See journal/bugs/start-deletes-the-quarantine.md.
const quarantinePrefix = "quarantined-"

// disposeOfUnlistedFiles deletes the segment files that the metadata does not list. After a loss it quarantines them
// instead, and stores the groups that recovery has found in them and in the damaged files.
func (l *Log) disposeOfUnlistedFiles(r *recovery) error {
	var names []string
	for _, number := range r.listing.takeUnlistedFiles(r.files) {
		// The files of an unfinished rebuild repeat the damaged log. Kept, they would fill the volume in a restart loop.
		if r.getLoss() != wire.LossNone && !r.quarantine.isRebuildFile(number) {
			names = append(names, formatSegmentName(number))
		} else if err := l.directory.removeIfPresent(formatSegmentName(number)); err != nil {
			return err
		}
	}
	if r.getLoss() == wire.LossNone {
		return nil
	}
	if r.detectedLoss != wire.LossNone {
		if _, err := l.RemoveReleasedFiles(); err != nil {
			return err
		}
	}
	var firstRebuildFile uint64
	if r.detectedLoss == wire.LossDamaged {
		firstRebuildFile = l.lastFileNumber + 1
	}
	return l.quarantineFiles(names, r.quarantine.Groups, firstRebuildFile)
}

// QuarantineFiles renames the files at paths, and keeps them until all of groups have been released. The paths are
// relative to the data directory, and have the same parent.
func (l *Log) QuarantineFiles(paths []string, groups []QuarantinedGroup) error {
	return l.quarantineFiles(paths, groups, 0)
}

func (l *Log) quarantineFiles(paths []string, groups []QuarantinedGroup, firstRebuildFile uint64) (err error) {
	d, newPaths := l.directory, make([]string, len(paths))
	for i, path := range paths {
		if newPaths[i], err = d.findQuarantinePath(path); err != nil {
			return err
		}
	}
	err = l.updateManifest(func(m *QuarantineManifest) error {
		m.addGroups(groups)
		m.paths = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.paths, newPaths))))
		m.firstRebuildFile = firstRebuildFile
		return nil
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	for i, path := range paths {
		if err = l.changeDirectory(func() error { return d.fs.Rename(d.joinPath(path), d.joinPath(newPaths[i])) }); err != nil {
			return err
		}
	}
	return d.fs.SyncDirectory(d.joinPath(filepath.Dir(paths[0])))
}

// findQuarantinePath returns a name for the file at path that no file of an earlier loss has.
func (d directory) findQuarantinePath(path string) (string, error) {
	base := filepath.Join(filepath.Dir(path), quarantinePrefix+filepath.Base(path))
	for candidate, number := base, 2; ; candidate, number = fmt.Sprintf("%s.%d", base, number), number+1 {
		if _, err := d.fs.Stat(d.joinPath(candidate)); errors.Is(err, fs.ErrNotExist) {
			return candidate, nil
		} else if err != nil {
			return "", err
		}
	}
}

// ListQuarantinedGroups returns the groups that keep the quarantined files from being deleted.
func (l *Log) ListQuarantinedGroups() ([]QuarantinedGroup, error) {
	manifest, err := l.directory.readManifest()
	return manifest.Groups, err
}

// ReleaseQuarantinedGroups records that groups, a subsequence of ListQuarantinedGroups, no longer need the files.
func (l *Log) ReleaseQuarantinedGroups(groups []QuarantinedGroup) error {
	return l.updateManifest(func(m *QuarantineManifest) error {
		m.Groups = slices.DeleteFunc(m.Groups, func(group QuarantinedGroup) bool {
			_, isReleased := slices.BinarySearchFunc(groups, group, compareQuarantinedGroups)
			return isReleased
		})
		return nil
	})
}

// RemoveReleasedFiles deletes the quarantined files if all their groups have been released, and returns their count.
func (l *Log) RemoveReleasedFiles() (fileCount int, err error) {
	err = l.updateManifest(func(m *QuarantineManifest) error {
		if len(m.Groups) > 0 {
			return nil
		}
		for _, path := range m.paths {
			if err := l.directory.removeIfPresent(path); err != nil {
				return err
			}
		}
		fileCount, m.paths = len(m.paths), nil
		return nil
	})
	return fileCount, err
}
