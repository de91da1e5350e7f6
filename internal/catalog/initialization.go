package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Only the lowest initial voter begins the catalog's log, at most once for each of its replica ids, and only after all
// initial voters have said that their replicas are empty. Consent by a majority would fork or deadlock; see spec/.

// ErrClusterExists says that this host, or one that it reaches, is initialized.
var ErrClusterExists = errors.New("the cluster is already initialized")

// initStatus says why an initialization has not finished.
type initStatus struct {
	Reason           string        `json:"reason,omitempty"`
	InitializedHosts []wire.HostID `json:"initialized_hosts,omitempty"`
	// Lineage is that of the first entry that the lowest initial voter has stored for the request, or zero. An earlier
	// release omits it.
	Lineage *uint64 `json:"lineage,omitempty"`
}

type initialization struct {
	// requestedUntil is when the lowest initial voter stops, unless the caller asks again.
	requestedUntil             time.Duration
	contactSurvey, voterSurvey survey
	status                     initStatus
	search                     dataSearch
	// lineage is the next initStatus.Lineage.
	lineage uint64
	// isDiscarding says that the host has asked the loop to delete an earlier first entry.
	isDiscarding bool
	// isRequestingOffers says that all voters have answered that they are empty. An offer replaces a voter's id, so an
	// earlier request could take the majority from a first entry that another voter stores.
	isRequestingOffers bool
	// receivedStatus is the caller's copy of status.
	receivedStatus *initStatus
}

// hasBegun reports whether the caller's request has begun the cluster with incarnation.
func (i *initialization) hasBegun(incarnation uint64) bool {
	s := i.receivedStatus
	return i.lineage == incarnation || s != nil && (s.Lineage == nil || *s.Lineage == incarnation)
}

// InitCluster begins the initialization of a new cluster.
func (a *Agent) InitCluster() *Call {
	var contacts survey
	var search dataSearch
	var nextRequestAt time.Duration
	a.initialization.receivedStatus = nil
	return a.startLocalCall(func(call *Call) {
		hasRequested := nextRequestAt != 0
		if a.isInitialized() && hasRequested && a.initialization.hasBegun(a.host.Incarnation) {
			call.finish(nil)
			return
		}
		// The incarnation may arrive before the status that names it.
		if a.isInitialized() && (!hasRequested || a.hasWaitedSince(a.joinedAt, 1)) {
			call.finish(ErrClusterExists)
			return
		}
		coordinator := a.registry.ListInitialVoters()[0]
		status := cmp.Or(a.initialization.receivedStatus,
			&initStatus{Reason: fmt.Sprintf("waiting for hosts [%d]", coordinator)})
		if !hasRequested {
			isSearched := coordinator == a.self || a.searchAddressBook(&search) // the coordinator searches later
			isComplete := a.surveyContacts(&contacts) && isSearched
			call.Err = errors.New("waiting for contact from an existing cluster")
			status = &initStatus{
				Reason: status.Reason, InitializedHosts: catalogstate.SortHosts(append(a.listInitializedAnswers(&contacts), search.found...)),
			}
			if !isComplete && len(status.InitializedHosts) == 0 {
				return
			}
		}
		if len(status.InitializedHosts) > 0 {
			call.finish(fmt.Errorf("%w: on hosts %v", ErrClusterExists, status.InitializedHosts))
			return
		}
		call.Err = errors.New(status.Reason)
		if a.isDue(nextRequestAt) {
			nextRequestAt = a.scheduleStep(operatorRetryInterval.ToDuration(a.config.ElectionTimeout))
			a.send(coordinator, &message{IsInitRequest: true})
		}
	})
}

// surveyContacts asks the contacts, and the initialized hosts that have contacted this one, about their cluster.
func (a *Agent) surveyContacts(s *survey) (isComplete bool) {
	hosts := catalogstate.SortHosts(append(a.registry.ListContacts(), a.listInitializedHosts()...))
	return a.advanceSurvey(s, hosts, surveyRequest{}) && a.hasWaitedForContact()
}

func (a *Agent) listInitializedAnswers(s *survey) []wire.HostID {
	return a.listContacts(func(c *contact) bool { return s.isAnsweredBy(c) && c.incarnation != 0 })
}

func (a *Agent) handleInitRequest(from wire.HostID) {
	i := &a.initialization
	if a.now >= i.requestedUntil {
		*i = initialization{receivedStatus: i.receivedStatus, status: initStatus{Reason: "asking the other hosts"}}
	}
	i.requestedUntil = a.now + a.config.ElectionTimeout
	i.status.Lineage = new(i.lineage)
	a.send(from, &message{InitStatus: new(i.status)})
}

