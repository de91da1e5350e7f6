// Package catalog records which hosts and groups a cluster has, so that no group is created twice.
//
// The catalog is an internal group, whose state machine is in package catalogstate. Agent is every host's client of it, and its
// server on the hosts that hold a replica. Package identity holds what a host stores about its cluster. There is no goroutine,
// clock or I/O, so the simulator runs the production code. Nothing here is on the path of a proposal, a read, an election, a
// membership change or a restart. See journal/catalog.md.
package catalog

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Environment is what an Agent needs from its host. No method may block.
type Environment interface {
	// PostEvent passes event to the loop.
	PostEvent(event loop.Event)
	// Submit sets the start time of call, and passes it to the loop without admission.
	Submit(group *task.Group, call *request.Request)
	// StartCatalog starts this host's replica of the catalog.
	StartCatalog(state *catalogstate.State) *task.Group
	// RequestStart asks the program to start a group of which this host is a member.
	RequestStart(id wire.GroupID)
	// Redial says that host has a new address, and Disconnect that its connections need a new handshake.
	Redial(host wire.HostID)
	Disconnect(host wire.HostID)
	// Release closes the connections to host without the loss of a message, unless it shares a group with this one.
	Release(host wire.HostID)
	// Wake schedules a Step. Any goroutine may call it.
	Wake()
	// GetUnixMicroseconds returns the wall-clock time.
	GetUnixMicroseconds() uint64
}

// Config configures an Agent.
type Config struct {
	Settings        catalogstate.HostSettings
	ElectionTimeout time.Duration
	DeadHostTimeout time.Duration
	// Fanout is that of the tree of hosts. Zero stands for DefaultFanout.
	Fanout      int
	Random      *rand.Rand
	Registry    *identity.Registry
	Environment Environment
}

// Agent keeps one host and the catalog in agreement. Calls of its methods must not overlap.
type Agent struct {
	config      Config
	self        wire.HostID
	environment Environment
	registry    *identity.Registry
	// stored is the registry's content. Only the agent changes its fields other than Peers, so it reads them unlocked.
	stored *identity.Content
	// postedRevision is the last revision of the registry that was passed to the loop.
	postedRevision uint64
	// revokedHosts lists the hosts that a recovery of this directory has declared lost.
	revokedHosts []wire.HostID
	// isDeclaredLost and isDecommissioned say that a peer has refused this host for that reason.
	isDeclaredLost, isDecommissioned bool
	hasDisconnectedClone             bool

	// secondClusterErr is why haltBesideSecondCluster has halted the replicas, or nil.
	secondClusterErr error
	// joinedAt is when this run has learned its incarnation.
	now, startedAt, joinedAt, deadline time.Duration
	isIdle                             bool
	host                               loop.HostSummary
	ownMessages                        []*message // sent to this host

	replicas                 replicas
	surveys                  surveys
	client                   client
	server                   server
	callers                  callers
	tree                     treeCache
	poller                   poller
	planner                  planner
	placementJob             placementJob
	condition                conditionReporter
	availabilityObservations map[wire.HostID]availabilityObservation
	initialization           initialization
	offer                    offer
	founding                 survey
	bootstrapHost            bootstrapHost
	recovery                 recovery
	restoreComparison        restoreComparison
	calls                    []*Call
	pinReviewAt              time.Duration
	pinReads                 []*pinRead
	clusterErrText           string
}

// NewAgent returns the agent of a host that has recovered stored. now is the loop's monotonic time.
func NewAgent(config Config, stored *wire.StoredHost, now time.Duration) *Agent {
	config.Fanout = cmp.Or(config.Fanout, DefaultFanout)
	a := &Agent{
		config: config, self: config.Registry.GetConfig().Host, environment: config.Environment, registry: config.Registry,
		stored: config.Registry.GetContent(), now: now, startedAt: now,
		replicas: replicas{byID: map[wire.GroupID]*replica{}}, surveys: newSurveys(config.Random),
		poller: newPoller(), restoreComparison: newRestoreComparison(config.Registry.GetContent().RestoredGroups),
		client: client{hosts: map[wire.HostID]catalogstate.HostRecord{}}, availabilityObservations: map[wire.HostID]availabilityObservation{},
	}
	for _, peer := range stored.Peers {
		if peer.Watermark.IsRevocation() {
			a.revokedHosts = append(a.revokedHosts, peer.Host)
		}
	}
	if recovery := a.stored.Recovery; recovery != nil {
		a.revokedHosts = catalogstate.SortHosts(append(a.revokedHosts, recovery.LostHosts...))
	}
	a.isDeclaredLost, a.isDecommissioned = a.stored.IsDeclaredLost, a.stored.IsDecommissioned
	a.publishExclusion() // before the program can start a group
	if len(a.stored.OutdatedLineages) > 0 {
		a.publishOutdatedLineages()
	}
	a.haltBesideSecondCluster()
	a.raiseTermBound(a.stored.TermBound) // that of an offline command has no Since
	if stored.WasIntactFormat1 && a.stored.IsNew {
		a.registry.Update(func(content *identity.Content) { content.IsFromFormat1 = true })
	}
	a.observeHost(loop.HostSummary{Incarnation: stored.State.Incarnation}) // a call may precede the loop's first step
	return a
}

