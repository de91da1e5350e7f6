package peer

import (
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// HasRestarted reports whether a frame of boot comes from another process than the peer's previous frame.
func (p *Peer) HasRestarted(boot wire.BootID) bool { return p.boot != 0 && p.boot != boot }

// RecordBoot reports whether boot is new, and if so forgets what concerned the peer's previous process.
func (p *Peer) RecordBoot(boot wire.BootID) (isNew bool) {
	if boot == p.boot {
		return false
	}
	p.boot = boot
	p.sequence = 0
	p.Link.HeartbeatSequence = 0
	p.Link.ForgetPeerSteps()
	p.Link.Down = false
	p.Health.ResetMeasurements()
	return true
}

// RecordTrailer updates p from the trailer info of a frame on lane. It reports whether the peer's priority has changed.
func (t *Table) RecordTrailer(p *Peer, lane wire.Lane, info *wire.FrameInfo) (hasNewPriority bool) {
	e := t.environment
	link := p.Link
	if e.Now-p.refusedAt >= e.GetHeartbeatInterval()/2 {
		link.Down = false
	}
	if info.Sequence > p.sequence {
		hasNewPriority = link.Priority != info.Report.Priority
		p.sequence = info.Sequence
		p.Health.Report = info.Report
		link.Priority = info.Report.Priority
		link.Load = info.Report.Load
		e.SetPeerDiskFull(link, info.DiskFull)
	}
	if info.Service.IsPresent {
		p.Health.Service, link.WithheldPermille = info.Service, info.Service.WithheldPermille
		link.ElectionTimeout = time.Duration(min(info.Service.ElectionTimeout, math.MaxInt32)) * time.Microsecond
		link.HasManyGroups = info.Service.HasManyGroups
	}
	if info.Heartbeat {
		link.HeartbeatSequence = max(link.HeartbeatSequence, info.Sequence-min(info.RoundSteps, info.Sequence))
	}
	if info.Hello {
		t.RequestFrame(p, lane)
	}
	e.FrameSequence, e.FrameLane = info.Sequence, lane
	link.RecordProtocolVersion(info)
	p.incarnation = info.Incarnation
	p.directory = info.Directory
	p.contactAt = e.Now
	return hasNewPriority
}
