package catalog

import (
	"cmp"

	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
)

// Every message carries its sender's identity.TermBound, and a host enrolls only after an answer of the catalog. So the
// bound of a host that has begun the catalog reaches each host before its first enrollment.

// raiseTermBound stores bound, if that supersedes this host's. It sets the Since of a bound that has none.
func (a *Agent) raiseTermBound(bound identity.TermBound) {
	if bound.Term == 0 {
		return
	}
	bound.Since = cmp.Or(bound.Since, a.environment.GetUnixMicroseconds())
	if bound.Supersedes(a.stored.TermBound) {
		a.registry.Update(func(content *identity.Content) { content.TermBound = bound })
	}
}

// getMinGroupTerm returns the least first term of a group at the Unix time now, in microseconds. A run of release 0.5.0 deletes
// the TermBound, but keeps the catalog's term, which has that bound if it is ahead of the clock.
func (a *Agent) getMinGroupTerm(now uint64) uint64 {
	minTerm := a.stored.TermBound.GetMinTerm(now)
	if a.stored.Catalog.Term > now {
		return max(minTerm, a.stored.Catalog.Term)
	}
	return minTerm
}

// getFirstCatalogTerm returns the term in which a catalog begins. See getMinGroupTerm. One that replaces another begins at 1,
// because a jump from that one's term would look like its recovery.
func (a *Agent) getFirstCatalogTerm() uint64 {
	now := a.environment.GetUnixMicroseconds()
	if minTerm := a.getMinGroupTerm(now); minTerm > now && a.stored.Catalog.Term == 0 {
		return minTerm
	}
	return 1
}

func (a *Agent) raiseRestoredTermBound(bound identity.TermBound) {
	if bound.Supersedes(a.stored.RestoredTermBound) {
		a.registry.Update(func(content *identity.Content) { content.RestoredTermBound = bound })
	}
}

// announceRestoredTerm reports whether a group may be restored with the first term minTerm. One that is ahead of the clock
// first goes to every host that answers s.
func (a *Agent) announceRestoredTerm(s *survey, minTerm uint64) bool {
	now := a.environment.GetUnixMicroseconds()
	if minTerm <= now {
		return true
	}
	if minTerm > max(a.stored.TermBound.GetMinTerm(now), a.stored.RestoredTermBound.GetMinTerm(now)) {
		a.raiseRestoredTermBound(identity.TermBound{Term: minTerm, Since: now})
	}
	return a.advanceSurvey(s, a.listInventoryHosts(), surveyRequest{})
}
