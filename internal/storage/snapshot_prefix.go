package storage

import (
	"io"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// OpenSnapshotPrefix is OpenSnapshot for a caller that needs only the start of the payload. It verifies only the
// blocks that are read.
func (s *Storage) OpenSnapshotPrefix(group wire.GroupID, description *wire.Snapshot) (io.ReadCloser, error) {
	if description.File == 0 {
		return s.OpenSnapshot(group, description)
	}
	return s.snapshots.OpenReader(group, *description)
}
