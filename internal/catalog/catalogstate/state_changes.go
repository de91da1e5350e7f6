package catalogstate

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxRecentChanges covers the commands of several exchanges with each host.
const maxRecentChanges = 32 * MaxExchangeReplicas

// recentChanges lists the changes of group records after baseVersion, in ascending order of version. It is only an index,
// so replicas may differ in it.
type recentChanges struct {
	baseVersion uint64
	list        []groupChange
}

type groupChange struct {
	version uint64
	id      wire.GroupID
}

func (c *recentChanges) addChange(record *GroupRecord) {
	if len(c.list) == maxRecentChanges {
		c.baseVersion = c.list[maxRecentChanges/2-1].version
		c.list = slices.Delete(c.list, 0, maxRecentChanges/2)
	}
	c.list = append(c.list, groupChange{version: record.Version, id: record.ID})
}

// listChanges returns the changes after the version since, which are all of them unless since precedes baseVersion.
func (c *recentChanges) listChanges(since uint64) []groupChange {
	first, _ := slices.BinarySearchFunc(c.list, since+1, func(change groupChange, version uint64) int {
		return cmp.Compare(change.version, version)
	})
	return c.list[first:]
}

// listCandidates yields those of groups whose records have changed after the version since, and possibly others of them.
func (c *recentChanges) listCandidates(groups map[wire.GroupID]bool, since uint64) iter.Seq[wire.GroupID] {
	changes := c.listChanges(since)
	if since < c.baseVersion || len(changes) > len(groups) {
		return maps.Keys(groups)
	}
	return func(yield func(wire.GroupID) bool) {
		for _, change := range changes {
			if groups[change.id] && !yield(change.id) {
				return
			}
		}
	}
}
