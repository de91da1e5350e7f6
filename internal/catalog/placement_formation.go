package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// formation says whether the records still lack hosts or groups that are on their way. An imbalance may then be that
// of the first groups of many, which the others will remove, so no move is made for the balance alone.
type formation struct {
	// groupCount is the number of created groups at grownAt, when that had last risen by a tenth.
	groupCount int
	grownAt    time.Duration
	// hasStartingHost says that a host which runs may have groups that it has yet to enroll.
	hasStartingHost bool
	// namedAt holds when each host that has not registered was first found among the initial voters of a pending group.
	namedAt map[wire.HostID]time.Duration
}

func (a *Agent) observeFormation() {
	r, f := &a.placementJob.records, &a.placementJob.formation
	f.hasStartingHost = slices.ContainsFunc(r.Hosts, func(h catalogstate.HostRecord) bool {
		return h.IsStarting && h.State == catalogstate.HostActive && h.DescribeForPlanner().Availability == placement.Live
	})
	createdCount, namedAt := 0, map[wire.HostID]time.Duration{}
	for _, record := range r.Groups {
		switch record.State {
		case catalogstate.GroupCreated:
			createdCount++
		case catalogstate.GroupPending:
			for _, host := range record.ListFutureVoters() {
				if state := catalogstate.FindHost(r.Hosts, host).State; state == "" || state == catalogstate.HostAwaited {
					namedAt[host] = a.now
				}
			}
		}
	}
	for host, since := range f.namedAt {
		if _, isMissing := namedAt[host]; isMissing {
			namedAt[host] = since
		}
	}
	f.namedAt = namedAt
	if createdCount > f.groupCount+f.groupCount/10 {
		f.groupCount, f.grownAt = createdCount, a.now
	}
}

// isClusterForming gives a named host DeadHostTimeout to appear, so that a mistyped id does not end the balancing.
func (a *Agent) isClusterForming() bool {
	f := &a.placementJob.formation
	for _, since := range f.namedAt {
		if a.now < since+a.config.DeadHostTimeout {
			return true
		}
	}
	return f.hasStartingHost || a.now < f.grownAt+a.config.ElectionTimeout
}
