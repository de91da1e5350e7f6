package peer

import (
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Frame is an encoded frame from or to Peer.
type Frame struct {
	Peer wire.HostID
	Lane wire.Lane
	Data []byte
	// Attachment, which is immutable, belongs into the Data of an outgoing frame at AttachmentOffset.
	Attachment       []byte
	AttachmentOffset int
	// IsOwned says that nothing else uses the Data of an incoming frame, ever.
	IsOwned bool
	// ReceivedAt is the time at which an incoming frame was read. Zero stands for the time of the step.
	ReceivedAt time.Duration
}

// JoinAttachment returns the same frame with all its bytes in Data.
func (f Frame) JoinAttachment() Frame {
	if f.Attachment != nil {
		f.Data = slices.Concat(f.Data[:f.AttachmentOffset], f.Attachment, f.Data[f.AttachmentOffset:])
		f.Attachment = nil
	}
	return f
}

// RequestFrame makes a frame to p due on lane, even one without messages.
func (t *Table) RequestFrame(p *Peer, lane wire.Lane) {
	p.isFrameDue[lane] = true
	t.environment.Enqueue(p.Link)
}

// RequestHello makes a frame to p due on lane, which p answers at once.
func (t *Table) RequestHello(p *Peer, lane wire.Lane) {
	p.isHelloDue[lane] = true
	t.RequestFrame(p, lane)
}

// RequestHeartbeat makes a heartbeat frame to p due.
func (t *Table) RequestHeartbeat(p *Peer) {
	p.isHeartbeatDue = true
	t.RequestFrame(p, wire.LaneControl)
}

// AppendFrames appends the frames that are due for p. info holds the part of their trailers that is the same for all
// peers. Their data is valid until the next message to any peer. If holdsData is set, the data lane has no frame.
func (t *Table) AppendFrames(frames []Frame, p *Peer, info wire.FrameInfo, holdsData bool) []Frame {
	info.Boot = t.boot
	info.IsProtocol6Finalized = t.identity.state.IsProtocol6Finalized
	info.SpeaksProtocol6, info.RequiresProtocol6 = true, info.IsProtocol6Finalized || t.environment.SpeaksProtocol6(p.Link)
	info.Incarnation = t.GetIncarnation()
	info.Watermark = t.getWatermark(p)
	info.Echo = p.state.FindEcho(p.directory)
	info.Directory = t.identity.directory
	if own := &t.identity.state; own.Directory == own.AdoptedDirectory {
		info.RetiredDirectories = own.ForkedDirectories
	}
	if p.state.Directory != 0 {
		info.EchoDirectory = p.directory
	}
	for lane := range wire.LaneCount {
		if lane != wire.LaneData || !holdsData {
			frames = t.appendLane(frames, p, lane, info)
		}
	}
	return frames
}

func (t *Table) appendLane(frames []Frame, p *Peer, lane wire.Lane, info wire.FrameInfo) []Frame {
	e := t.environment
	link := p.Link
	if len(link.Buffers[lane])+len(link.Full[lane]) == 0 && !p.isFrameDue[lane] {
		return frames
	}
	roundSteps, service := info.RoundSteps, info.Service
	info.RoundSteps, info.Service = 0, wire.ServiceReport{}
	info.Timing = p.Health.Stamp(e.Now, lane)
	if lane == wire.LaneData {
		info.Catalog = wire.CatalogStamp{}
	} else {
		info.Suspects = link.Suspected
	}
	for _, full := range link.Full[lane] {
		frame := p.finishFrame(lane, full.Messages, &info)
		frame.Attachment, frame.AttachmentOffset = full.Attachment, len(full.Messages)
		frames = append(frames, frame)
		e.SpareBuffers = append(e.SpareBuffers, frame.Data)
	}
	link.Full[lane] = nil
	info.Hello = p.isHelloDue[lane]
	if lane == wire.LaneControl && p.isHeartbeatDue {
		p.isHeartbeatDue = false
		info.Heartbeat = true
		info.RoundSteps, info.Service = roundSteps, service
	}
	frame := p.finishFrame(lane, link.Buffers[lane], &info)
	link.Buffers[lane] = frame.Data[:0]
	p.isFrameDue[lane] = false
	p.isHelloDue[lane] = false
	return append(frames, frame)
}

func (p *Peer) finishFrame(lane wire.Lane, messages []byte, info *wire.FrameInfo) Frame {
	data := wire.FinishFrame(messages, info)
	p.peakFrameBytes[lane] = max(p.peakFrameBytes[lane], len(data))
	return Frame{Peer: p.Link.Host, Lane: lane, Data: data}
}

// maxIdleBufferBytes bounds the frame buffer that a lane keeps once its frames have become small.
const maxIdleBufferBytes = 64 << 10

// ShrinkBuffers frees the buffers that the frames since its previous call have not needed.
func (t *Table) ShrinkBuffers() {
	e := t.environment
	hadFullFrame := false
	for _, link := range e.RecentLinks {
		p := t.GetPeer(link)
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
