package catalog

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RetainReplacedLineages returns the lineage that a recovery has replaced, for each group of stored that has not resumed its
// database since. The registry keeps the result beyond the end of the recovery. The caller must not modify it.
func (r *Registry) RetainReplacedLineages(stored *wire.StoredHost) map[wire.GroupID]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recovery, lineages := cmp.Or(r.content.Recovery, &storedRecovery{}), map[wire.GroupID]uint64{}
	for i := range stored.Groups {
		id, limit := stored.Groups[i].ID, stored.Groups[i].HardState.DatabaseLimit
		lineage := cmp.Or(recovery.Replaced[id], r.content.ReplacedLineages[id])
		if lineage != 0 && limit != 0 && limit != wire.NoDatabaseLimit {
			lineages[id] = lineage
		}
	}
	r.content.ReplacedLineages = lineages // it is stored by the write that drops Recovery, at the latest
	return lineages
}
