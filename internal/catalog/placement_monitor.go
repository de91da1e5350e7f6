package catalog

import (
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/placement"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// probesPerTick bounds the hosts that the job begins to probe in one tick.
	probesPerTick = 16
	// reportTimeouts is the time, in election timeouts, for which peers must report a host while they report many. When
	// a cluster starts, most hosts are reported by a peer that has started earlier.
	reportTimeouts = 2 * pollTimeouts
	// failoverTimeouts is the time, in election timeouts after its next poll, that a missing host gets to find another
	// forwarder. Without it, the failure of one forwarder would make the leader dial its whole subtree.
	failoverTimeouts = (2 + substituteCount) * pollTimeouts
	// silentProbeCount is the number of unanswered probes, one in each tick, that make a host silent. Unlike a timeout,
	// a count does not run out while the leader itself is paused.
	silentProbeCount = 6
	// minStallTimeouts is the least time, in election timeouts, that a host gets to catch up with one added replica.
	minStallTimeouts = 20
)

// hostMonitor is what the placement job has found out about the hosts in its term.
type hostMonitor struct {
	hosts map[wire.HostID]*monitoredHost
	// tickedAt is the time of the previous probeHosts.
	tickedAt time.Duration
	// hasSurveyed says that each host of the first probes has answered or is silent. No move begins earlier.
	hasSurveyed          bool
	hasLoggedMassFailure bool
}

type monitoredHost struct {
	// probeCount counts the probes since the last answer, of which the first had the survey id firstProbeID.
	probeCount   int
	firstProbeID uint64
	// hasAnswered says that the host has answered a probe or has polled, and isPresent that it polls unsuspected.
	hasAnswered, isPresent bool
	// probedAt is the time of the last probe, and streakCount counts the unanswered ones in consecutive ticks up to it.
	// The host is probed again after probeDelay, unless it is present and live.
	probedAt, probeDelay time.Duration
	streakCount          int
	// progressAt is when the host last finished a move, or had none. stallCount counts its stalls.
	progressAt time.Duration
	stallCount int
}

// availabilityObservation is when an agent first saw a host's availability with the given version. It outlasts the agent's term, so
// that frequent elections do not postpone a repair for ever.
type availabilityObservation struct {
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
		h.streakCount = 0
		h.probeDelay = max(h.probeDelay, a.getPollInterval()) // an earlier poll may only repeat the refuted report
		a.environment.Release(id)
		h.hasAnswered = true
	}
	return h
}

// probeHosts asks the hosts that a peer reports as silent, that have stopped polling, or that may have returned. All
// hosts can be probed within a quarter of DeadHostTimeout, so that a mass failure is known before its first host is dead.
func (a *Agent) probeHosts() {
	hosts, timeout := a.placementJob.records.Hosts, a.config.ElectionTimeout
	known := a.collectPresence(true)
	budget := max(probesPerTick, int(2*time.Duration(len(hosts))*timeout/a.config.DeadHostTimeout))
	reportDelay, absenceDelay := reportTimeouts*timeout, a.getPollInterval()+failoverTimeouts*timeout
	if a.countMissingHosts(known) <= a.config.Fanout {
		reportDelay, absenceDelay = 0, 0 // these probes cost no more connections than a host's children do
	}
	for i := range hosts {
		record := &hosts[i]
		if record.IsDecommissioned {
			continue
		}
		h := a.collectAnswer(record.ID)
		isPresent := known.isPresent(record.ID)
		if isPresent != h.isPresent {
			h.isPresent = isPresent
			h.probeDelay = 0
		}
		isLive := record.Availability.IsReachable() && h.probeCount == 0
		h.hasAnswered = h.hasAnswered || isPresent && isLive
		missingTime := time.Duration(a.poller.missingTickCounts[record.ID]) * placementTickInterval.ToDuration(timeout)
		isSuspected := !isLive || missingTime > absenceDelay || missingTime > reportDelay && known.Silent.HasHost(record.ID)
		switch {
		case h.probeCount > 0 && h.probeCount <= silentProbeCount || a.isAlmostDead(record):
			a.probeHost(record.ID, h)
		case isSuspected && budget > 0 && a.now >= h.probedAt+h.probeDelay:
			budget--
			h.probeDelay = min(max(2*h.probeDelay, placementTickInterval.ToDuration(timeout)), a.config.DeadHostTimeout/4)
			a.probeHost(record.ID, h)
		}
	}
	a.placementJob.monitor.tickedAt = a.now
}

