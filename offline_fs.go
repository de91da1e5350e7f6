package termraft

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// InspectDataDirFS is [InspectDataDir] for a host whose [Config].FS is filesystem.
func InspectDataDirFS(filesystem vfs.FS, path string) (DataDirReport, error) {
	report, err := inspectDataDir(filesystem, path)
	if err != nil {
		return DataDirReport{}, fmt.Errorf("termraft: %w", err)
	}
	return report, nil
}

// AdoptDataDirFS is [AdoptDataDir] for a host whose [Config].FS is filesystem.
func AdoptDataDirFS(filesystem vfs.FS, path string) error {
	if err := storage.Adopt(newLogOptions(filesystem, path)); err != nil {
		return fmt.Errorf("termraft: adopt %q: %w", path, err)
	}
	return nil
}

// AcceptDataLossFS is [AcceptDataLoss] for a host whose [Config].FS is filesystem.
func AcceptDataLossFS(filesystem vfs.FS, path string, groups ...GroupID) error {
	ids := make([]wire.GroupID, len(groups))
	for i, id := range groups {
		ids[i] = wire.GroupID(id)
	}
	if err := storage.AcceptLoss(newLogOptions(filesystem, path), ids); err != nil {
		return fmt.Errorf("termraft: accept the data loss of %q: %w", path, err)
	}
	return nil
}
