package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// configureGroup adds recording, the probe job and the slow_apply faults to a group of the scheduler.
func (h *host) configureGroup(config *termraft.GroupConfig) {
	if h.Scenario.IsManaged {
		config.VoterCount = h.Scenario.Replicas
	}
	replica := h.recorder.NewReplica(uint64(config.ID))
	state, _ := config.StateMachine.(*scheduler.StateMachine)
	machine := workload.WrapStateMachine(config.ID, state, replica, h.sendViolation)
	config.StateMachine = machine
	if h.Scenario.State.Objects > 0 {
		h.addObjects(config, machine)
	}
	if faults := h.Scenario.SelectFaults(h.Host, scenario.SlowApply); len(faults) > 0 {
		config.StateMachine = &slowMachine{config.StateMachine, h, workload.GetGroupIndex(config.ID), faults}
	}
	config.Jobs = append(config.Jobs, termraft.Job{Name: "fleet-probe", Run: h.runProbeJob})
	for index, job := range config.Jobs {
		config.Jobs[index].Run = func(ctx context.Context, term *termraft.Term) error {
			replica.RecordJobStart(job.Name, term.Number())
			defer replica.RecordJobEnd(job.Name, term.Number())
			return job.Run(ctx, term)
		}
	}
}

// runProbeJob measures the time from an election to a job's first commit, and tests the fence of promise P3. In a
// scenario with faults it keeps proposing, so that job actions race the changes of leadership. It is also the job that
// the stuck_job fault makes ignore its cancellation.
func (h *host) runProbeJob(ctx context.Context, term *termraft.Term) error {
	noOperation := scheduler.AppendAdvanceLeaseClock(nil, term.Number(), 0)
	isMeasured := h.readClock() >= 0
	if _, err := term.Propose(ctx, noOperation); err == nil && isMeasured {
		h.measurements.recordJobStart(time.Since(term.StartedAt()))
	}
	for len(h.Scenario.Faults) > 0 && sleepFor(ctx, h.Scenario.ElectionTimeout.Duration()) {
		term.ProposeAsync(noOperation)
	}
	<-ctx.Done()
	if result, _ := term.ProposeAsync(noOperation).Wait(); result.Outcome != termraft.NotLeader {
		h.sendViolation("P3", fmt.Sprintf("host %d, group id %d: a proposal after the end of term %d was %v",
			h.Host, term.Group().ID(), term.Number(), result.Outcome))
	}
	for _, fault := range h.Scenario.SelectFaults(h.Host, scenario.StuckJob) {
		if remaining := h.getRemainingTime(fault, workload.GetGroupIndex(term.Group().ID())); remaining > 0 {
			h.measurements.addCount("stuck_jobs", 1)
			time.Sleep(remaining)
		}
	}
	return nil
}

// slowMachine delays each entry during its faults.
type slowMachine struct {
	termraft.StateMachine
	host   *host
	group  int
	faults []*scenario.Fault
}

func (m *slowMachine) Unwrap() termraft.StateMachine { return m.StateMachine }

func (m *slowMachine) Apply(entry termraft.Entry) any {
	for _, fault := range m.faults {
		time.Sleep(min(fault.Delay.Duration(), m.host.getRemainingTime(fault, m.group)))
	}
	return m.StateMachine.Apply(entry)
}

// getRemainingTime returns how long fault still applies to group: 0 if it is inactive, or the group is not hot enough.
func (h *host) getRemainingTime(fault *scenario.Fault, group int) time.Duration {
	now := h.readClock()
	if window, isActive := fault.FindWindow(now); isActive && h.getRanking(now).ranks[group] < fault.Groups {
		return window.End - now
	}
	return 0
}

// ranking caches the ranks of the groups in one epoch.
type ranking struct {
	id    uint64
	ranks []int
	// localGroups are the host's groups, hottest first.
	localGroups []int
}

func (h *host) getRanking(now time.Duration) *ranking {
	epoch := h.Scenario.FindEpoch(now)
	if cached := h.ranking.Load(); cached != nil && cached.id == epoch.Ranking {
		return cached
	}
	r := &ranking{id: epoch.Ranking, ranks: h.Scenario.RankGroups(epoch), localGroups: h.placement.ListGroups(h.Host)}
	if h.Scenario.IsManaged { // any group may move here
		r.localGroups = make([]int, h.Scenario.Groups)
		for group := range r.localGroups {
			r.localGroups[group] = group
		}
	}
	slices.SortFunc(r.localGroups, func(a, b int) int { return r.ranks[a] - r.ranks[b] })
	h.ranking.Store(r)
	return r
}
