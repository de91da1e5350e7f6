package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Each host polls its forwarder, and each member the catalog's leader. A poll says which hosts are running, and the
// frame of its answer carries the catalog's stamp, so it also brings catalog delta to hosts that share no group. A request
// says the same, so a host that makes requests polls less.

// presence is what a host and the hosts that poll it know about running hosts.
type presence struct {
	// Heard holds the hosts that poll, and Silent those that a peer cannot reach or whose disks fail.
	Heard  catalogstate.HostSet `json:"heard,omitempty"`
	Silent catalogstate.HostSet `json:"silent,omitempty"`
	// IsForLeader says that the receiver must not pass the presence on. Members that take turns at leading would
	// otherwise keep reporting a dead host to each other.
	IsForLeader bool `json:"for_leader,omitempty"`
}

func (p *presence) isEqualTo(other *presence) bool {
	return slices.Equal(p.Heard, other.Heard) && slices.Equal(p.Silent, other.Silent)
}

func (p *presence) isPresent(host wire.HostID) bool {
	return p.Heard.HasHost(host) && !p.Silent.HasHost(host)
}

type receivedPresence struct {
	presence
	receivedAt time.Duration
}

type poller struct {
	received map[wire.HostID]receivedPresence
	// missingTickCounts counts the ticks of the placement job in which each host was not present. It outlasts a term, so
	// that frequent elections do not hide a dead host.
	missingTickCounts map[wire.HostID]int
	// unreachablePeers holds the group peers that have not answered since a failed dial.
	unreachablePeers map[wire.HostID]*unreachablePeer
	// usedServer is the last host that has answered. Its connection is closed at releaseAt.
	usedServer wire.HostID
	releaseAt  time.Duration
	// sent is the presence of the last poll, and sentTo its receiver.
	sent   presence
	sentTo wire.HostID
	pollState
}

type unreachablePeer struct {
	since, askAt time.Duration
	isReported   bool
}

type pollState struct {
	// server was sent the last poll at sentAt. surveyID is that poll's, or zero once it has been answered or has failed.
	server         wire.HostID
	surveyID       uint64
	sentAt, nextAt time.Duration
	failureCount   int
}

const (
	// pollsPerDeadHostTimeout gives the interval of the polls. A host that no peer reports is probed after about four
	// intervals: two until its presence expires, one until that is passed on, and one for a failover.
	pollsPerDeadHostTimeout = 20
	// presencePollCount is the lifetime of a presence, in intervals. It outlasts one lost poll.
	presencePollCount = 2
	// pollTimeouts is the time, in election timeouts, for the answer to a poll. No call waits for it.
	pollTimeouts = 3
)

func newPoller() poller {
	return poller{
		received: map[wire.HostID]receivedPresence{}, missingTickCounts: map[wire.HostID]int{},
		unreachablePeers: map[wire.HostID]*unreachablePeer{},
	}
}

func (a *Agent) getPollInterval() time.Duration {
	return max(a.config.DeadHostTimeout/pollsPerDeadHostTimeout, a.config.ElectionTimeout)
}

// expeditePoll passes a change on soon, but combines those of half an election timeout.
func (a *Agent) expeditePoll() {
	if p := &a.poller; p.failureCount == 0 {
		p.nextAt = min(p.nextAt, p.sentAt+minPollInterval.ToDuration(a.config.ElectionTimeout))
	}
}

func (a *Agent) storePresence(from wire.HostID, received *presence) {
	previous := a.poller.received[from]
	a.poller.received[from] = receivedPresence{*received, a.now}
	if !previous.isEqualTo(received) && !a.poller.sent.isEqualTo(a.collectPresence(false)) {
		a.expeditePoll()
	}
}

// collectPresence returns the union of this host's own presence and of those that have not expired.
func (a *Agent) collectPresence(isLeader bool) *presence {
	var silentPeers []wire.HostID
	for host, peer := range a.poller.unreachablePeers {
		if peer.isReported {
			silentPeers = append(silentPeers, host)
		}
	}
	if a.host.HasDiskFault {
		silentPeers = append(silentPeers, a.self)
	}
	heard, silent := []catalogstate.HostRange{{a.self, a.self}}, []catalogstate.HostRange(catalogstate.NewHostSet(silentPeers))
	for host, received := range a.poller.received {
		if a.now > received.receivedAt+presencePollCount*a.getPollInterval() {
			delete(a.poller.received, host)
		} else if isLeader || !received.IsForLeader {
			heard = append(heard, received.Heard...)
			silent = append(silent, received.Silent...)
		}
	}
	return &presence{Heard: catalogstate.MergeRanges(heard), Silent: catalogstate.MergeRanges(silent)}
}

func (a *Agent) recordUnreachablePeer(host wire.HostID) {
	if a.poller.unreachablePeers[host] == nil && slices.Contains(a.listMemberHosts(), host) {
		a.poller.unreachablePeers[host] = &unreachablePeer{since: a.now, askAt: a.now}
	}
}

