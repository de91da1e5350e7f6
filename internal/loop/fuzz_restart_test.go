package loop_test

import (
	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
)

// generateFrame returns the generator's next frame. Arbitrary frames soon fail an assertion, and a halted replica
// ignores all further ones, so it is restarted first.
func (d *driver) generateFrame() loop.Frame {
	if d.replica.GetHaltError() != nil {
		d.restartGroup()
	}
	return d.generator.generateFrame()
}

func (d *driver) restartGroup() {
	stop := loop.Submission{Group: d.machine.Group, Request: &request.Request{Kind: request.KindStop}}
	d.input.Submissions = append(d.input.Submissions, stop)
	d.step(0)
	group := task.NewGroup(groupID, d.machine.Group.InitialVoters)
	d.machine = apply.Machine{Group: group, StateMachine: emptyStateMachine{}, Storage: d.machine.Storage, Sink: d}
	d.PostEvent(loop.StartGroup{Group: group})
	d.step(0)
}
