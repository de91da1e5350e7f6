package termrafttest_test

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

type modifyingCounter struct{ counter }

func (c *modifyingCounter) Apply(entry termraft.Entry) any {
	entry.Data[0]++
	return c.counter.Apply(entry)
}

func TestReportsApplyThatModifiesEntryData(t *testing.T) {
	expectReport(t, func(t termrafttest.TB) {
		termrafttest.NewCluster(t, termrafttest.Config[*modifyingCounter]{
			NewStateMachine: func() *modifyingCounter { return &modifyingCounter{} },
		}).Propose(1, []byte("a"))
	}, "Apply modifies Entry.Data", `from "a" to "b"`)
}
