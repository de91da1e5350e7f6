package catalog

import (
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// probesPerTick is the number of hosts that the job asks in turn, so that its work does not grow with the cluster.
	probesPerTick = 64
	// silentProbeCount is the number of unanswered probes, one in each tick, that make a host silent. Unlike a timeout,
	// a count does not run out while the leader itself is paused.
	silentProbeCount = 6
	// minStallTimeouts is the least time, in election timeouts, that a host gets to catch up with one added replica.
	minStallTimeouts = 20
)

// hostMonitor is what the placement job has found out about the hosts in its term.
type hostMonitor struct {
	hosts  map[wire.HostID]*monitoredHost
	cursor int
	// hasSurveyed says that each host of the first probes has answered or is silent. No move begins earlier.
	hasSurveyed          bool
	hasLoggedMassFailure bool
}

type monitoredHost struct {
	// probeCount counts the probes since the last answer, of which the first had the survey id firstProbeID.
	probeCount   int
	firstProbeID uint64
	hasAnswered  bool
	// progressAt is when the host last finished a move, or had none. stallCount counts its stalls.
	progressAt time.Duration
	stallCount int
}

// sighting is when an agent first saw a host's availability with the given version. It outlasts the agent's term, so
// that frequent elections do not postpone a repair for ever.
type sighting struct {
	version uint64
	seenAt  time.Duration
}

func (m *hostMonitor) getHost(id wire.HostID) *monitoredHost {
	if m.hosts == nil {
		m.hosts = map[wire.HostID]*monitoredHost{}
	}
	if m.hosts[id] == nil {
		m.hosts[id] = &monitoredHost{}
	}
	return m.hosts[id]
}

func (m *hostMonitor) isSilent(id wire.HostID) bool {
	return m.getHost(id).probeCount > silentProbeCount
}

// collectAnswer returns what is known of a host, after taking its answer into account. An answer that reports a disk
// fault does not count, because that host's replicas are part of no majority.
func (a *Agent) collectAnswer(id wire.HostID) *monitoredHost {
	h := a.placementJob.monitor.getHost(id)
	if answer := &a.getContact(id).answer; h.probeCount > 0 && answer.ID >= h.firstProbeID && !answer.HasDiskFault {
		h.probeCount = 0
		h.hasAnswered = true
	}
	return h
}

// probeHosts asks the hosts whose turn it is, and those whose answer is missing but that are not silent yet. A round
// takes at most a quarter of DeadHostTimeout, so that a mass failure is known before its first host is dead.
func (a *Agent) probeHosts() {
	m, hosts := &a.placementJob.monitor, a.placementJob.records.hosts
	turnCount := max(probesPerTick, int(2*time.Duration(len(hosts))*a.config.ElectionTimeout/a.config.DeadHostTimeout))
	for i := range hosts {
		record := &hosts[(m.cursor+i)%len(hosts)]
		h := a.collectAnswer(record.ID)
		if record.IsDecommissioned || i >= turnCount && (h.probeCount == 0 || m.isSilent(record.ID)) {
			continue
		}
		if len(a.registry.GetAddresses(record.ID)) == 0 {
			a.registry.updatePeer(record.ID, func(peer *peerRecord) { peer.Registered = record.Address })
		}
		a.sendSurvey(record.ID, surveyRequest{})
		if h.probeCount++; h.probeCount == 1 {
			h.firstProbeID = a.surveys.lastID
		}
	}
	m.cursor = (m.cursor + turnCount) % max(len(hosts), 1)
}

// judgeHosts returns the changes of the hosts' availabilities.
func (a *Agent) judgeHosts(counts moveCounts) (actions []action) {
	j := &a.placementJob
	isSurveyed := true
	for i := range j.records.hosts {
		record := &j.records.hosts[i]
		if record.IsDecommissioned {
			continue
		}
		h := a.collectAnswer(record.ID)
		if counts.incoming[record.ID] == 0 || h.progressAt == 0 {
			h.progressAt = a.now
		}
		isSurveyed = isSurveyed && (h.hasAnswered || h.probeCount == 0 || record.Availability != placement.Live)
		if availability := a.judgeHost(record, h); availability != record.Availability {
			actions = append(actions, action{
				Kind: actionSetAvailability, Host: record.ID, Availability: availability, Since: j.records.version,
			})
		}
	}
	j.monitor.hasSurveyed = j.monitor.hasSurveyed || isSurveyed
	if j.plan.IsMassFailure && !j.monitor.hasLoggedMassFailure {
		a.logAboutHost(0, slog.LevelError, "many hosts are silent at once, so their replicas are not replaced; "+
			"if they will not return, run `termraft rebalance --confirm-repair` (Host.ConfirmRepair)")
	}
	j.monitor.hasLoggedMassFailure = j.plan.IsMassFailure
	return actions
}

func (a *Agent) judgeHost(record *HostRecord, h *monitoredHost) placement.Availability {
	j, age := &a.placementJob, a.observeAvailability(record, h)
	stallTimeout := max(a.config.DeadHostTimeout, minStallTimeouts*a.config.ElectionTimeout)
	switch isSilent := j.monitor.isSilent(record.ID); {
	case isSilent && record.Availability.IsReachable():
		return placement.Silent
	case isSilent && age >= a.config.DeadHostTimeout:
		return placement.Dead
	case isSilent || !h.hasAnswered || record.Availability == placement.Stalled && age < stallTimeout:
		return record.Availability
	case a.now-h.progressAt >= stallTimeout<<h.stallCount: // a large snapshot eventually gets enough time
		return placement.Stalled
	}
	return placement.Live
}

var availabilityMessages = map[placement.Availability]string{
	placement.Silent:  "a host is silent or cannot write; its managed replicas are replaced after DeadHostTimeout",
	placement.Dead:    "a host is dead; its replicas of managed groups are replaced",
	placement.Stalled: "a host catches up with no added replica, and gets none for now; check its disk and its log",
}

// observeAvailability returns for how long the host has had its availability. A mass failure restarts that time, so
// that the last hosts of a zone get the whole timeout when the others return.
func (a *Agent) observeAvailability(record *HostRecord, h *monitoredHost) time.Duration {
	if record.Availability == placement.Live {
		delete(a.sightings, record.ID)
		return 0
	}
	isNew := a.sightings[record.ID].version != record.AvailabilityVersion
	if isNew {
		a.logAboutHost(record.ID, slog.LevelWarn, availabilityMessages[record.Availability])
	}
	if isNew && record.Availability == placement.Stalled {
		h.stallCount = min(h.stallCount+1, 8)
	}
	if isNew || a.placementJob.plan.IsMassFailure && record.Availability == placement.Silent {
		a.sightings[record.ID] = sighting{version: record.AvailabilityVersion, seenAt: a.now}
	}
	return a.now - a.sightings[record.ID].seenAt
}

func (a *Agent) logAboutHost(host wire.HostID, level slog.Level, text string) {
	a.environment.PostEvent(loop.LogRecord{Level: level, Message: text, Peer: host})
}