// Step processes what the loop has observed, and does everything that is due at the monotonic time now.
func (a *Agent) Step(now time.Duration, observations *loop.Observations) {
	a.now = now
	a.deadline = raft.Never
	if observations.Host != nil {
		a.observeHost(*observations.Host)
	}
	for i := range observations.Replicas {
		a.observeReplica(&observations.Replicas[i])
	}
	for _, contact := range observations.Contacts {
		a.handleContactedGroup(contact)
	}
	a.maintainCatalogReplica()
	for _, received := range observations.Messages {
		a.receiveMessage(received)
	}
	a.receiveOwnMessages()
	if observations.NewerPeer != 0 {
		a.fetchCatalogDelta(observations.NewerPeer)
	}
	a.answerCallers()
	a.answerPinQueries()
	a.advanceLocalCalls()
	a.advanceRestoreComparison()
	if a.host.IsVerified {
		a.lookUpUncheckedHosts()
		a.discoverCatalog()
		a.advanceInvitations()
		a.advanceInitialization()
		a.advanceBootstrapHost()
		a.advanceRecovery()
		a.reviewReplicas()
		a.maintainDeferredPins()
		a.maintainCondition()
		a.lookUpRemovedReplicas()
		a.resolveMemberAddresses()
		a.advanceUplink()
		a.maintainCatalogVoters()
		a.maintainPlacement()
	}
	a.haltBesideSecondCluster()
	a.separateCopy()
	a.disconnectClone()
	a.publishClusterError()
	a.isIdle = a.deadline == raft.Never
	a.lookUpEmptyReplicas()
	a.advancePoll()
	a.registry.SetCatalogState(a.server.state)
	a.postRegistry()
}

func (a *Agent) postRegistry() {
	if event, hasChanged := a.registry.EncodeIfChanged(a.postedRevision); hasChanged {
		a.postedRevision = event.Revision
		a.environment.PostEvent(event)
	}
}

// GetDeadline returns the time at which Step must run, even without input.
func (a *Agent) GetDeadline() time.Duration { return a.deadline }

// IsIdle reports whether the agent's next step is only for the work of each poll interval.
func (a *Agent) IsIdle() bool { return a.isIdle }

// isDue reports whether time has come. If not, it schedules a step for then.
func (a *Agent) isDue(time time.Duration) bool {
	if time > a.now {
		a.deadline = min(a.deadline, time)
	}
	return time <= a.now
}

// scheduleStep schedules a step after delay, and returns its time.
func (a *Agent) scheduleStep(delay time.Duration) time.Duration {
	a.deadline = min(a.deadline, a.now+delay)
	return a.now + delay
}

func (a *Agent) isInitialized() bool { return a.host.Incarnation != 0 }

func (a *Agent) observeHost(host loop.HostSummary) {
	previous := a.host
	a.host = host
	if host.IsProtocol6Finalized {
		a.registry.ConfirmProtocol6()
	}
	if host.HasDiskFault != previous.HasDiskFault {
		a.expeditePoll()
	}
	if host.IdentityResets != previous.IdentityResets {
		a.registry.Update(func(content *identity.Content) { content.MayLackGroups = true })
		a.abandonExchange() // it may offer ids that are void now
	}
	if host.Incarnation != previous.Incarnation {
		a.joinedAt = a.now
		a.registry.SetIncarnation(host.Incarnation)
		a.abandonExchange()
		a.surveys.discovery = survey{}
		if host.Incarnation != wire.InheritedIncarnation {
			a.learnCatalog(&catalogstate.Members{Lineage: host.Incarnation})
		}
		a.shareIncarnation()
	}
}

// learnCatalog binds the host to the catalog with members, unless it knows a later catalog or membership.
func (a *Agent) learnCatalog(members *catalogstate.Members) {
	known := &a.stored.Catalog
	isNewLineage := members.Lineage > known.Lineage
	isFirst := len(known.Voters) == 0 && len(members.Voters) > 0
	isNewer := members.Lineage == known.Lineage && (members.Index > known.Index || isFirst)
	if !isNewLineage && !isNewer {
		return
	}
	a.rememberHosts(members.ListHosts())
	if isNewLineage && a.server.state != nil {
		a.rememberHosts(a.server.state.ListHosts())
	}
	revision := a.registry.Update(func(content *identity.Content) {
		content.Catalog = *members
		if isNewLineage {
			content.Epoch = 0
		}
	})
	if isNewLineage {
		a.restartClient(revision)
	}
}
