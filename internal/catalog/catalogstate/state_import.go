package catalogstate

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RecordImport holds some of the records of the catalog that a rebuilt one replaces.
type RecordImport struct {
	// Version is that of the old state. The records hold versions up to it.
	Version     uint64         `json:"version"`
	Groups      []*GroupRecord `json:"groups,omitempty"`
	Hosts       []HostRecord   `json:"hosts,omitempty"`
	PastMembers []wire.HostID  `json:"past_members,omitempty"`
}

// maxImportRecords bounds a command to about 100 KiB.
const maxImportRecords = 256

// applyImport stores the records without what was in progress, because the lost part of the log may have ended that.
func (s *State) applyImport(imported *RecordImport) {
	if s.Lineage != 0 {
		return
	}
	s.Version = max(s.Version, imported.Version+1)
	s.PastMembers = SortHosts(slices.Concat(s.PastMembers, imported.PastMembers))
	for _, record := range imported.Groups {
		record.Move = nil
		s.putGroup(*record)
	}
	for _, record := range imported.Hosts {
		record.State = HostAwaited // a lost host may have rejoined since
		record.IsVacated = record.IsVacated && !record.IsLeaving
		record.IsLeaving = false
		s.putHost(record.ID, record)
	}
}

// ListLossDeclarations returns the actions for those of hosts that this catalog has not excluded yet.
func (s *State) ListLossDeclarations(hosts []wire.HostID) (actions []Action) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, host := range hosts {
		if record := s.Hosts[host]; record.LostAt.Lineage != s.Lineage && !record.IsDecommissioned {
			actions = append(actions, Action{Kind: ActionDeclareLost, Host: host, Generation: record.Version})
		}
	}
	return actions
}

// ListImports returns the saved records, and one for each of lostHosts. The groups come first, because storing one
// changes its hosts.
func ListImports(snapshot []byte, lostHosts []wire.HostID) (imports []*RecordImport, hasUnlistedGroups bool) {
	old := NewState(func() {})
	if old.Restore(bytes.NewReader(snapshot)) != nil {
		return nil, true // there is no copy
	}
	for _, host := range lostHosts {
		if _, exists := old.Hosts[host]; !exists {
			old.Hosts[host] = HostRecord{ID: host}
		}
	}
	groups := old.listRecords()
	for part := range slices.Chunk(groups, maxImportRecords) {
		imports = append(imports, &RecordImport{Version: old.Version, Groups: part})
	}
	hosts := slices.SortedFunc(maps.Values(old.Hosts), func(x, y HostRecord) int { return cmp.Compare(x.ID, y.ID) })
	for part := range slices.Chunk(hosts, maxImportRecords) {
		imports = append(imports, &RecordImport{Version: old.Version, Hosts: part})
	}
	return append(imports, &RecordImport{Version: old.Version, PastMembers: old.PastMembers}), old.HasUnlistedGroups
}
