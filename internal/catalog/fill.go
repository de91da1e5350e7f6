package catalog

import (
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A catalog that is being filled creates a group again if no host reports it. An empty directory may only lack its
// volume, so it stays new, and does not register, until the fill can do without that volume.

// mayJoinCatalog reports whether a new directory may register, according to the last answer.
func (a *Agent) mayJoinCatalog() bool {
	c := &a.client
	own := c.hosts[a.self]
	return !c.isCollectingHostReports || c.hasRestoredGroups || a.stored.IsFromFormat1 ||
		own.State == catalogstate.HostLost || own.IsDecommissioned
}

// listRestoredReports returns the next part of identity.Content.RestoredGroups that the fill may lack.
func (a *Agent) listRestoredReports() []catalogstate.Report {
	c := &a.client
	if !c.isCollectingHostReports || c.hasRestoredGroups {
		return nil
	}
	remaining := a.stored.RestoredGroups[min(c.restoredReportCount, len(a.stored.RestoredGroups)):]
	return slices.Clone(remaining[:min(len(remaining), catalogstate.MaxExchangeReplicas)])
}

// advanceRestoredReports follows the answer to e.
func (a *Agent) advanceRestoredReports(e *exchange) {
	c := &a.client
	c.restoredReportCount += e.restoredReportCount
	switch {
	case len(a.stored.RestoredGroups) == 0:
	case !c.isCollectingHostReports:
		a.registry.Update(func(content *identity.Content) { content.RestoredGroups = nil })
	// A catalog with a higher counter has a predecessor, which may have created groups that the backups lack.
	case c.restoredReportCount >= len(a.stored.RestoredGroups) && a.stored.Catalog.Lineage>>wire.LineageCounterShift == 1:
		c.hasRestoredGroups = true
	}
}

// learnRestoredGroups takes message.HasRestoredGroups from m.
func (a *Agent) learnRestoredGroups(m *message) {
	if c := &a.client; m.HasRestoredGroups && m.Catalog.Lineage == a.stored.Catalog.Lineage && !c.hasRestoredGroups {
		c.hasRestoredGroups = true
		c.isSyncDue = c.isSyncDue || a.stored.IsNew
	}
}

// checkFillOutlastsLoss fails if the fill awaits only its bootstrap host, host, whose loss would end it before any report,
// unless s shows that no other known host has anything to report.
func (a *Agent) checkFillOutlastsLoss(s *survey, host wire.HostID) error {
	for id, record := range a.client.hosts {
		if id != host && record.IsIncluded() {
			return nil
		}
	}
	awaited := slices.DeleteFunc(append(a.listKnownHosts(), a.self), func(id wire.HostID) bool {
		return id == host || s.isAnsweredBy(a.getContact(id)) && a.getContact(id).isNew
	})
	if !a.client.isCollectingHostReports || len(awaited) == 0 {
		return nil
	}
	a.advanceSurvey(s, awaited, surveyRequest{})
	return fmt.Errorf("the new catalog knows only host %d, and waits for a report from one of hosts %v", host, awaited)
}
