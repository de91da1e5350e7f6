package offline

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wal"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RestoreBackups creates the data directory that log names. termraft.RestoreOptions documents the parameters.
func RestoreBackups(
	log wal.Options, voters []wire.HostID, usedTerm uint64, backups []io.Reader,
) ([]storage.RestoredGroup, error) {
	switch {
	case log.Directory == "" || log.ClusterID == "" || log.HostID == 0:
		return nil, fmt.Errorf("RestoreOptions.DataDir is %q, ClusterID is %q and HostID is %d; all are required",
			log.Directory, log.ClusterID, log.HostID)
	case len(backups) == 0:
		return nil, errors.New("backups is empty")
	}
	for i, voter := range voters {
		if voter == 0 || slices.Contains(voters[:i], voter) {
			return nil, fmt.Errorf("RestoreOptions.Voters is %v; host ids must be positive and distinct", voters)
		}
	}
	return storage.Restore(log, storage.RestoreSettings{
		Voters: voters, UsedTerm: usedTerm, EncodeRegistry: identity.EncodeRestoredRegistry,
	}, backups)
}
