package storage

import "errors"

// removeQuarantinedFiles frees the space of the files that a loss has set aside. Only Open creates such files.
func (s *Storage) removeQuarantinedFiles() error {
	if s.isQuarantineEmpty {
		return nil
	}
	segmentCount, logErr := s.Log.RemoveQuarantinedFiles()
	snapshotCount, snapshotErr := s.snapshots.RemoveQuarantinedFiles()
	if fileCount := segmentCount + snapshotCount; fileCount > 0 && s.logger != nil && !s.hasLoggedQuarantineRemoval {
		s.hasLoggedQuarantineRemoval = true
		s.logger.Warn("the volume is nearly full; deleting the quarantined files", "directory", s.directory, "files", fileCount)
	}
	err := errors.Join(logErr, snapshotErr)
	s.isQuarantineEmpty = err == nil
	return err
}
