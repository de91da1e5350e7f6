package catalog

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// exchangeRequest asks a member of the catalog to commit Command, unless that is empty, and then to answer Query.
type exchangeRequest struct {
	ID      uint64               `json:"id"`
	Command catalogstate.Command `json:"command"`
	Query   catalogstate.Query   `json:"query"`
	// IsNew and JoinedAt are those of the host's handshake info, which the member has not seen if the request is forwarded.
	IsNew    bool              `json:"new,omitempty"`
	JoinedAt wire.CatalogStamp `json:"joined_at,omitzero"`
}

type exchangeResponse struct {
	ID     uint64               `json:"id"`
	Answer *catalogstate.Answer `json:"answer,omitempty"` // nil if the member could not serve the request
	// IsRefused says that the failure is due to the request, so that a forwarder does not repeat it.
	IsRefused bool `json:"refused,omitempty"`
}

// exchange is one request with all its attempts. An agent has at most one, which carries everything that is due.
type exchange struct {
	request  exchangeRequest
	replicas []*replica
	calls    []*Call
	// restoredReportCount counts the reports of request that are from identity.Content.RestoredGroups.
	restoredReportCount int
}

// client is the agent's side of the exchanges with the catalog.
type client struct {
	uplink
	current         *exchange
	catalogDeltaLog catalogDeltaLog
	listing         listing
	// isSyncDue says that the catalog may have catalog delta.
	isSyncDue bool
	// requiredRevision must be durable before the next exchange. It binds the host to the catalog, so that it never
	// returns to an earlier one, and during a fill it covers the exclusions.
	requiredRevision uint64
	// registeredRevision is zero until the host is registered. It must be durable before the host enrolls, so that the
	// host can name the others to a later catalog.
	registeredRevision uint64
	// version is that of the last answer, or zero.
	version                 uint64
	isCollectingHostReports bool
	// restoredReportCount counts the identity.Content.RestoredGroups that the catalog has been told. hasRestoredGroups
	// says that some host has told it all of them, and that the cluster has had no earlier catalog.
	restoredReportCount int
	hasRestoredGroups   bool
	// destinationCount is that of the last answer.
	destinationCount int
	// hosts holds the records that this run has received. During a fill, those include all awaited hosts.
	hosts map[wire.HostID]catalogstate.HostRecord
	// unresolvedHosts lists the hosts without an address, for the next query.
	unresolvedHosts []wire.HostID
	// resolvedMemberHosts lists the group peers at the last check of their addresses.
	resolvedMemberHosts []wire.HostID
}

// restartClient forgets what an earlier catalog has said. revision binds the host to the new one.
func (a *Agent) restartClient(revision uint64) {
	a.abandonExchange()
	a.client = client{requiredRevision: revision, hosts: map[wire.HostID]catalogstate.HostRecord{}}
	a.callers.forwarded = nil
	a.forgetRecords()
}

func (a *Agent) abandonExchange() {
	if current := a.client.current; current != nil {
		a.client.current = nil
		a.client.isSyncDue = true
		for _, r := range current.replicas {
			a.queueReplica(r)
		}
		for _, call := range current.calls {
			if call.hasLossDeclaration() {
				call.action = nil
			}
		}
	}
}

// resolveHosts asks the catalog for the records of hosts.
func (a *Agent) resolveHosts(hosts []wire.HostID) {
	if c := &a.client; len(hosts) > 0 {
		a.scheduleStep(0)
		c.isSyncDue = true
		c.unresolvedHosts = catalogstate.SortHosts(append(c.unresolvedHosts, hosts...))
	}
}

// buildExchange returns the exchange of everything that is due, or nil.
func (a *Agent) buildExchange() *exchange {
	c := &a.client
	e := &exchange{request: exchangeRequest{Command: catalogstate.Command{Host: a.self}, Query: catalogstate.Query{Since: c.version}}}
	c.listing.expireGroups(a.now - listingTimeouts*a.config.ElectionTimeout)
	a.addCalls(e)
	if c.version != 0 { // the first answer says what the catalog lacks
		a.addReplicas(e)
		for _, r := range e.replicas {
			e.request.Command.Actions = append(e.request.Command.Actions, a.listPinActions(r)...)
		}
		restored := a.listRestoredReports()
		e.request.Command.Reports = append(e.request.Command.Reports, restored...)
		e.restoredReportCount = len(restored)
		hasReportedAll := a.replicas.queue.GetLength() == 0 && len(restored) < catalogstate.MaxExchangeReplicas
		if c.registeredRevision == 0 && hasReportedAll && !a.stored.IsNew {
			e.request.Command.Registration = a.buildRegistration()
			e.request.Command.HasUnlistedGroups = a.stored.HasUnlistedGroups
			e.request.Command.FinalizedVersion = a.getVersioning().FinalizedVersion
		}
		if a.canEnroll() && a.replicas.queue.GetLength() == 0 {
			e.request.Command.Condition = a.buildConditionReport()
		}
		if !c.isSyncDue && len(e.replicas)+len(e.calls) == 0 && e.request.Command.IsEmpty() {
			return nil
		}
	}
	q := &e.request.Query
	q.HostsSince = a.stored.Epoch
	c.listing.restrictQuery(q)
	q.Hosts = append(q.Hosts, c.unresolvedHosts...)
	c.unresolvedHosts = nil
	c.isSyncDue = false
	e.request.ID = a.config.Random.Uint64()
	e.request.IsNew = a.stored.IsNew
	e.request.JoinedAt = a.stored.JoinedAt
	return e
}

func (a *Agent) addCalls(e *exchange) {
	q := &e.request.Query
	for _, call := range a.calls {
		if call.handleAnswer == nil || call.isDone || !a.isDue(call.nextAt) {
			continue
		}
		if call.action != nil && a.client.version == 0 {
			continue // an uninitialized host is not bound to the catalog yet, which would refuse the command
		}
		e.calls = append(e.calls, call)
		q.Groups = append(q.Groups, call.query.Groups...)
		q.GroupsOf = append(q.GroupsOf, call.query.GroupsOf...)
		q.Hosts = append(q.Hosts, call.query.Hosts...)
		q.AllHosts = q.AllHosts || call.query.AllHosts
		q.CountsDestinations = q.CountsDestinations || call.query.CountsDestinations
		q.AllGroups = q.AllGroups || call.query.AllGroups
		if call.action != nil {
			e.request.Command.Actions = append(e.request.Command.Actions, *call.action)
			call.hasSentChange = true
		}
	}
}

// handleAnswer ends the current exchange.
func (a *Agent) handleAnswer(received *catalogstate.Answer) {
	c, e := &a.client, a.client.current
	c.current = nil
	a.logCatalogDelta(&e.request.Query, received)
	c.version = received.Version
	c.isCollectingHostReports = received.IsCollectingHostReports
	c.destinationCount = received.DestinationCount
	a.advanceRestoredReports(e)
	a.storeHosts(received, e.request.Command.Registration != nil)
	a.storeRecords(received, e)
	c.listing.completeAnswer(a.now, &e.request.Query, received, c.hosts)
	for _, call := range e.calls {
		if !call.isDone {
			call.handleAnswer(call, received)
		}
	}
}
