package storage

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/snapshot"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// quarantineSnapshotFiles keeps the files that no snapshot in groups names. After a loss, such a file may be the only copy
// of newer data.
func quarantineSnapshotFiles(log *wal.Log, options *wal.Options, groups []wire.StoredGroup) error {
	files, err := snapshot.ListUnreferencedFiles(options.FS, options.Directory, groups)
	if err != nil || len(files) == 0 {
		return err
	}
	var manifest wal.QuarantineManifest
	if manifest.Groups, err = log.ListQuarantinedGroups(); err != nil {
		return err
	}
	var paths []string
	var owners []wal.QuarantinedGroup
	for _, file := range files {
		paths = append(paths, file.Path)
		if manifest.GetHighestPosition(file.Group).Index == 0 {
			owners = append(owners, describeQuarantinedGroup(file.Group, groups))
		}
	}
	return log.QuarantineFiles(paths, owners)
}

func describeQuarantinedGroup(id wire.GroupID, groups []wire.StoredGroup) wal.QuarantinedGroup {
	i, isStored := slices.BinarySearchFunc(groups, id, func(g wire.StoredGroup, id wire.GroupID) int { return cmp.Compare(g.ID, id) })
	if !isStored {
		return wal.QuarantinedGroup{ID: id}
	}
	group := &groups[i]
	last := wire.Position{Index: group.LastIndex, Term: group.Base.Term}
	if count := len(group.TermStarts); count > 0 {
		last.Term = group.TermStarts[count-1].Term
	}
	return wal.QuarantinedGroup{ID: id, Lineage: GetLatestMembership(group).Lineage, Highest: last}
}

// ReleaseQuarantinedGroups is wal.Log.ReleaseQuarantinedGroups, after which ManageSpace may delete the files.
func (s *Storage) ReleaseQuarantinedGroups(groups []wal.QuarantinedGroup) error {
	defer s.isQuarantineChecked.Store(false)
	return s.Log.ReleaseQuarantinedGroups(groups)
}

// freeQuarantineSpace deletes the quarantined files on a nearly full volume, or says why they are kept.
func (s *Storage) freeQuarantineSpace() error {
	if s.isQuarantineChecked.Swap(true) {
		return nil
	}
	fileCount, err := s.Log.RemoveReleasedFiles()
	var groups []wal.QuarantinedGroup
	if err == nil {
		groups, err = s.Log.ListQuarantinedGroups()
	}
	switch {
	case err != nil:
		s.isQuarantineChecked.Store(false)
	case fileCount > 0:
		s.logger.Warn("the volume is nearly full; deleting the quarantined files", "directory", s.directory, "files", fileCount)
	case len(groups) > 0:
		s.logger.Warn("the volume is nearly full, but the quarantined files are kept, because they may be the last copy of entries",
			"groups", len(groups), "first_group", groups[0].ID, "deletion_command",
			fmt.Sprintf("rm -f %q* %q*", filepath.Join(s.directory, "quarantine"), filepath.Join(s.directory, "snapshots", "quarantined-")))
	}
	return err
}
