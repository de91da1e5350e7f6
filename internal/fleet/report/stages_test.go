package report

import (
	"reflect"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

func TestStagesSeparateTheMedianFromTheSlowestPercent(t *testing.T) {
	m := newMachine(t, 0, 1, 10*time.Second)
	for count := range 200 {
		// Each write is sent after 1 ms, and its attempt takes 16 ms, of which the call takes 8 ms.
		intended, retryTime := float64(count)/100, 0.0
		ticket := m.beginRequest(intended, history.Request{})
		if count < 2 {
			retryTime = 0.1
			ticket.RecordAttempt(history.Attempt{Outcome: history.NotLeader, Start: toTime(intended + 0.001), End: toTime(intended + 0.002)})
		}
		start, index := toTime(intended+0.001+retryTime), uint64(count+1)
		m.replica.RecordApply(history.Entry{Index: index, Term: 1, RequestID: m.lastID})
		ticket.RecordAttempt(history.Attempt{
			Outcome: history.Committed, Start: start, End: start.Add(16 * time.Millisecond), Index: index, Term: 1,
			CallDuration: 8 * time.Millisecond, WriteDelay: 2 * time.Millisecond,
		})
		if retryTime == 0 {
			m.recorder.RecordProposal(m.group, history.ProposalTrace{
				Index: index, End: start.Add(15 * time.Millisecond),
				QueueTime: time.Millisecond, CommitTime: 4 * time.Millisecond, ApplyTime: 3 * time.Millisecond,
			})
		}
	}
	report := m.buildReport()
	expected := &StageFigures{
		Median:  StageMeans{"total": 17, "client": 1, "pacer": 2, "request": 5, "rounds": 1, "log": 4, "apply": 3, "reply": 1},
		Slowest: StageMeans{"total": 117, "client": 1, "retries": 100, "pacer": 2, "transit": 6, "call": 8},
	}
	if !reflect.DeepEqual(report.WriteStages, expected) || report.ReadStages != nil {
		t.Errorf("the stages are %+v and %+v, expected %+v and none", report.WriteStages, report.ReadStages, expected)
	}
	expectEqual(t, "the median proposal", report.ProposalStages.Median.String(), "8.00 ms: rounds 1.00, log 4.00, apply 3.00")
	host := report.Phases[0].Hosts[0]
	expectEqual(t, "the host's calls", [3]float64{float64(host.CallCount), host.AttemptLatency.P99, host.CallLatency.P99}, [3]float64{200, 16, 8})
}

func TestMachinesAreComparedInEachStepAndPhase(t *testing.T) {
	const machineCount = 11
	var summaries []*Summary
	for index := range machineCount {
		m := newMachine(t, index, machineCount, 2*time.Second)
		usage := NewMachinePhase(index, 2*time.Second, SystemCounters{User: 5, SentSegments: 10},
			SystemCounters{User: 15, Kernel: 20, DiskWait: 30, Steal: 40, Idle: 100, SentSegments: 110})
		m.run.PhaseUsage = map[int]MachinePhase{0: usage}
		m.commitWrite(1, float64(2+index))
		usage.FinishSeconds = float64(index) // machine 0 has no work in the step
		m.run.SetupSteps = []MachineStep{{"form groups", usage}}
		summaries = append(summaries, m.summarizeRun())
	}
	report, err := Merge(summaries)
	requireNoError(t, err)
	listFinishes := func(f MachineFigures) [4]float64 {
		return [4]float64{f.HalfFinishedSeconds, f.MostFinishedSeconds, f.LastFinishedSeconds, float64(f.LastMachine)}
	}
	expectEqual(t, "the step", listFinishes(report.SetupSteps[0].MachineFigures), [4]float64{5, 9, 10, 10})
	expectEqual(t, "the phase", listFinishes(report.Phases[0].MachineFigures), [4]float64{7, 11, 12, 10})
	expectEqual(t, "machine 1", report.Phases[0].Machines[1], MachinePhase{
		Machine: 1, DurationSeconds: 2, FinishSeconds: 3, UserPercent: 5, KernelPercent: 10, DiskWaitPercent: 15,
		StealPercent: 20, IdlePercent: 50, SegmentRate: 50,
	})
}
