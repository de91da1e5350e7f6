package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// finishFrames moves the messages of this step into the output.
func (l *Loop) finishFrames() {
	e, sample := &l.environment, l.monitor.GetSample()
	report := wire.HostReport{Priority: e.Priority, Load: e.Load, RoundTrip: sample.RoundTrip, WriteTime: sample.WriteTime}
	for _, link := range e.Outgoing {
		p := l.getPeer(link)
		if len(link.Buffers[wire.LaneData]) > 0 || link.IsAwaited {
			checkAt := l.monitor.ExpectAnswer(&p.health, e.Now, link.IsAwaited || link.InflightBytes > 0)
			l.timers.linkCheckAt = min(l.timers.linkCheckAt, checkAt)
		}
		info := wire.FrameInfo{
			Boot: l.boot, Sequence: l.stepCount, Watermark: l.getWatermark(p), Echo: p.state.Watermark,
			AppVersion: l.config.AppVersion, Incarnation: l.getIncarnation(), Report: report,
			DiskFull: e.Space.IsFull && !e.DiskFaulty,
		}
		for lane := range wire.LaneCount {
			l.finishLane(p, lane, info)
		}
		link.Queued = false
		link.IsAwaited = false
	}
	e.Outgoing = e.Outgoing[:0]
}

func (l *Loop) finishLane(p *peer, lane wire.Lane, info wire.FrameInfo) {
	e, link := &l.environment, p.link
	if len(link.Buffers[lane]) == 0 && !p.isFrameDue[lane] {
		return
	}
	info.Timing = p.health.Stamp(e.Now, lane)
	if lane != wire.LaneData {
		info.Catalog = l.cluster.stamp
		info.Suspects = link.Suspected
	}
	for _, messages := range link.Full[lane] {
		e.SpareBuffers = append(e.SpareBuffers, l.emitFrame(p, lane, messages, &info))
	}
	link.Full[lane] = nil
	info.Hello = p.isHelloDue[lane]
	if lane == wire.LaneControl && p.isHeartbeatDue {
		p.isHeartbeatDue = false
		info.Heartbeat = true
		info.RoundSteps = l.stepCount - l.getRoundStart().step
	}
	link.Buffers[lane] = l.emitFrame(p, lane, link.Buffers[lane], &info)[:0]
	p.isFrameDue[lane] = false
	p.isHelloDue[lane] = false
}

func (l *Loop) emitFrame(p *peer, lane wire.Lane, messages []byte, info *wire.FrameInfo) []byte {
	data := wire.FinishFrame(messages, info)
	p.peakFrameBytes[lane] = max(p.peakFrameBytes[lane], len(data))
	l.output.Frames = append(l.output.Frames, Frame{Peer: p.link.Host, Lane: lane, Data: data})
	return data
}

// maxIdleBufferBytes bounds the frame buffer that a lane keeps once its frames have become small.
const maxIdleBufferBytes = 64 << 10

// tickPeers sends one heartbeat frame to each host that shares a group with this one. It runs after the replicas'
// ticks, which have added their heartbeats.
func (l *Loop) tickPeers() {
	e, hadFullFrame := &l.environment, false
	for _, link := range e.Links {
		p := l.getPeer(link)
		if l.isShared(link) {
			p.isHeartbeatDue = true
			l.requestFrame(p, wire.LaneControl)
		}
		for lane, buffer := range link.Buffers {
			if len(buffer) == 0 && cap(buffer) > max(maxIdleBufferBytes, 16*p.peakFrameBytes[lane]) {
				link.Buffers[lane] = nil
			}
			hadFullFrame = hadFullFrame || p.peakFrameBytes[lane] >= e.Limits.FrameBytes
			p.peakFrameBytes[lane] = 0
		}
	}
	if !hadFullFrame {
		e.SpareBuffers = nil
	}
}
