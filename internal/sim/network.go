package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// network holds one route for each ordered pair of hosts. Like the transport, it never duplicates a frame. Unlike it,
// a faulty route may also reorder frames.
type network struct {
	routes [][]route
	// intercept, if set, sees each frame before it is sent, and returns false to take it out of the network.
	intercept func(from wire.HostID, frame loop.Frame) bool
}

type route struct {
	cutUntil, flakyUntil  time.Duration
	lossRate, reorderRate float64
	extraDelay            time.Duration
	// resetCount advances when the connections are reset, which loses the frames in flight.
	resetCount int
	// arrivalAt keeps each lane in order.
	arrivalAt [wire.LaneCount]time.Duration
}

func newNetwork(hostCount int) network {
	routes := make([][]route, hostCount)
	for i := range routes {
		routes[i] = make([]route, hostCount)
	}
	return network{routes: routes}
}

func (w *world) getRoute(from, to wire.HostID) *route { return &w.network.routes[from-1][to-1] }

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
	if !isFlaky || !w.drawChance(p.reorderRate) {
		arrivalAt = max(arrivalAt, p.arrivalAt[frame.Lane])
		p.arrivalAt[frame.Lane] = arrivalAt
	}
	resetCount := p.resetCount
	w.schedule(arrivalAt-w.now, func() {
		receiver := to.process
		switch {
		case p.resetCount != resetCount:
		case receiver == nil:
			w.refuseConnection(from, to)
		default:
			// A process that wakes from a pause may run its timers before it reads its sockets.
			receiver.schedule(max(0, receiver.pausedUntil+w.settings.networkDelay-w.now), func() {
				receiver.input.Frames = append(receiver.input.Frames, loop.Frame{Peer: from.id, Lane: frame.Lane, Data: frame.Data})
				receiver.wake()
			})
		}
	})
}

// refuseConnection tells dialer that target has no process, if a refusal can reach it.
func (w *world) refuseConnection(dialer, target *host) {
	p := dialer.process
	if p != nil && !target.isSilent && w.now >= w.getRoute(dialer.id, target.id).cutUntil &&
		w.now >= w.getRoute(target.id, dialer.id).cutUntil {
		p.schedule(w.drawDuration(w.settings.networkDelay), func() { p.PostEvent(loop.PeerDown{Peer: target.id}) })
	}
}

// forEachMessage decodes a frame that a host has sent.
func forEachMessage(frame []byte, visit func(envelope *wire.Envelope, body *wire.Decoder)) wire.FrameInfo {
	info, messages, _ := wire.SplitFrame(frame)
	decoder := wire.NewDecoder(messages)
	var envelope wire.Envelope
	var body wire.Decoder
	for decoder.Len() > 0 {
		body.Reset(wire.DecodeMessage(&decoder, &envelope))
		visit(&envelope, &body)
	}
	return info
}

func describeBody[B wire.Body](decode func(*wire.Decoder) B) func(*wire.Decoder) string {
	return func(d *wire.Decoder) string {
		body := decode(d)
		return fmt.Sprintf("%T%+v", body, body)
	}
}

var bodyDescribers = map[wire.MessageKind]func(*wire.Decoder) string{
	wire.KindVoteRequest: describeBody(wire.DecodeVoteRequest), wire.KindVoteResponse: describeBody(wire.DecodeVoteResponse),
	wire.KindTimeoutNow: describeBody(wire.DecodeTimeoutNow), wire.KindIdentity: describeBody(wire.DecodeIdentity),
	wire.KindProbeResponse: describeBody(wire.DecodeProbeResponse), wire.KindHeartbeat: describeBody(wire.DecodeHeartbeat),
	wire.KindAppendResponse:    describeBody(wire.DecodeAppendResponse),
	wire.KindAppendRejection:   describeBody(wire.DecodeAppendRejection),
	wire.KindHeartbeatResponse: describeBody(wire.DecodeHeartbeatResponse),
	wire.KindCommitNotice:      describeBody(wire.DecodeCommitNotice),
	wire.KindSnapshotOffer:     describeBody(wire.DecodeSnapshotOffer),
	wire.KindChunkRequest:      describeBody(wire.DecodeChunkRequest),
	wire.KindForwardRejection:  describeBody(wire.DecodeForwardRejection),
	wire.KindAppend: func(d *wire.Decoder) string {
		m := wire.DecodeAppend(d)
		return fmt.Sprintf("Append{Epoch:%d Previous:%v Commit:%d Count:%d}", m.Epoch, m.Previous, m.Commit, len(m.Entries))
	},
}

func (w *world) traceFrame(from wire.HostID, frame loop.Frame) {
	forEachMessage(frame.Data, func(envelope *wire.Envelope, body *wire.Decoder) {
		text := fmt.Sprintf("kind %d", envelope.Kind)
		if describe := bodyDescribers[envelope.Kind]; describe != nil {
			text = describe(body)
		}
		w.log("h%d>h%d g%d t%d %04x>%04x %s", from, frame.Peer, envelope.Group, envelope.Term,
			uint16(envelope.From), uint16(envelope.To), text)
	})
}
