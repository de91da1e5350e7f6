package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// network holds one route for each ordered pair of hosts. Unlike the transport, a faulty route may also reorder frames
// and duplicate them. It never duplicates a forwarded proposal, because the protocol relies on that.
type network struct {
	hostCount int
	routes    []*route // created on first use
	// intercept, if set, sees each frame before it is sent, and returns false to take it out of the network.
	intercept func(from wire.HostID, frame loop.Frame) bool
	parser    frameParser
}

type route struct {
	cutUntil, flakyUntil, duplicateUntil time.Duration
	lossRate, reorderRate                float64
	extraDelay                           time.Duration
	// resetCount advances when the connections are reset, which loses the frames in flight.
	resetCount int
	// arrivalAt keeps each lane in order.
	arrivalAt [wire.LaneCount]time.Duration
}

func newNetwork(hostCount int) network {
	return network{hostCount: hostCount, routes: make([]*route, hostCount*hostCount)}
}

func (w *world) getRoute(from, to wire.HostID) *route {
	slot := &w.network.routes[int(from-1)*w.network.hostCount+int(to-1)]
	if *slot == nil {
		*slot = &route{}
	}
	return *slot
}

func (w *world) send(sender *process, frame loop.Frame) {
	frame.Data = slices.Clone(frame.Data)
	w.report.Digest = wire.UpdateChecksum(w.report.Digest, frame.Data)
	sender.checkFrame(frame)
	if w.network.intercept == nil || w.network.intercept(sender.host.id, frame) {
		w.transmit(sender.host, frame)
	}
}

func (w *world) transmit(from *host, frame loop.Frame) {
	to, p := w.hosts[frame.Peer-1], w.getRoute(from.id, frame.Peer)
	isFlaky := w.now < p.flakyUntil
	if w.now < p.cutUntil || isFlaky && w.drawChance(p.lossRate) {
		return
	}
	arrivalAt := w.now + w.drawDuration(w.settings.networkDelay)
	if isFlaky {
		arrivalAt += w.drawDuration(p.extraDelay)
	}
	if rate := to.inboundBytesPerSecond; rate > 0 {
		duration := time.Second * time.Duration(len(frame.Data)) / time.Duration(rate)
		arrivalAt = max(arrivalAt, to.inboundBusyUntil[frame.Lane]) + duration
		to.inboundBusyUntil[frame.Lane] = arrivalAt
	}
	if !isFlaky || !w.drawChance(p.reorderRate) {
		arrivalAt = max(arrivalAt, p.arrivalAt[frame.Lane])
		p.arrivalAt[frame.Lane] = arrivalAt
	}
	w.scheduleArrival(from, frame, arrivalAt-w.now)
	if w.now < p.duplicateUntil && w.drawChance(0.3) && !hasMessage(frame.Data, wire.KindForward) {
		w.count("duplicate")
		w.scheduleArrival(from, frame, arrivalAt-w.now+w.drawDuration(4*w.settings.electionTimeout))
	}
}

func (w *world) scheduleArrival(from *host, frame loop.Frame, delay time.Duration) {
	to, p := w.hosts[frame.Peer-1], w.getRoute(from.id, frame.Peer)
	resetCount, received := p.resetCount, loop.Frame{Peer: from.id, Lane: frame.Lane, Data: frame.Data}
	w.schedule(delay, func() {
		switch receiver := to.process; {
		case p.resetCount != resetCount:
		case receiver == nil:
			w.refuseConnection(from, to)
		case w.now <= receiver.pausedUntil+w.settings.networkDelay:
			// A process that wakes from a pause may run its timers before it reads its sockets.
			receiver.schedule(receiver.pausedUntil+w.settings.networkDelay-w.now, func() { receiver.receive(received) })
		default:
			receiver.receive(received)
		}
	})
}

func (p *process) receive(frame loop.Frame) {
	p.input.Frames, p.receivedAt[frame.Peer-1] = append(p.input.Frames, frame), p.host.world.now
	p.wake()
}

// refuseConnection tells dialer that target has no process, if a refusal can reach it.
func (w *world) refuseConnection(dialer, target *host) {
	p := dialer.process
	if p != nil && !target.isSilent && w.now >= w.getRoute(dialer.id, target.id).cutUntil &&
		w.now >= w.getRoute(target.id, dialer.id).cutUntil {
		p.schedule(w.drawDuration(w.settings.networkDelay), func() { p.PostEvent(loop.PeerDown{Peer: target.id}) })
	}
}

// frameParser decodes frames that hosts have sent, and reuses its memory.
type frameParser struct {
	envelope wire.Envelope
	body     wire.Decoder
}

func (f *frameParser) forEachMessage(frame []byte, visit func(*wire.Envelope, *wire.Decoder)) wire.FrameInfo {
	info, messages, _ := wire.SplitFrame(frame)
	decoder := wire.NewDecoder(messages)
	for decoder.Len() > 0 {
		f.body.Reset(wire.DecodeMessage(&decoder, &f.envelope))
		visit(&f.envelope, &f.body)
	}
	return info
}

func hasMessage(frame []byte, kinds ...wire.MessageKind) (isFound bool) {
	new(frameParser).forEachMessage(frame, func(envelope *wire.Envelope, _ *wire.Decoder) {
		isFound = isFound || slices.Contains(kinds, envelope.Kind)
	})
	return isFound
}

func describeBody[B wire.Body](decode func(*wire.Decoder) B) func(*wire.Decoder) string {
	return func(d *wire.Decoder) string {
		body := decode(d)
		return fmt.Sprintf("%T%+v", body, body)
	}
}

var bodyDescribers = map[wire.MessageKind]func(*wire.Decoder) string{
	wire.KindVoteRequest:       describeBody(wire.DecodeVoteRequest),
	wire.KindVoteResponse:      describeBody(wire.DecodeVoteResponse),
	wire.KindTimeoutNow:        describeBody(wire.DecodeTimeoutNow),
	wire.KindIdentity:          describeBody(wire.DecodeIdentity),
	wire.KindProbeResponse:     describeBody(wire.DecodeProbeResponse),
	wire.KindHeartbeat:         describeBody(wire.DecodeHeartbeat),
	wire.KindAppendResponse:    describeBody(wire.DecodeAppendResponse),
	wire.KindAppendRejection:   describeBody(wire.DecodeAppendRejection),
	wire.KindHeartbeatResponse: describeBody(wire.DecodeHeartbeatResponse),
	wire.KindCommitNotice:      describeBody(wire.DecodeCommitNotice),
	wire.KindSnapshotOffer:     describeBody(wire.DecodeSnapshotOffer),
	wire.KindChunkRequest:      describeBody(wire.DecodeChunkRequest),
	wire.KindForwardRejection:  describeBody(wire.DecodeForwardRejection),
	wire.KindAppend: func(d *wire.Decoder) string {
		m := wire.DecodeAppend(d)
		return fmt.Sprintf("Append{Epoch:%d Previous:%v Commit:%d Count:%d}",
			m.Epoch, m.Previous, m.Commit, len(m.Entries))
	},
}

func (w *world) traceFrame(from wire.HostID, frame loop.Frame) {
	w.network.parser.forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
		text := fmt.Sprintf("kind %d", envelope.Kind)
		if describe := bodyDescribers[envelope.Kind]; describe != nil {
			text = describe(body)
		}
		w.log("h%d>h%d g%d t%d %04x>%04x %s", from, frame.Peer, envelope.Group, envelope.Term,
			uint16(envelope.From), uint16(envelope.To), text)
	})
}