// countMissingHosts returns the number of reachable hosts that are not present, and counts this tick for each of them.
func (a *Agent) countMissingHosts(known *presence) (count int) {
	for i := range a.placementJob.records.Hosts {
		record := &a.placementJob.records.Hosts[i]
		if known.isPresent(record.ID) || record.IsDecommissioned || !record.Availability.IsReachable() {
			delete(a.poller.missingTickCounts, record.ID)
		} else {
			a.poller.missingTickCounts[record.ID]++
			count++
		}
	}
	return count
}

// isAlmostDead reports whether the probes are due that must fail before a silent host is dead.
func (a *Agent) isAlmostDead(record *catalogstate.HostRecord) bool {
	seen := a.availabilityObservations[record.ID]
	probingTime := (silentProbeCount + 1) * placementTickInterval.ToDuration(a.config.ElectionTimeout)
	return record.Availability == placement.Silent && seen.version == record.AvailabilityVersion &&
		a.now+probingTime >= seen.seenAt+a.config.DeadHostTimeout
}

func (a *Agent) probeHost(id wire.HostID, h *monitoredHost) {
	a.ensureAddress(id)
	a.sendSurvey(id, surveyRequest{})
	if h.probeCount++; h.probeCount == 1 {
		h.firstProbeID = a.surveys.lastID
	}
	if h.probedAt != a.placementJob.monitor.tickedAt {
		h.streakCount = 0
	}
	h.streakCount++
	h.probedAt = a.now
}

// judgeHosts returns the changes of the hosts' availabilities.
func (a *Agent) judgeHosts(counts moveCounts) (actions []catalogstate.Action) {
	j := &a.placementJob
	isSurveyed := true
	for i := range j.records.Hosts {
		record := &j.records.Hosts[i]
		if record.IsDecommissioned {
			continue
		}
		h := a.collectAnswer(record.ID)
		if counts.incoming[record.ID] == 0 || h.progressAt == 0 {
			h.progressAt = a.now
		}
		isSurveyed = isSurveyed && (h.hasAnswered || h.probeCount == 0 || record.Availability != placement.Live)
		if availability := a.judgeHost(record, h, counts.cancellations[record.ID]); availability != record.Availability {
			actions = append(actions, catalogstate.Action{
				Kind: catalogstate.ActionSetAvailability, Host: record.ID, Availability: availability, Since: j.records.Version,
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

func (a *Agent) judgeHost(record *catalogstate.HostRecord, h *monitoredHost, cancellationCount int) placement.Availability {
	j, age := &a.placementJob, a.observeAvailability(record, h)
	stallTimeout := max(a.config.DeadHostTimeout, minStallTimeouts*a.config.ElectionTimeout)
	switch isSilent := j.monitor.isSilent(record.ID); {
	case isSilent && record.Availability.IsReachable():
		return placement.Silent
	case isSilent && age >= a.config.DeadHostTimeout && h.streakCount > silentProbeCount:
		return placement.Dead
	case isSilent || !h.hasAnswered || record.Availability == placement.Stalled && age < stallTimeout:
		return record.Availability
	case a.now-h.progressAt >= stallTimeout<<max(h.stallCount, cancellationCount): // a large snapshot eventually gets enough time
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
func (a *Agent) observeAvailability(record *catalogstate.HostRecord, h *monitoredHost) time.Duration {
	if record.Availability == placement.Live {
		delete(a.availabilityObservations, record.ID)
		return 0
	}
	isNew := a.availabilityObservations[record.ID].version != record.AvailabilityVersion
	if isNew {
		a.logAboutHost(record.ID, slog.LevelWarn, availabilityMessages[record.Availability])
	}
	if isNew && record.Availability == placement.Stalled {
		h.stallCount = min(h.stallCount+1, maxStallCount)
	}
	if isNew || a.placementJob.plan.IsMassFailure && record.Availability == placement.Silent {
		a.availabilityObservations[record.ID] = availabilityObservation{version: record.AvailabilityVersion, seenAt: a.now}
	}
	return a.now - a.availabilityObservations[record.ID].seenAt
}

func (a *Agent) logAboutHost(host wire.HostID, level slog.Level, text string) {
	a.environment.PostEvent(loop.LogRecord{Level: level, Message: text, Peer: host})
}
