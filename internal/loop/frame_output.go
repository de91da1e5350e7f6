package loop

import (
	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// finishFrames moves the messages of this step into the output.
func (l *Loop) finishFrames() {
	e := &l.environment
	for _, link := range e.Outgoing {
		p := l.getPeer(link)
		info := wire.FrameInfo{
			Boot: l.boot, Sequence: l.stepCount, Watermark: l.getWatermark(p), Echo: p.state.Watermark,
			AppVersion: l.config.AppVersion, LeaderCount: uint64(e.LeaderCount),
			Unavailable: e.Draining || e.DiskFaulty, Incarnation: l.getIncarnation(),
			DiskFull: e.Space.IsFull && !e.DiskFaulty,
		}
		for lane := range wire.LaneCount {
			info.Heartbeat, info.Hello = false, false
			for _, messages := range link.Full[lane] {
				e.SpareBuffers = append(e.SpareBuffers, l.emitFrame(link, lane, messages, &info))
			}
			link.Full[lane] = nil
			isControl := lane == wire.LaneControl
			info.Heartbeat, info.Hello = isControl && p.isHeartbeatDue, isControl && p.isHelloDue
			info.RoundSteps = 0
			if info.Heartbeat {
				info.RoundSteps = l.stepCount - l.getRoundStart().step
			}
			if len(link.Buffers[lane]) > 0 || info.Heartbeat || info.Hello || isControl && p.isReplyDue {
				link.Buffers[lane] = l.emitFrame(link, lane, link.Buffers[lane], &info)[:0]
			}
		}
		link.Queued, p.isHeartbeatDue, p.isHelloDue, p.isReplyDue = false, false, false, false
	}
	e.Outgoing = e.Outgoing[:0]
}

func (l *Loop) emitFrame(link *raft.Link, lane wire.Lane, messages []byte, info *wire.FrameInfo) []byte {
	p := l.peers[link.Index]
	info.Timing = l.takeTiming(p, lane)
	info.Catalog = wire.CatalogStamp{}
	if lane != wire.LaneData {
		info.Catalog = l.cluster.stamp
	}
	data := wire.FinishFrame(messages, info)
	p.peakFrameBytes[lane] = max(p.peakFrameBytes[lane], len(data))
	l.output.Frames = append(l.output.Frames, Frame{Peer: link.Host, Lane: lane, Data: data})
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
			e.Enqueue(link)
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
