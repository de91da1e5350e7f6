package termraft

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// InspectDataDirFS is [InspectDataDir] for a host whose [Config].FS is filesystem.
func InspectDataDirFS(filesystem vfs.FS, path string) (DataDirReport, error) {
	inspection, err := offline.InspectDirectory(filesystem, path)
	if err != nil {
		return DataDirReport{}, fmt.Errorf("termraft: %w", err)
	}
	return describeDataDir(inspection), nil
}

// AcceptDataLossFS is [AcceptDataLoss] for a host whose [Config].FS is filesystem.
func AcceptDataLossFS(filesystem vfs.FS, path string, groups ...GroupID) error {
	err := storage.UpdateHostState(host.NewLogOptions(filesystem, path), func(stored *wire.StoredHost) error {
		for i := range stored.Groups {
			if group := &stored.Groups[i]; group.LastIndex > 0 && slices.Contains(groups, GroupID(group.ID)) {
				return fmt.Errorf("group %d has entries up to index %d; recover it instead", group.ID, group.LastIndex)
			}
		}
		for _, id := range groups {
			if !slices.ContainsFunc(stored.Groups, func(group wire.StoredGroup) bool { return GroupID(group.ID) == id }) {
				return fmt.Errorf("group %d is not stored in this directory: %w", id, ErrGroupNotFound)
			}
		}
		return identity.AcceptLoss(&stored.State, convertIDs[wire.GroupID](groups))
	})
	return wrapError(err, "accept the data loss of %q", path)
}
