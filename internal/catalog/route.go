package catalog

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// route selects the server of this host's requests and polls: one of its forwarders, or else a member of the catalog.
type route struct {
	// routeIndex counts through the forwarders and then the members.
	routeIndex int
	// silentSince is when the servers began not to answer, or zero.
	silentSince time.Duration
	// reviewedAt is when routeIndex last changed, or the preferred forwarders were last asked.
	reviewedAt time.Duration
}

// serverFailure says why a server has not answered a request.
type serverFailure int

const (
	// failureSilence says that the server is unreachable, or has not responded in time.
	failureSilence serverFailure = iota
	// failureRefusal says that the server runs, but neither serves nor forwards the request.
	failureRefusal
	// failureUpstream says that the server is a working forwarder, so the catalog itself is probably down.
	failureUpstream
)

const (
	// levelTimeouts is the time, in election timeouts, for which a host tries its nearest forwarders before it adds those
	// of the next level. Each further level takes levelTimeouts times as long, because it has many more hosts below it.
	// When a cluster starts, a late forwarder looks like a dead one, and the early hosts would all reach the members.
	levelTimeouts = 4
	// routeReviewTimeouts is the least time, in election timeouts, between two questions to the preferred forwarders.
	routeReviewTimeouts = 4
)

// listMembers returns the voters of the catalog. An uninitialized host believes any peer for that purpose.
func (a *Agent) listMembers() []wire.HostID {
	if a.isInitialized() {
		return a.stored.Catalog.Voters
	}
	var members []wire.HostID
	for _, host := range a.listInitializedHosts() {
		members = append(members, a.getContact(host).catalog.Voters...)
	}
	return slices.DeleteFunc(catalogstate.SortHosts(members), func(host wire.HostID) bool { return host == a.self })
}

// selectServer returns the host to ask, or zero if this host knows of no catalog.
func (a *Agent) selectServer() (server wire.HostID, isForwarder bool) {
	members := a.listMembers()
	if len(members) == 0 {
		return 0, false
	}
	forwarders := a.listOwnForwarders()
	index := a.client.routeIndex % (len(forwarders) + len(members))
	if index < len(forwarders) {
		return forwarders[index], true
	}
	first := slices.Index(members, a.self)
	if first < 0 {
		first = slices.Index(members, a.selectFirstMember(members))
	}
	return members[(first+index-len(forwarders))%len(members)], false
}

// selectFirstMember prefers the configured members, to which a starting host has a connection already.
func (a *Agent) selectFirstMember(members []wire.HostID) wire.HostID {
	configured := slices.DeleteFunc(slices.Clone(members), func(host wire.HostID) bool {
		return !a.getTree().configuredHosts.HasHost(host)
	})
	if len(configured) > 0 {
		members = configured
	}
	return members[uint64(a.self)%uint64(len(members))]
}

// avoidServer selects the next server, unless another one than host is selected already.
func (a *Agent) avoidServer(host wire.HostID, failure serverFailure) {
	server, isForwarder := a.selectServer()
	if server != host {
		return
	}
	r, forwarderCount := &a.client.route, len(a.listOwnForwarders())
	r.reviewedAt = a.now
	r.routeIndex++
	if r.silentSince == 0 {
		r.silentSince = a.now
	}
	switch {
	case forwarderCount == 0:
	case a.hasOperatorCall() || failure == failureRefusal && isForwarder:
		if r.routeIndex%(forwarderCount+len(a.listMembers())) < forwarderCount {
			r.routeIndex = forwarderCount
		}
	case failure == failureUpstream: // otherwise every host would be calling the members when they return
		r.silentSince = 0
		r.routeIndex %= 1 + substituteCount
	case r.routeIndex >= a.countPermittedServers() && (isForwarder || failure == failureSilence):
		r.routeIndex = 0
	}
}

// countPermittedServers grows with the time for which no server has answered; see levelTimeouts.
func (a *Agent) countPermittedServers() int {
	levelCount := 1
	for limit := levelTimeouts * a.config.ElectionTimeout; a.now-a.client.silentSince >= limit; limit *= levelTimeouts {
		levelCount++
	}
	return levelCount * (1 + substituteCount)
}

// hasOperatorCall reports whether a call waits that only few hosts make at a time. It must not fail, or take the catalog
// for lost, merely because forwarders are down.
func (a *Agent) hasOperatorCall() bool {
	return slices.ContainsFunc(a.calls, func(call *Call) bool { return call.handleAnswer != nil && !call.isRoutine })
}

// reviewRoute returns to a preferred forwarder once that answers, so that substitutes do not accumulate callers.
func (a *Agent) reviewRoute() {
	r, forwarders := &a.client.route, a.listOwnForwarders()
	preferred := forwarders[:min(r.routeIndex, len(forwarders))]
	i := slices.IndexFunc(preferred, func(host wire.HostID) bool { return a.getContact(host).heardAt > r.reviewedAt })
	if i >= 0 && !a.hasAttempt() {
		r.routeIndex = i
	} else if a.now >= r.reviewedAt+routeReviewTimeouts*a.config.ElectionTimeout {
		r.reviewedAt = a.now
		for _, host := range preferred {
			a.sendSurvey(host, surveyRequest{})
		}
	}
}

// isOneOfManyCallers reports whether this host calls a member itself, and thousands of others may be doing the same.
// That is so for hosts that know only a seed, until they have a place in the tree.
func (a *Agent) isOneOfManyCallers() bool {
	members, t := a.listMembers(), a.getTree()
	_, isForwarder := a.selectServer()
	forwarderCount := len(a.listOwnForwarders())
	switch {
	case isForwarder || slices.Contains(members, a.self) || a.hasOperatorCall():
		return false
	case forwarderCount > 0 && forwarderCount <= 1+substituteCount:
		return false // it replaces a host at the top of the tree, whose whole subtree would wait with it
	case a.stored.IsNew && slices.ContainsFunc(members, func(host wire.HostID) bool { return !t.configuredHosts.HasHost(host) }):
		return true
	}
	return len(hostTree{hosts: t.latestHosts, fanout: t.fanout}.listForwarders(a.self)) > 0
}
