package catalog

import "github.com/lorimer-scheduling/termraft/internal/wire"

// ListRejoiningGroups returns the groups whose log on this host shows its removal, and whose record has a later
// membership with this host.
func (a *Agent) ListRejoiningGroups() (ids []wire.GroupID) {
	for _, r := range a.replicas.list {
		facts := a.collectFacts(r)
		latest, record := facts.summary.Latest, facts.record
		if latest != nil && !facts.shouldRun() && record.HasHost(a.self) && record.Lineage == latest.Lineage &&
			record.GetPosition().IsNewerThan(latest.Position) {
			ids = append(ids, r.id)
		}
	}
	return ids
}
