package catalog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// exchangeRequest asks a member of the catalog to commit Command, unless that is empty, and then to answer Query.
type exchangeRequest struct {
	ID      uint64  `json:"id"`
	Command command `json:"command"`
	Query   query   `json:"query"`
}

type exchangeResponse struct {
	ID     uint64  `json:"id"`
	Answer *answer `json:"answer,omitempty"` // nil if the member could not serve the request
}

// exchange is one request with all its attempts. An agent has at most one, which carries everything that is due.
type exchange struct {
	request  exchangeRequest
	replicas []*replica
	calls    []*Call
	server   wire.HostID // of the last attempt, or zero once that has failed
	resendAt time.Duration
}

// client is the agent's side of the exchanges with the catalog.
type client struct {
	current *exchange
	// isSyncDue says that the catalog may have news.
	isSyncDue bool
	// failureCount counts the attempts since the last answer, and serverOffset selects the member to ask.
	failureCount, serverOffset int
	// requiredRevision must be durable before the next exchange. It binds the host to the catalog, so that it never
	// returns to an earlier one, and during a fill it covers the exclusions.
	requiredRevision uint64
	// registeredRevision is zero until the host is registered. It must be durable before the host enrolls, so that the
	// host can name the others to a later catalog.
	registeredRevision uint64
	// version is that of the last answer, or zero.
	version   uint64
	isFilling bool
	// destinationCount is that of the last answer.
	destinationCount int
	// hosts holds the records that this run has received. During a fill, those include all awaited hosts.
	hosts map[wire.HostID]HostRecord
	// unresolvedHosts lists the hosts without an address, for the next query.
	unresolvedHosts []wire.HostID
}

// maxExchangeReplicas bounds a command to about 100 KiB.
const maxExchangeReplicas = 1024

// restartClient forgets what an earlier catalog has said. revision binds the host to the new one.
func (a *Agent) restartClient(revision uint64) {
	a.abandonExchange()
	a.client = client{requiredRevision: revision, hosts: map[wire.HostID]HostRecord{}}
	a.forgetRecords()
}

func (a *Agent) abandonExchange() {
	if current := a.client.current; current != nil {
		a.client.current = nil
		a.client.isSyncDue = true
		for _, r := range current.replicas {
			a.queueReplica(r)
		}
	}
}

// listServers returns the hosts that may serve a request. An uninitialized host believes any peer for that purpose.
func (a *Agent) listServers() []wire.HostID {
	if a.isInitialized() {
		return a.stored.Catalog.Voters
	}
	var servers []wire.HostID
	for _, host := range a.listInitializedHosts() {
		servers = append(servers, a.getContact(host).catalog.Voters...)
	}
	return slices.DeleteFunc(sortHosts(servers), func(host wire.HostID) bool { return host == a.self })
}

// advanceExchange starts an exchange if anything is due, and repeats an attempt that has failed or is overdue.
func (a *Agent) advanceExchange() {
	c, servers := &a.client, a.listServers()
	if len(servers) == 0 || a.host.DurableRevision < c.requiredRevision {
		return
	}
	if c.current == nil {
		if c.current = a.buildExchange(); c.current == nil {
			return
		}
	} else if a.isDue(c.current.resendAt) {
		c.failureCount++
		c.serverOffset++
	} else {
		return
	}
	first := slices.Index(servers, a.self)
	if first < 0 {
		first = int(uint64(a.self) % uint64(len(servers)))
	}
	c.current.server = servers[(first+c.serverOffset)%len(servers)]
	c.current.resendAt = a.scheduleStep(a.config.ElectionTimeout/2 + a.drawBackoff())
	a.send(c.current.server, &message{Request: &c.current.request})
}

// drawBackoff returns a delay that grows with the failures, to at most one election timeout. A server without a leader
// holds a request for longer than the time between two attempts, so one is waiting when the catalog has recovered.
func (a *Agent) drawBackoff() time.Duration {
	delay := a.config.ElectionTimeout / 64 << min(a.client.failureCount, 5)
	return delay + time.Duration(a.config.Random.Int64N(int64(delay)))
}

func (a *Agent) handleServerFailure(host wire.HostID) {
	if current := a.client.current; current != nil && current.server == host {
		current.server = 0
		// The next server may work, so all of them are tried within one backoff.
		current.resendAt = min(current.resendAt, a.now+a.drawBackoff()/maxVoterCount)
	}
}

// buildExchange returns the exchange of everything that is due, or nil.
func (a *Agent) buildExchange() *exchange {
	c := &a.client
	e := &exchange{request: exchangeRequest{Command: command{Host: a.self}, Query: query{Since: c.version}}}
	if c.version != 0 { // the first answer says what the catalog lacks
		a.addReplicas(e)
		a.addCalls(e)
		if c.registeredRevision == 0 && a.replicas.queue.GetLength() == 0 {
			e.request.Command.Registration = a.buildRegistration()
		}
		if !c.isSyncDue && len(e.replicas)+len(e.calls) == 0 && e.request.Command.isEmpty() {
			return nil
		}
	}
	q := &e.request.Query
	q.HostsSince = a.stored.Epoch
	q.Hosts = append(q.Hosts, c.unresolvedHosts...)
	c.unresolvedHosts = nil
	c.isSyncDue = false
	e.request.ID = a.config.Random.Uint64()
	return e
}

func (a *Agent) addCalls(e *exchange) {
	q := &e.request.Query
	for _, call := range a.calls {
		if call.handleAnswer == nil || call.isDone || !a.isDue(call.nextAt) {
			continue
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

func (a *Agent) handleResponse(from wire.HostID, lineage uint64, response *exchangeResponse) {
	c, e, received := &a.client, a.client.current, response.Answer
	if e == nil || response.ID != e.request.ID {
		return
	}
	if received == nil || !a.isInitialized() || lineage != a.stored.Catalog.Lineage {
		a.handleServerFailure(from)
		return
	}
	c.current = nil
	c.failureCount = 0
	c.version = received.Version
	c.isFilling = received.IsFilling
	c.destinationCount = received.DestinationCount
	a.storeHosts(received, e.request.Command.Registration != nil)
	a.storeRecords(received, e)
	for _, call := range e.calls {
		if !call.isDone {
			call.handleAnswer(call, received)
		}
	}
}

// ErrCatalogUnavailable says that no member of the catalog answers for a majority.
var ErrCatalogUnavailable = errors.New("the catalog is unavailable")

// describeUnavailability returns why the catalog does not answer, or nil if the last attempt has not failed.
func (a *Agent) describeUnavailability() error {
	switch voters := a.stored.Catalog.Voters; {
	case a.describeIsolation() != nil:
		return fmt.Errorf("%w: %w", ErrCatalogUnavailable, a.describeIsolation())
	case len(voters) == 0:
		return fmt.Errorf("%w: this host has not found it; after an upgrade or a restore it forms once a majority of "+
			"the hosts runs, or through `termraft catalog rebuild` (Host.RebuildCatalog)", ErrCatalogUnavailable)
	case a.client.failureCount > 0:
		return fmt.Errorf("%w: no majority of hosts %v answers; if their data is lost for good, "+
			"run `termraft catalog rebuild` (Host.RebuildCatalog)", ErrCatalogUnavailable, voters)
	}
	return nil
}
