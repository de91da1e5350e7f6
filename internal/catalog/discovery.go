package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// discoverCatalog asks other hosts for the catalog while this one knows no member that answers.
func (a *Agent) discoverCatalog() {
	if len(a.stored.Catalog.Voters) > a.client.failureCount {
		a.surveys.discovery = survey{}
		return
	}
	hosts := sortHosts(append(a.registry.ListContacts(), a.listMemberHosts()...))
	isComplete := a.advanceSurvey(&a.surveys.discovery, hosts, surveyRequest{})
	needsCatalog := a.host.Incarnation == wire.InheritedIncarnation && a.stored.Catalog.Lineage == 0
	if !needsCatalog || !isComplete {
		return
	}
	initialized := a.listInitializedHosts()
	if len(initialized) > 0 && initialized[0] < a.self {
		a.founding = survey{}
		return
	}
	// A second catalog would be safe, but would need a second fill. So a host in a minority founds none.
	hosts = a.listKnownHosts()
	isComplete = a.advanceSurvey(&a.founding, hosts, surveyRequest{})
	answerCount := len(a.listContacts(func(c *contact) bool { return a.founding.isAnsweredBy(c) && a.isRunning(c) }))
	if isComplete && 1+answerCount > (1+len(hosts))/2 {
		a.foundCatalog()
	}
}

func (a *Agent) listInitializedHosts() []wire.HostID {
	return a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation != 0 })
}

// listKnownHosts returns the other hosts of the address book and of the stored memberships.
func (a *Agent) listKnownHosts() []wire.HostID {
	book := a.registry.GetAddressBook()
	delete(book, a.self)
	return sortHosts(slices.AppendSeq(slices.Clone(a.listMemberHosts()), maps.Keys(book)))
}

// foundCatalog takes the next step towards a catalog that supersedes the known one, with this host as its only voter.
// Such a catalog creates no group before it has been filled, so it needs nobody's consent.
func (a *Agent) foundCatalog() {
	a.startCatalogReplica()
	summary := &a.server.summary
	if summary.Latest != nil && summary.Latest.Lineage > a.stored.Catalog.Lineage && !summary.IsLeaderOverdue {
		return // its first entry is about to commit
	}
	if summary.Latest != nil {
		a.rememberHosts(a.server.state.listHosts())
		a.environment.PostEvent(loop.DiscardGroup{ID: wire.CatalogGroup, Lineage: summary.Latest.Lineage})
	} else if summary.EmptyID != 0 {
		counter := a.stored.Catalog.Lineage>>wire.LineageCounterShift + 1
		a.beginCatalogLog(counter, []wire.Member{{Host: a.self, Replica: summary.EmptyID}})
	}
}

// beginCatalogLog stores the first entry of a catalog, unless this host's replica has one.
func (a *Agent) beginCatalogLog(lineageCounter uint64, voters []wire.Member) {
	a.environment.PostEvent(loop.StoreFirstEntry{ID: wire.CatalogGroup, Membership: &wire.Membership{
		Position: wire.Position{Index: 1, Term: 1}, Voters: voters,
		Lineage: wire.MakeLineage(lineageCounter, a.config.Random.Uint64()),
	}})
}

var errNotInitialized = errors.New("this host has an empty data directory and has found no initialized cluster; " +
	"if the cluster is new, run `termraft init` (Host.InitCluster) once; never run it for a cluster that has had data: " +
	"mount its volumes, or start or reconnect its other hosts")

// describeRefusal returns why the last handshake with some host has failed, or nil.
func (a *Agent) describeRefusal() error {
	refusing := a.listContacts(func(c *contact) bool { return c.refusal != "" })
	if len(refusing) == 0 {
		return nil
	}
	return fmt.Errorf("the handshake with host %d failed: %s", refusing[0], a.getContact(refusing[0]).refusal)
}

// describeIsolation returns why the host is not part of a cluster, or nil.
func (a *Agent) describeIsolation() error {
	if a.isDeclaredLost {
		return describeDeclaredLoss(a.self)
	}
	if a.isInitialized() {
		if a.client.failureCount > 0 {
			return a.describeRefusal()
		}
		return nil
	}
	hosts := a.listInitializedHosts()
	if len(hosts) == 0 {
		if err := a.describeRefusal(); err != nil {
			return err
		}
		isAnswering := func(host wire.HostID) bool { return a.isRunning(a.getContact(host)) }
		if silent := slices.DeleteFunc(a.registry.ListContacts(), isAnswering); len(silent) > 0 {
			return fmt.Errorf("%w; hosts %v do not answer", errNotInitialized, silent)
		}
		return errNotInitialized
	}
	first := a.getContact(hosts[0]).incarnation
	agreeing := a.listContacts(func(c *contact) bool { return a.isRunning(c) && c.incarnation == first })
	if len(agreeing) == len(hosts) {
		return fmt.Errorf("this host is empty, and joins the cluster of hosts %v once a group of it has a leader; "+
			"their status says whether the groups have lost their majority", hosts)
	}
	others := slices.DeleteFunc(hosts, func(host wire.HostID) bool { return slices.Contains(agreeing, host) })
	return fmt.Errorf("hosts %v and hosts %v belong to different clusters with the same cluster id; "+
		"this empty host joins neither until the retired ones are stopped", agreeing, others)
}

// publishClusterError passes a change of describeIsolation to the loop. Joining normally takes a few round trips, so
// the first election timeout is left out.
func (a *Agent) publishClusterError() {
	if !a.isDue(a.startedAt + a.config.ElectionTimeout) {
		return
	}
	if err := a.describeIsolation(); getErrorText(err) != a.clusterErrText {
		a.clusterErrText = getErrorText(err)
		a.environment.PostEvent(loop.SetClusterError{Err: err})
	}
}

func getErrorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
