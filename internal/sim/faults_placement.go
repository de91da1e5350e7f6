package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog"
)

// Every managedSeedInterval-th seed has managed groups.
const managedSeedInterval = 6

var placementFaultKinds = []faultKind{
	{name: "new placement", inject: injectPlacement},
	{name: "long outage", inject: injectLongOutage},
	{name: "leader zones", inject: injectLeaderZones},
	{name: "zone outage", inject: func(h *host, duration time.Duration) {
		for _, other := range h.world.hosts {
			if other.getZone() == h.getZone() && h.getZone() != "" {
				injectLongOutage(other, duration)
			}
		}
	}},
	{name: "confirmed repair", inject: func(h *host, duration time.Duration) {
		h.callAgentOnce("ConfirmRepair", duration, (*catalog.Agent).ConfirmRepair)
	}},
	{name: "decommission", inject: injectDecommission},
}

// manualFaultNames lists the faults that change members or lose data without the placement job.
var manualFaultNames = []string{
	"membership change", "wipe", "group deletion", "file restore", "block rollback", "bit flip", "move and adopt",
	"missing volume", "missing volumes of all", "reimaged initial voters", "group destruction", "retired host", "upgrade",
	"cluster restore", "needless rebuild", "lost host", "catalog loss",
}

// enablePlacement makes the groups managed, and adds the faults that cause moves.
func (s *settings) enablePlacement(random *rand.Rand) {
	s.isManaged = true
	s.hostCount = max(s.hostCount, s.voterCount+1+random.IntN(2))
	s.deadHostTimeout = time.Duration(1+random.IntN(3)) * s.electionTimeout
	s.faultDuration += 10 * s.electionTimeout
	if s.hasOnlyPlannedChanges = random.IntN(2) == 0; s.hasOnlyPlannedChanges {
		isManual := func(kind faultKind) bool { return slices.Contains(manualFaultNames, kind.name) }
		s.faultKinds = slices.DeleteFunc(s.faultKinds, isManual)
		s.triggeredFaultKinds = slices.DeleteFunc(slices.Clone(s.triggeredFaultKinds), isManual)
		s.hasCatalogOutagePhase = false
	}
	for _, kind := range placementFaultKinds {
		s.faultKinds = append(s.faultKinds, slices.Repeat([]faultKind{kind}, pick(random, 0, 1, 4))...)
	}
	s.faultKinds = append(s.faultKinds, slices.Repeat(placementFaultKinds[:1], 1+len(s.faultKinds)/3)...)
}

// callAgentOnce makes a call that the operator does not repeat, and then calls callbacks.
func (h *host) callAgentOnce(name string, timeout time.Duration, begin func(*catalog.Agent) *catalog.Call, callbacks ...func()) {
	w := h.world
	w.operator.pendingCount++
	h.callAgent(timeout, begin, func(err error) {
		w.log("h%d operator: %s returns %v", h.id, name, err)
		w.operator.pendingCount--
		if err == nil {
			w.count(name)
		}
		for _, callback := range callbacks {
			callback()
		}
	})
}

func injectPlacement(h *host, duration time.Duration) {
	w := h.world
	id, voters, voterCount := pick(w.random, w.groups...).id, w.drawVoters(), 1+w.random.IntN(5)
	pins := &w.getGroup(id).pins
	pins.placementCount++
	h.callAgentOnce("PlaceGroup", duration, pick(w.random,
		func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(id, voters, 0) },
		func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(id, nil, voterCount) },
		func(a *catalog.Agent) *catalog.Call { return a.PlaceGroup(id, nil, 0) },
		func(a *catalog.Agent) *catalog.Call { return a.ManageGroup(id) },
	), func() { pins.placementCount, pins.placementEndedAt = pins.placementCount-1, w.now })
}

// injectLeaderZones makes a group prefer the zone of a random host, or none if that host has none.
func injectLeaderZones(h *host, duration time.Duration) {
	w := h.world
	id, zones := pick(w.random, w.groups...).id, strings.Fields(pick(w.random, w.hosts...).getZone())
	h.callAgentOnce("SetLeaderZones", duration, func(a *catalog.Agent) *catalog.Call { return a.SetLeaderZones(id, zones) })
}

// injectLongOutage keeps h away for about as long as the catalog needs to take it for dead.
func injectLongOutage(h *host, duration time.Duration) {
	s := &h.world.settings
	duration += 3*s.electionTimeout + s.deadHostTimeout
	if h.world.drawChance(0.5) {
		h.isolate(duration)
	} else {
		h.restart(true, duration)
	}
}

// injectDecommission retires another host than h, and sometimes cancels that. A group could not be created without one
// of its initial voters, so all must exist, and none may be lost.
func injectDecommission(h *host, duration time.Duration) {
	w, leaving := h.world, pick(h.world.random, h.world.hosts...)
	isMissing := func(g *groupRecord) bool { return !g.isLive() }
	if !w.settings.hasOnlyPlannedChanges || leaving == h || slices.ContainsFunc(w.groups, isMissing) {
		return
	}
	h.callAgentOnce("DecommissionHost", duration, func(a *catalog.Agent) *catalog.Call {
		return a.DecommissionHost(leaving.id)
	})
	if w.drawChance(0.3) {
		w.schedule(w.drawDuration(duration), func() { w.recommissionHost(leaving) })
	}
}

func (w *world) recommissionHost(h *host) {
	begin := func(a *catalog.Agent) *catalog.Call { return a.RecommissionHost(h.id) }
	pick(w.random, w.hosts...).callAgentOnce("RecommissionHost", w.settings.electionTimeout, begin)
}
