package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// listingTimeouts is the time, in election timeouts, for which a host keeps all group records after it has last listed
// them. It outlasts the refresh interval of a status page, and frees their memory once nobody asks.
const listingTimeouts = 600

// listing lets a host that asks for all records repeatedly, as for a status page or a decommission, fetch only the changes.
// The catalog never deletes a record.
type listing struct {
	// groups holds every group record at groupsVersion, in ascending order.
	groups        []*catalogstate.GroupRecord
	groupsVersion uint64
	listedAt      time.Duration
	// client.hosts has every host record, at hostsVersion or later.
	hostsVersion uint64
}

// expireGroups frees the group records if they were last listed before cutoff. No exchange may be in progress.
func (l *listing) expireGroups(cutoff time.Duration) {
	if l.listedAt < cutoff {
		l.groups, l.groupsVersion = nil, 0
	}
}

func (l *listing) restrictQuery(q *catalogstate.Query) {
	if q.AllGroups {
		q.AllGroupsSince = l.groupsVersion
	}
	if q.AllHosts {
		q.AllHostsSince = l.hostsVersion
	}
}

// completeAnswer adds the unchanged records to the answer to q. hosts already includes those of received.
func (l *listing) completeAnswer(
	now time.Duration, q *catalogstate.Query, received *catalogstate.Answer, hosts map[wire.HostID]catalogstate.HostRecord,
) {
	if q.AllGroups {
		isChanged := func(record *catalogstate.GroupRecord) bool {
			return catalogstate.FindGroup(received.Groups, record.ID) != nil
		}
		l.groups = append(slices.DeleteFunc(l.groups, isChanged), received.Groups...)
		slices.SortFunc(l.groups, func(x, y *catalogstate.GroupRecord) int { return cmp.Compare(x.ID, y.ID) })
		l.groupsVersion, l.listedAt = received.Version, now
		received.Groups = slices.Clone(l.groups)
	}
	if q.AllHosts {
		l.hostsVersion = received.Version
		received.Hosts = slices.SortedFunc(maps.Values(hosts), func(x, y catalogstate.HostRecord) int { return cmp.Compare(x.ID, y.ID) })
	}
}
