package loop

import (
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// finishFrames moves the messages of this step into the output.
func (l *Loop) finishFrames() {
	e := &l.environment
	sample := l.monitor.GetSample()
	report := wire.HostReport{
		Priority: e.Priority, Load: e.Load + l.priority.GetLoadOffset(), RoundTrip: sample.RoundTrip, WriteTime: sample.WriteTime,
		LeastRoundTrip: sample.LeastRoundTrip.Own, Silence: sample.Silence,
	}
	service := sample.Service
	service.WithheldPermille, service.ElectionTimeout = e.WithheldPermille, uint64(e.ElectionTimeout/time.Microsecond)
	service.HasManyGroups = e.TicksPerRound > 1
	held := e.Outgoing[:0]
	for _, link := range e.Outgoing {
		p := l.peers.GetPeer(link)
		holdsData := l.holdsData(link)
		if !holdsData && (len(link.Buffers[wire.LaneData])+len(link.Full[wire.LaneData]) > 0 || link.IsAwaited) {
			checkAt := l.monitor.ExpectAnswer(&p.Health, e.Now, link.IsAwaited || link.GetInflightBytes() > 0)
			l.timers.linkCheckAt = min(l.timers.linkCheckAt, checkAt)
		}
		info := wire.FrameInfo{
			Sequence: l.stepCount, RoundSteps: l.stepCount - l.getRoundStart().step, Catalog: l.cluster.stamp,
			AppVersion: l.config.AppVersion, Report: report, Service: service,
			DiskFull: e.Space.IsFull && !e.DiskFaulty,
		}
		l.output.Frames = l.peers.AppendFrames(l.output.Frames, p, info, holdsData)
		if holdsData {
			held = append(held, link)
			continue
		}
		link.Queued = false
		link.IsAwaited, link.HasReadResult, link.SentRound = false, false, l.holds.round
	}
	e.Outgoing = held
}

// tickPacing precedes the replicas' ticks.
func (l *Loop) tickPacing() {
	for p := range l.peers.ListRecentPeers {
		l.environment.TickPacing(p.Link, p.Health.GetProcessedTime())
	}
}

// tickPeers sends one heartbeat frame to each host that shares a group with this one. It runs after the replicas'
// ticks, which have added their heartbeats.
func (l *Loop) tickPeers() {
	for _, link := range l.environment.RecentLinks {
		if l.isShared(link) && !l.environment.OmitsHeartbeats {
			l.peers.RequestHeartbeat(l.peers.GetPeer(link))
			l.tickExchange(l.peers.GetPeer(link))
		}
		if l.isShared(link) && link.AwaitsEcho() {
			l.peers.RequestHello(l.peers.GetPeer(link), wire.LaneControl)
		}
		l.publishGroupPeer(l.peers.GetPeer(link))
	}
	l.peers.ShrinkBuffers()
	l.environment.ExpireRecentLinks()
	l.peers.ReleaseUnusedPeers()
}
