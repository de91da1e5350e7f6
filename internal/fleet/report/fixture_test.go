package report

import (
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

const testStart = history.Time(1000 * time.Second)

func toTime(seconds float64) history.Time {
	return testStart.Add(time.Duration(seconds * float64(time.Second)).Round(time.Microsecond))
}

// machine records the run of a machine that has one host, with embedded load on one group.
type machine struct {
	t        *testing.T
	run      Run
	recorder *history.Recorder
	replica  *history.Replica
	group    uint64
	lastID   uint64
	index    uint64
}

func newMachine(t *testing.T, index, machineCount int, phaseDurations ...time.Duration) *machine {
	m := &machine{t: t, group: uint64(index + 1)}
	m.run = Run{Name: "test", Machine: index, MachineCount: machineCount, Options: history.Options{
		Directory: t.TempDir(), ElectionTimeout: time.Second, Start: testStart, End: testStart,
		DrivenGroups: []uint64{m.group}, FinalReplicas: map[uint64][]int{m.group: {index}},
	}}
	for _, duration := range phaseDurations {
		m.run.Phases, m.run.End = append(m.run.Phases, Phase{Duration: duration}), m.run.End.Add(duration)
	}
	before := Sample{Host: index, Stage: StageBefore, Time: toTime(-1), Goroutines: 100, Threads: 10,
		HeapBytes: 8 << 20}
	after := before
	after.Stage, after.Time = StageAfter, m.run.End.Add(time.Second)
	m.run.Samples = []Sample{before, after}
	var err error
	m.recorder, err = history.NewRecorder(m.run.Directory, index, before.Time)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, m.recorder.Close()) })
	m.replica = m.recorder.NewReplica(m.group)
	return m
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %+v; expected %+v", name, actual, expected)
	}
}

func (m *machine) beginRequest(intended float64, request history.Request) history.Ticket {
	m.lastID++
	request.ID, request.Group, request.Intended = m.lastID, m.group, toTime(intended)
	return m.recorder.BeginRequest(request)
}

// commitRequest commits the latest request.
func (m *machine) commitRequest(ticket history.Ticket, start, end float64) {
	m.index++
	m.replica.RecordApply(history.Entry{Index: m.index, Term: 1, RequestID: m.lastID})
	ticket.RecordAttempt(history.Attempt{
		Outcome: history.Committed, Host: m.run.Machine, Start: toTime(start), End: toTime(end),
		CallDuration: toTime(end).Sub(toTime(start)), Index: m.index, Term: 1,
	})
}

func (m *machine) commitWrite(intended, end float64) {
	m.commitRequest(m.beginRequest(intended, history.Request{}), intended, end)
}

func (m *machine) summarizeRun() *Summary {
	summary, err := Summarize(m.t.Context(), m.run)
	requireNoError(m.t, err)
	return summary
}

func (m *machine) buildReport() *Report {
	report, err := Merge([]*Summary{m.summarizeRun()})
	requireNoError(m.t, err)
	return report
}
