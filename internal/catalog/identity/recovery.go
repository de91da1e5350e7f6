package identity

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Recovery is what a recovery leaves in the registry, until each replica that it has promoted has led.
type Recovery struct {
	LostHosts []wire.HostID `json:"lost_hosts,omitempty"`
	// HostsWithoutHeldFence lists those of LostHosts for which no fence has been stored since the last check. Any fence
	// that they have is that of a recovery that may have served.
	HostsWithoutHeldFence []wire.HostID `json:"without_held_fence,omitempty"`
	// SkippedHosts are not awaited by the inventory. Unlike LostHosts, they keep their votes.
	SkippedHosts []wire.HostID `json:"skipped_hosts,omitempty"`
	// Survivors lists the other hosts whose logs the recovery has compared with this host's.
	Survivors []wire.HostID `json:"survivors,omitempty"`
	// CatalogLineage is that of the catalog to which the host was bound before, or zero.
	CatalogLineage uint64 `json:"catalog_lineage,omitempty"`
	// Replaced maps each group of which the recovery has promoted or discarded a replica to the lineage that it had.
	Replaced map[wire.GroupID]uint64 `json:"replaced,omitempty"`
	// IsChecked says that no lost host has objected in time. Until then the recovery has no effect on other hosts.
	// ObjectingHosts still vote in a replaced group. Their later silence proves nothing, so only the operator clears it.
	IsChecked      bool          `json:"checked,omitempty"`
	ObjectingHosts []wire.HostID `json:"objecting,omitempty"`
	// IsAbandoned says that the host has had no promoted replica since an objection. The record then only holds back the
	// fences, and keeps Replaced for a repetition, whose reports no longer have those lineages.
	IsAbandoned bool `json:"abandoned,omitempty"`
}

// RecordRecovery adds lostHosts, survivors and replaced to the recovery in state. A zero in replaced keeps the recorded
// lineage. If replaced is empty, it changes only a state that has a recovery. The hosts of an abandoned one are dropped.
// The caller stores a fence for each of lostHosts, unless replaced is empty.
func RecordRecovery(
	state *wire.HostState, lostHosts, survivors []wire.HostID, replaced map[wire.GroupID]uint64,
) (hasChanged bool, err error) {
	content, err := decodeRegistry(state)
	if err != nil || content.Recovery == nil && len(replaced) == 0 {
		return false, err
	}
	previous := cmp.Or(content.Recovery, &Recovery{CatalogLineage: content.Catalog.Lineage})
	if abandoned := previous; abandoned.IsAbandoned {
		previous = &Recovery{CatalogLineage: content.Catalog.Lineage, ObjectingHosts: abandoned.ObjectingHosts}
		if slices.ContainsFunc(lostHosts, abandoned.IsRefusedFor) {
			previous.Replaced = abandoned.Replaced
		} else if len(replaced) == 0 {
			return false, nil
		}
	}
	next := &Recovery{
		LostHosts: catalogstate.SortHosts(slices.Concat(previous.LostHosts, lostHosts)), CatalogLineage: previous.CatalogLineage,
		Survivors: catalogstate.SortHosts(slices.Concat(previous.Survivors, survivors)), Replaced: map[wire.GroupID]uint64{},
	}
	if len(replaced) > 0 { // the disk of a lost host has been found
		next.LostHosts = slices.DeleteFunc(next.LostHosts, func(host wire.HostID) bool { return slices.Contains(survivors, host) })
	}
	heldFences := content.listHeldFences()
	next.HostsWithoutHeldFence = slices.DeleteFunc(slices.Clone(next.LostHosts), func(host wire.HostID) bool {
		return slices.Contains(heldFences, host) || len(replaced) > 0 && slices.Contains(lostHosts, host)
	})
	maps.Copy(next.Replaced, previous.Replaced)
	for id, lineage := range replaced {
		next.Replaced[id] = cmp.Or(lineage, next.Replaced[id])
	}
	content.Recovery = next
	content.IsDeclaredLost, content.IsDecommissioned = false, false // the hosts that refused it may be the lost ones now
	state.Registry = catalogstate.EncodeJSON(&content)
	return len(replaced) > 0 || len(next.LostHosts) > len(previous.LostHosts) || len(next.Survivors) > len(previous.Survivors) ||
		len(previous.ObjectingHosts) > 0, nil
}

// RecordSkippedHosts replaces the hosts for which the recovery in state, if any, does not wait. It follows RecordRecovery.
func RecordSkippedHosts(state *wire.HostState, hosts []wire.HostID) (hasChanged bool, err error) {
	content, err := decodeRegistry(state)
	if err != nil || content.Recovery == nil || slices.Equal(content.Recovery.SkippedHosts, hosts) {
		return false, err
	}
	content.Recovery.SkippedHosts = hosts
	state.Registry = catalogstate.EncodeJSON(&content)
	return true, nil
}

func (c *Content) isRecoveryUnchecked() bool {
	return c.Recovery != nil && !c.Recovery.IsChecked
}

// IsRefusedFor reports whether s, which may be nil, has named host as lost and has met an objection.
func (s *Recovery) IsRefusedFor(host wire.HostID) bool {
	return s != nil && len(s.ObjectingHosts) > 0 && slices.Contains(s.LostHosts, host)
}

func (c *Content) listHeldFences() []wire.HostID {
	if !c.isRecoveryUnchecked() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.Recovery.LostHosts), func(host wire.HostID) bool {
		return slices.Contains(c.Recovery.HostsWithoutHeldFence, host)
	})
}

// ListHeldFences returns the hosts that must not see their fences yet, which would take their votes.
func (r *Registry) ListHeldFences() []wire.HostID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.content.listHeldFences()
}

// ReadHeldFences is Registry.ListHeldFences for the registry in state.
func ReadHeldFences(state *wire.HostState) ([]wire.HostID, error) {
	content, err := decodeRegistry(state)
	return content.listHeldFences(), err
}

// ListStoredHosts returns the hosts of which state records that they are part of the cluster.
func ListStoredHosts(state *wire.HostState) ([]wire.HostID, error) {
	content, err := decodeRegistry(state)
	return content.KnownHosts.ListHosts(), err
}

// ReadCatalogLineage returns that of the catalog to which the host of state is bound, or zero.
func ReadCatalogLineage(state *wire.HostState) (uint64, error) {
	content, err := decodeRegistry(state)
	return content.Catalog.Lineage, err
}

// SavedCatalog marks an unfinished rebuild in the registry, and keeps the copy that its replica no longer has.
type SavedCatalog struct {
	Version  wire.CatalogStamp `json:"version,omitzero"`
	Snapshot []byte            `json:"snapshot,omitempty"`
}

// RetainReplacedLineages returns the lineage that a recovery has replaced, for each group of stored that has not resumed its
// database since. The registry keeps the result beyond the end of the recovery. The caller must not modify it.
func (r *Registry) RetainReplacedLineages(stored *wire.StoredHost) map[wire.GroupID]uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recovery, lineages := cmp.Or(r.content.Recovery, &Recovery{}), map[wire.GroupID]uint64{}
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

// ReadExcludingVoters returns the last known voters of the catalog if state records an exclusion, and nil otherwise.
func ReadExcludingVoters(state *wire.HostState) ([]wire.HostID, error) {
	content, err := decodeRegistry(state)
	if err != nil || !content.IsDeclaredLost && !content.IsDecommissioned {
		return nil, err
	}
	return content.Catalog.Voters, nil
}
