package sim

import (
	"math"

	"github.com/lorimer-scheduling/termraft/internal/task"
)

// reportOutdatedSpace gives the loop the measurement from before another program has filled the volume.
func (p *process) reportOutdatedSpace() {
	p.PostCompletion(task.SpaceReport{CapacityBytes: math.MaxInt32, AvailableBytes: math.MaxInt32})
}

// scheduleSpaceReports reports random remainders of a reserve while the volume is full, and then lifts the limit.
func (p *process) scheduleSpaceReports() {
	w := p.host.world
	p.schedule(w.settings.electionTimeout/4, func() {
		var report task.SpaceReport
		if w.now < p.host.disk.fullUntil {
			report.CapacityBytes = math.MaxInt32
			report.ReserveBytes = w.random.Int64N(int64(2 * w.settings.segmentBytes))
			p.scheduleSpaceReports()
		}
		p.PostCompletion(report)
	})
}