// advanceInitialization is the lowest initial voter's part of InitCluster.
func (a *Agent) advanceInitialization() {
	i := &a.initialization
	if a.isInitialized() || a.now >= i.requestedUntil {
		return
	}
	voters, earlier := a.registry.ListInitialVoters(), a.server.summary.Latest
	isComplete := a.surveyContacts(&i.contactSurvey)
	request := surveyRequest{IsForInit: true}
	if i.isRequestingOffers {
		request.CoordinatorID = a.server.summary.EmptyID
	}
	initialized := a.listInitializedAnswers(&i.contactSurvey)
	if isComplete && len(initialized) == 0 {
		request.OrphanedID = a.findOrphanedReplica(voters)
	}
	a.advanceSurvey(&i.voterSurvey, voters, request)
	members, err := a.collectEmptyVoters(voters)
	switch {
	case len(initialized) > 0:
		if earlier == nil { // otherwise that entry may have committed, under another leader
			i.status.InitializedHosts = initialized
		}
	case earlier != nil:
		i.lineage = earlier.Lineage
		i.status.Reason = fmt.Sprintf("waiting for a majority of hosts %v", voters)
		// An interrupted initialization starts again only if it can no longer commit: the answers may be outdated.
		hasNewID := a.server.group != nil && a.server.group.GetView().Recovering
		if err == nil && (hasNewID || !retainsMajority(earlier, members[1:])) {
			a.discardFirstEntry(earlier.Lineage)
			i.isDiscarding = true
		}
	case i.isDiscarding:
		i.isDiscarding, i.lineage = false, 0
		a.restartVoterSurvey(false)
	case err != nil:
		i.status.Reason = err.Error()
	case members[0].Replica == 0:
	case !i.isRequestingOffers:
		a.restartVoterSurvey(true)
	case !a.searchAddressBook(&i.search): // as late as possible, since it asks each host only once
		i.status.Reason = "asking the other hosts"
	case len(i.search.found) > 0:
		i.status.InitializedHosts = i.search.found
	case isComplete:
		i.lineage = cmp.Or(i.lineage, a.beginCatalogLog(0, members)) // the loop ignores a second first entry
	}
}

func (a *Agent) restartVoterSurvey(isRequestingOffers bool) {
	a.initialization.isRequestingOffers = isRequestingOffers
	a.initialization.voterSurvey = survey{}
	a.scheduleStep(0)
}

// retainsMajority reports whether this host, and those of others that first names, are a majority of its voters.
func retainsMajority(first *wire.Membership, others []wire.Member) bool {
	voterCount := 1
	for _, member := range others {
		if first.HasVoter(member) {
			voterCount++
		}
	}
	return voterCount > len(first.Voters)/2
}

// collectEmptyVoters returns the replica ids of voters, or why one of the other voters cannot take part.
func (a *Agent) collectEmptyVoters(voters []wire.HostID) (members []wire.Member, err error) {
	if voters[0] != a.self {
		return nil, fmt.Errorf("the hosts have different Peers: the lowest hosts are %v on host %d", voters, a.self)
	}
	var missingHosts []wire.HostID
	for _, host := range voters {
		switch c := a.getContact(host); {
		case host == a.self:
			members = append(members, wire.Member{Host: host, Replica: a.server.summary.EmptyID})
		case !a.initialization.voterSurvey.isAnsweredBy(c) || c.answer.EmptyID == 0:
			missingHosts = append(missingHosts, host)
		case !slices.Equal(c.answer.InitialVoters, voters):
			return nil, fmt.Errorf("the hosts have different Peers: the lowest hosts are %v on host %d, and %v on host %d",
				voters, a.self, c.answer.InitialVoters, host)
		case c.answer.Rules < catalogstate.CurrentRules && a.server.summary.Latest == nil:
			return nil, fmt.Errorf("host %d runs an older release, but a new cluster needs protocol version %d; upgrade that host",
				host, catalogstate.CurrentRules)
		case a.initialization.isRequestingOffers && a.server.summary.Latest == nil &&
			c.answer.CoordinatorID != a.server.summary.EmptyID:
			missingHosts = append(missingHosts, host)
		default:
			members = append(members, wire.Member{Host: host, Replica: c.answer.EmptyID})
		}
	}
	if len(missingHosts) > 0 {
		return nil, fmt.Errorf("waiting for hosts %v, which must run with empty data directories", missingHosts)
	}
	return members, nil
}
