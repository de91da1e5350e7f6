package catalog

import "github.com/lorimer-scheduling/termraft/internal/wire"

// discoverCatalog asks other hosts for the catalog while this one knows no member that answers.
func (a *Agent) discoverCatalog() {
	if len(a.stored.Catalog.Voters) > a.client.failureCount {
		a.surveys.discovery = survey{}
		return
	}
	hosts := sortHosts(append(a.registry.ListContacts(), a.listMemberHosts()...))
	if a.advanceSurvey(&a.surveys.discovery, hosts, surveyRequest{}) {
		a.bootstrapInheritedCatalog()
	}
}

func (a *Agent) listInitializedHosts() []wire.HostID {
	return a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation != 0 })
}
