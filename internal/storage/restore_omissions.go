package storage

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Omissions describes the group ids that the original cluster has used, and that a restore lacks.
type Omissions struct {
	Groups []wire.GroupID // ascending
	// IsIncomplete says that a backup has no list of its omitted groups, so that any other id may have been used too.
	IsIncomplete bool
	// MinTerm is at least the highest term of a restored group, and exceeds those that the catalog had recorded.
	MinTerm uint64
}

// describeOmissions includes the groups that were destroyed during a backup.
func (r *restorer) describeOmissions() (omissions Omissions) {
	var ids []wire.GroupID
	for _, header := range r.headers {
		omissions.IsIncomplete = omissions.IsIncomplete || !header.ListsOmittedGroups
		omissions.MinTerm = max(omissions.MinTerm, header.MaxRecordedTerm+RecoveryIncrement)
		ids = append(ids, header.OmittedGroups...)
		for _, group := range header.Groups {
			ids = append(ids, group.ID)
		}
	}
	slices.Sort(ids)
	omissions.Groups = slices.DeleteFunc(slices.Compact(ids), func(id wire.GroupID) bool { return r.groups[id] != nil })
	for _, group := range r.groups {
		omissions.MinTerm = max(omissions.MinTerm, group.term)
	}
	return omissions
}
