package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/offline"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recoveryFaultNames lists the faults before a recovery, beside the graceful ones. They give the survivors different logs.
var recoveryFaultNames = []string{
	"membership change", "group restart", "stuck apply", "kill", "power loss", "power loss of all", "crash countdown", "pause",
	"isolate", "partition", "one-way cut", "flaky links", "stalled data lane", "late duplicates", "hung disk", "slow disk",
}

// firstUsedTerm exceeds the wall clock in microseconds, so that no term of a run depends on that.
const firstUsedTerm = 1 << 56

// runRecovery simulates one seed in which hosts are lost during faults, and the operator recovers the others. A survivor
// may be lost in turn, before or after its groups have served.
func runRecovery(seed uint64, trace io.Writer) Report {
	random := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(drawRecoverySettings(random), random, trace)
	return w.execute(func() {
		w.faults.isStopped = true
		w.requireCatalogRecovery()
		w.requireConvergence()
		w.faults.isStopped = false
		w.startClients()
		w.startFaults()
		w.runFor(w.settings.faultDuration)
		w.faults.isStopped = true

		hosts := slices.Clone(w.hosts)
		random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		survivorCount := min(pick(random, 1, 2, 2, 3), (len(hosts)+1)/2)
		w.recoverHosts(hosts[:survivorCount], hosts[survivorCount:], firstUsedTerm)
		if survivorCount > 1 && w.drawChance(0.5) {
			w.runFor(w.drawDuration(8 * w.settings.electionTimeout))
			survivorCount--
			w.recoverHosts(hosts[:survivorCount], hosts[survivorCount:], 2*firstUsedTerm)
		}
		w.replaceLostHosts(hosts[survivorCount:])
		w.requireRecoveredGroups(w.findUnsettledMember)
		w.requireRetainedLogsReleased()
	})
}

func drawRecoverySettings(random *rand.Rand) settings {
	s := drawSettings(random)
	isOmitted := func(kind faultKind) bool { return !kind.isGraceful && !slices.Contains(recoveryFaultNames, kind.name) }
	s.faultKinds = slices.DeleteFunc(s.faultKinds, isOmitted)
	s.triggeredFaultKinds = slices.DeleteFunc(slices.Clone(s.triggeredFaultKinds), isOmitted)
	s.isGraceful = false
	s.voterCount = max(s.voterCount, s.hostCount-random.IntN(3))
	s.hasDatabases = random.IntN(4) == 0
	s.hasLabels = s.hasDatabases
	return s
}

// recoverHosts stops all hosts, follows the runbook on the survivors, and starts those.
func (w *world) recoverHosts(survivors, lostHosts []*host, usedTerm uint64) {
	options := offline.RecoveryOptions{UsedTerm: usedTerm, FinalizeUpgrade: true}
	for _, h := range w.hosts {
		h.isOffline = true
		h.crash(w.drawChance(0.5))
		h.resetConnections()
	}
	w.healFaults()
	for _, h := range lostHosts {
		h.isLost, h.hasForgotten = true, true
		options.LostHosts = append(options.LostHosts, h.id)
	}
	if w.drawChance(0.4) {
		pick(w.random, survivors...).removeSnapshotFile()
	}
	for !w.recoverDirectories(survivors, options) {
		w.count("outdated report")
	}
	for _, h := range survivors {
		h.isOffline = false
		w.schedule(w.drawDuration(2*w.settings.electionTimeout), h.start)
	}
}

// recoverDirectories inspects and recovers the survivors. It returns false if they must be inspected again.
func (w *world) recoverDirectories(survivors []*host, options offline.RecoveryOptions) (isComplete bool) {
	for _, h := range survivors {
		options.Reports = append(options.Reports, h.inspectDirectory())
	}
	w.log("operator: recover without hosts %v", options.LostHosts)
	for range 2 { // the second round accepts the loss of the groups that the first has refused
		var allRefused []wire.GroupID
		for _, h := range survivors {
			refused, isReportOutdated := h.recoverDirectory(options)
			if isReportOutdated {
				return false
			}
			allRefused = append(allRefused, refused...)
		}
		options.AcceptLoss = allRefused
	}
	return true
}

func (h *host) removeSnapshotFile() {
	files := slices.DeleteFunc(listFiles(h.disk.memory, dataDirectory), func(file string) bool {
		return !strings.Contains(file, "/snapshot-")
	})
	if len(files) > 0 {
		file := pick(h.world.random, files...)
		h.world.log("h%d loses %s", h.id, file)
		h.hasForgotten, h.hasFlippedBit = true, true
		h.requireNoError("remove a snapshot file", h.disk.memory.Remove(file))
		// A power loss would otherwise restore the file after the reports have recorded its loss.
		h.requireNoError("sync the removal", h.disk.memory.SyncDirectory(filepath.Dir(file)))
	}
}

func (h *host) requireNoError(operation string, err error) {
	if err != nil {
		h.world.fail("recovery", "host %d: %s: %v", h.id, operation, err)
		h.world.runFor(0)
	}
}

func (h *host) inspectDirectory() offline.Report {
	inspection, err := offline.InspectDirectory(h.getFS(), dataDirectory)
	h.requireNoError("inspect", err)
	return inspection.Report
}

// recoverDirectory runs the recovery of h, again after a power loss in it, and returns the refused groups. That power loss
// outdates the report of h if it drops writes that the killed process had not synced.
func (h *host) recoverDirectory(options offline.RecoveryOptions) (refused []wire.GroupID, isReportOutdated bool) {
	w := h.world
	options.Log = h.getLogOptions()
	plan, err := offline.PlanRecovery(options)
	h.requireNoError("plan the recovery", err)
	if w.drawChance(0.3) {
		h.disk.crashCountdown = 1 + w.random.IntN(60)
	}
	err = plan.Execute()
	if h.disk.crashImage != nil {
		w.count("interrupted recovery")
		mayLoseWrites := !h.disk.hasLostPower
		h.crash(true)
		h.disk.crashCountdown, options.Log = 0, h.getLogOptions()
		// The checker keeps the first plan, because this one changes nothing if the power loss has followed the last write.
		var repeated *offline.Plan
		repeated, err = offline.PlanRecovery(options)
		if mayLoseWrites && strings.Contains(fmt.Sprint(err), "inspect all survivors again") {
			return nil, true
		}
		h.requireNoError("plan the recovery", err)
		err = repeated.Execute()
	}
	h.disk.crashCountdown = 0
	h.requireNoError("recover", err)
	h.recordRecovery(plan, &options)
	for i, decision := range plan.Decisions {
		if decision.Action == offline.Refuse {
			refused = append(refused, plan.Directory.Replicas[i].Group)
		}
	}
	return refused, false
}

// replaceLostHosts starts the hosts on empty disks. Before that, they may run on their old ones beside the recovered groups.
func (w *world) replaceLostHosts(lostHosts []*host) {
	if w.drawChance(0.4) {
		w.runFor(6 * w.settings.electionTimeout) // for each survivor to start, and to end its check of the lost hosts
		w.count("lost hosts returned")
		for _, h := range lostHosts {
			h.isOffline = false
			h.start()
		}
	}
	w.runFor(w.drawDuration(8 * w.settings.electionTimeout))
	w.clients.isStopped = true
	for _, h := range lostHosts {
		injectWipe(h, w.drawDuration(w.settings.electionTimeout))
		h.isLost, h.isOffline = false, false
	}
}
