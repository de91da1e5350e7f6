package termrafttest_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

// faultyEmitter emits no event for the command "silent". For "local", it emits one that depends on unreplicated state.
type faultyEmitter struct {
	*watchcheck.Machine
	localCount byte
}

func (m *faultyEmitter) Apply(entry termraft.Entry) any {
	switch string(entry.Data) {
	case "silent":
		entry = termraft.Entry{Index: entry.Index, Term: entry.Term, Data: entry.Data}
	case "local":
		m.localCount++
		entry.EmitEvent("count", []byte{m.localCount})
	}
	return m.Machine.Apply(entry)
}

func TestReportsMissingAndNondeterministicEvents(t *testing.T) {
	for command, report := range map[string]string{"silent": `key "silent", but emit no event`, "local": "events are not deterministic"} {
		expectReport(t, func(t termrafttest.TB) {
			cluster := termrafttest.NewCluster(t, termrafttest.Config[*faultyEmitter]{
				NewStateMachine: func() *faultyEmitter { return &faultyEmitter{Machine: watchcheck.NewMachine()} },
			})
			cluster.Propose(1, []byte(command))
			cluster.Propose(1, []byte(command))
		}, report)
	}
}
