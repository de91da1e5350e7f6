package catalog

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// discoverCatalog asks other hosts for the catalog while this one knows no member that answers.
func (a *Agent) discoverCatalog() {
	if len(a.stored.Catalog.Voters) > a.client.failureCount {
		a.surveys.discovery = survey{}
		return
	}
	hosts := append(a.registry.ListContacts(), a.listMemberHosts()...)
	if !a.isInitialized() {
		hosts = slices.Concat(hosts, a.findFirstParent(), a.registry.ListConfiguredContacts())
	}
	if a.isOneOfManyCallers() { // its attempts ask the members, with backoff; an empty host needs its seed to know them
		members, configured := a.listMembers(), a.getTree().configuredHosts
		hosts = slices.DeleteFunc(hosts, func(host wire.HostID) bool {
			return slices.Contains(members, host) && (a.isInitialized() || !configured.HasHost(host))
		})
	}
	if a.advanceSurvey(&a.surveys.discovery, catalogstate.SortHosts(hosts), surveyRequest{}) {
		a.bootstrapInheritedCatalog()
	}
}

// findFirstParent returns the host, if any, through which this one will reach the catalog of a new cluster. A host
// tells those that have asked it when it is initialized, so that catalog delta takes the same route as their first requests.
func (a *Agent) findFirstParent() []wire.HostID {
	if forwarders := a.listOwnForwarders(); len(forwarders) > 0 {
		return forwarders[:1]
	}
	tree := a.getTree()
	if voter := tree.configuredHosts.GetHost(int(uint64(a.self) % identity.MaxVoterCount)); voter != 0 && voter != a.self {
		return []wire.HostID{voter}
	}
	return nil
}

func (a *Agent) listInitializedHosts() []wire.HostID {
	return a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation != 0 })
}
