package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
)

const (
	// pollsPerDeadHostTimeout is the documented rate of the polls. It is not taken from the agent, so that a slower agent fails.
	pollsPerDeadHostTimeout = 20
	// pollExchangeTimeouts bounds, in election timeouts, the exchanges and the deletion that follow a poll.
	pollExchangeTimeouts = 5
)

// getPollBound returns the time in which polls alone bring a change of the catalog to every host. A host may poll just
// before its forwarder does, so each level of the tree adds one interval.
func (w *world) getPollBound() (bound time.Duration) {
	s := &w.settings
	interval := max(s.deadHostTimeout/pollsPerDeadHostTimeout, s.electionTimeout)
	fanout := cmp.Or(s.fanout, catalog.DefaultFanout)
	for capacity := 0; capacity < len(w.hosts); capacity = (capacity + 1) * fanout {
		bound += interval + pollExchangeTimeouts*s.electionTimeout
	}
	return bound
}

// isWaitingForPoll reports whether only a poll can tell h of the destruction of g: its replica is removed and so sends
// nothing, and neither h nor a host with which it shares a live group has the stamp of the catalog's leader.
func (h *host) isWaitingForPoll(g *groupRecord) bool {
	w := h.world
	if !h.getRaft(g).IsRemoved() || w.catalog.membership.HasHost(h.id) {
		return false
	}
	latest := w.findLeader(w.catalog).process.runner.stamp
	return !slices.ContainsFunc(w.hosts, func(peer *host) bool {
		isShared := func(other *groupRecord) bool {
			return other.isLive() && other.membership.HasHost(h.id) && other.membership.HasHost(peer.id)
		}
		return (peer == h || slices.ContainsFunc(w.groups, isShared)) && peer.process != nil &&
			!latest.IsNewerThan(peer.process.runner.stamp)
	})
}

// findDestroyedReplica describes a host that stores a destroyed group, or returns "".
func (w *world) findDestroyedReplica() string {
	for _, h := range w.hosts {
		if i := slices.IndexFunc(w.groups, h.storesEndedLineage); i >= 0 && !h.isDecommissioned {
			return fmt.Sprintf("host %d stores destroyed group %d after the time for its poll", h.id, w.groups[i].id)
		}
	}
	return ""
}
