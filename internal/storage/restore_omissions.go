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
	// MinTerm is the highest term of a restored group.
	MinTerm uint64
	// MinOmittedTerm exceeds the terms that the catalog had recorded. It applies only to Groups, because a bound for all
	// ids advances with the clock, and so would stay ahead of it.
	MinOmittedTerm uint64
}

// describeOmissions includes the groups that were destroyed during a backup.
func (r *restorer) describeOmissions() (omissions Omissions) {
	var ids []wire.GroupID
	for _, header := range r.headers {
		omissions.IsIncomplete = omissions.IsIncomplete || !header.ListsOmittedGroups
		omissions.MinOmittedTerm = max(omissions.MinOmittedTerm, header.MaxRecordedTerm+RecoveryIncrement)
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