// watchUnreachablePeers asks each of them once in an election timeout, and reports it unless it answers the first time. A failed
// dial alone is no reason: when a cluster starts, most hosts dial a peer that starts a moment later.
func (a *Agent) watchUnreachablePeers() {
	peers, timeout := a.poller.unreachablePeers, a.config.ElectionTimeout
	for _, host := range slices.Sorted(maps.Keys(peers)) {
		peer := peers[host]
		isUnreachable := a.getContact(host).heardAt <= peer.since && slices.Contains(a.listMemberHosts(), host)
		if isSilent := isUnreachable && a.now >= peer.since+timeout; isSilent != peer.isReported {
			peer.isReported = isSilent
			a.expeditePoll()
		}
		if !isUnreachable {
			delete(peers, host)
		} else if a.isDue(peer.askAt) {
			peer.askAt = a.scheduleStep(timeout)
			a.sendSurvey(host, surveyRequest{})
		}
	}
}

// advancePoll polls when that is due. The first poll follows the first answer.
func (a *Agent) advancePoll() {
	p, timeout := &a.poller, a.config.ElectionTimeout
	if !a.canPoll() {
		return
	}
	a.watchUnreachablePeers()
	a.releaseServer()
	var leader wire.HostID
	if a.server.group != nil && slices.Contains(a.stored.Catalog.Voters, a.self) {
		if leader = a.server.group.GetView().Leader; leader == 0 || leader == a.self {
			p.pollState = pollState{}
			return
		}
		if leader != p.server {
			p.pollState = pollState{}
		}
	}
	if p.surveyID != 0 && !a.finishPoll() || !a.isDue(p.nextAt) {
		return
	}
	if t := a.getTree(); a.isOneOfManyCallers() && (a.hasAttempt() || !slices.Equal(t.hosts, t.latestHosts)) {
		p.nextAt = a.scheduleStep(timeout) // it will soon have a forwarder, or the members are busy
		return
	}
	if p.server = leader; leader == 0 {
		a.reviewRoute()
		p.server, _ = a.selectServer()
	}
	if report := a.beginPoll(leader != 0); p.server != 0 {
		p.surveyID = a.surveys.allocateID()
		a.send(p.server, &message{Survey: &surveyRequest{ID: p.surveyID}, Presence: report})
		a.scheduleStep(pollTimeouts * timeout)
	}
}

func (a *Agent) canPoll() bool {
	return a.client.version != 0 && !a.isDeclaredLost && !a.isDecommissioned
}

// beginPoll returns the presence for poller.server, and schedules the next poll.
func (a *Agent) beginPoll(isForLeader bool) *presence {
	p, interval := &a.poller, a.getPollInterval()
	p.sentAt = a.now
	p.nextAt = a.scheduleStep(interval - time.Duration(a.config.Random.Int64N(int64(interval/4))))
	// The previous server would pass the silent hosts on until the presence expires, even if they have returned.
	if p.sentTo != p.server && p.sentTo != 0 && len(p.sent.Silent) > 0 {
		p.sent.Silent = nil
		a.send(p.sentTo, &message{Presence: new(p.sent)})
	}
	p.sent, p.sentTo = *a.collectPresence(false), p.server
	p.sent.IsForLeader = isForLeader
	return new(p.sent)
}

// attachPresence lets m, an attempt at server, replace the next poll. Only a poll leads back to a preferred forwarder,
// or ends the backoff of a failed poll.
func (a *Agent) attachPresence(m *message, server wire.HostID) {
	p := &a.poller
	if a.canPoll() && a.client.routeIndex == 0 && p.surveyID == 0 && p.failureCount == 0 && a.server.group == nil {
		p.server = server
		m.Presence = a.beginPoll(false)
	}
}

func (p *poller) scheduleRelease(server wire.HostID, releaseAt time.Duration) {
	if server != p.usedServer || releaseAt > p.releaseAt {
		p.usedServer = server
		p.releaseAt = releaseAt
	}
}

// releaseServer closes a connection that the next poll would not use, so that an idle forwarder holds none. The transport
// closes the connection of a poll after one idle election timeout.
func (a *Agent) releaseServer() {
	p := &a.poller
	if p.usedServer != 0 && a.getPollInterval() > a.config.ElectionTimeout && a.isDue(p.releaseAt) && !a.hasAttempt() {
		a.environment.Release(p.usedServer)
		p.usedServer = 0
	}
}

// finishPoll reports whether the last poll has been answered or has failed. After a failure the next server is due.
func (a *Agent) finishPoll() bool {
	p, timeout := &a.poller, a.config.ElectionTimeout
	switch c := a.getContact(p.server); {
	case c.answer.ID >= p.surveyID:
		p.failureCount = 0
		a.client.silentSince = 0
		p.scheduleRelease(p.server, a.now)
		a.releaseServer()
	case c.unreachableAt > p.sentAt || a.isDue(p.sentAt+pollTimeouts*timeout):
		if !a.hasAttempt() { // an attempt judges its server itself
			a.avoidServer(p.server, failureSilence)
		}
		p.nextAt = min(p.nextAt, a.now+minPollBackoff.ToDuration(timeout)<<min(p.failureCount, 8))
		p.failureCount++
	default:
		return false
	}
	p.surveyID = 0
	return true
}
