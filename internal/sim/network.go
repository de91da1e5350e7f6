package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// network holds one route for each ordered pair of hosts. Unlike the transport, a faulty route may also reorder frames
// and duplicate them. Only a restarted host gets no duplicate of a forwarded proposal, because it could not recognize one.
type network struct {
	hostCount int
	routes    []*route // created on first use
	// intercept, if set, sees each frame before it is sent, and returns false to take it out of the network.
	intercept   func(from wire.HostID, frame loop.Frame) bool
	parser      frameParser
	batches     map[uint64][]sentRecord // by wire.Batch.Number
	leaderViews map[leaderKey][]leaderView
	// dropsCatalogMessages takes the messages of the catalog and of the agents out of every frame.
	dropsCatalogMessages bool
}

type route struct {
	cutUntil, flakyUntil, duplicateUntil time.Duration
	lossRate, reorderRate                float64
	extraDelay                           time.Duration
	// resetCount advances when the connections are reset, which loses the frames in flight.
	resetCount   int
	connection   connection
	dialingUntil time.Duration
	// arrivalAt keeps each lane in order.
	arrivalAt [wire.LaneCount]time.Duration
}

func newNetwork(hostCount int) network {
	return network{
		hostCount: hostCount, routes: make([]*route, hostCount*hostCount), batches: map[uint64][]sentRecord{},
		leaderViews: map[leaderKey][]leaderView{},
	}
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
	if w.network.dropsCatalogMessages {
		frame.Data = removeCatalogMessages(frame.Data)
	}
	if !w.resolveAddress(sender, frame.Peer) {
		return
	}
	if w.network.intercept == nil || w.network.intercept(sender.host.id, frame) {
		w.transmit(sender, frame)
	}
}

func removeCatalogMessages(frame []byte) []byte {
	info, messages, _ := wire.SplitFrame(frame)
	var kept []byte
	for decoder := wire.NewDecoder(messages); decoder.Len() > 0; {
		var envelope wire.Envelope
		start := len(messages) - decoder.Len()
		if wire.DecodeMessage(&decoder, &envelope); envelope.Group != wire.CatalogGroup || envelope.Kind.IsBatch() ||
			envelope.Kind.IsReadQuery() || envelope.Kind == wire.KindExchange {
			kept = append(kept, messages[start:len(messages)-decoder.Len()]...)
		}
	}
	return wire.FinishFrame(kept, &info)
}

func (w *world) transmit(from *process, frame loop.Frame) {
	to, p := w.hosts[frame.Peer-1], w.getRoute(from.host.id, frame.Peer)
	isFlaky := w.now < p.flakyUntil
	if w.now < p.cutUntil || isFlaky && w.drawChance(p.lossRate) {
		w.startDialTimeout(from, to)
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
	w.scheduleArrival(from, frame, arrivalAt-w.now, false)
	if w.now < p.duplicateUntil && w.drawChance(0.3) {
		w.count("duplicate")
		hasForward := hasMessage(frame.Data, wire.KindForward, wire.KindDelegation)
		if hasForward {
			w.count("duplicate forward")
		}
		w.scheduleArrival(from, frame, arrivalAt-w.now+w.drawDuration(4*w.settings.electionTimeout), hasForward)
	}
}

// scheduleArrival delivers frame after delay. With requiresSameProcess, a restart of the receiver loses it.
func (w *world) scheduleArrival(from *process, frame loop.Frame, delay time.Duration, requiresSameProcess bool) {
	to, p := w.hosts[frame.Peer-1], w.getRoute(from.host.id, frame.Peer)
	resetCount, received := p.resetCount, loop.Frame{Peer: from.host.id, Lane: frame.Lane, Data: frame.Data}
	recipient := to.process
	w.schedule(delay, func() {
		switch receiver := to.process; {
		case p.resetCount != resetCount, requiresSameProcess && receiver != recipient:
		case receiver == nil:
			w.refuseConnection(from.host, to)
			w.startDialTimeout(from, to)
		case !w.ensureConnection(from, receiver):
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
	wire.KindVoteRequest:         describeBody(wire.DecodeVoteRequest),
	wire.KindVoteResponse:        describeBody(wire.DecodeVoteResponse),
	wire.KindTimeoutNow:          describeBody(wire.DecodeTimeoutNow),
	wire.KindIdentity:            describeBody(wire.DecodeIdentity),
	wire.KindMemberQueryResponse: describeBody(wire.DecodeMemberQueryResponse),
	wire.KindHeartbeat:           describeBody(wire.DecodeHeartbeat),
	wire.KindAppendResponse:      describeBody(wire.DecodeAppendResponse),
	wire.KindSealRequest:         describeBody(wire.DecodeSealRequest),
	wire.KindAppendRejection:     describeBody(wire.DecodeAppendRejection),
	wire.KindHeartbeatResponse:   describeBody(wire.DecodeHeartbeatResponse),
	wire.KindCommitNotice:        describeBody(wire.DecodeCommitNotice),
	wire.KindSnapshotOffer:       describeBody(wire.DecodeSnapshotOffer),
	wire.KindChunkRequest:        describeBody(wire.DecodeChunkRequest),
	wire.KindStreamRequest:       describeBody(wire.DecodeStreamRequest),
	wire.KindStreamDescription:   describeBody(wire.DecodeStreamDescription),
	wire.KindFetchNotice:         describeBody(wire.DecodeFetchNotice),
	wire.KindForwardRejection:    describeBody(wire.DecodeForwardRejection),
	wire.KindExchange:            describeBody(wire.DecodeExchange),
	wire.KindDelegatedCommit:     describeBody(wire.DecodeDelegatedCommit),
	wire.KindCatalog:             func(d *wire.Decoder) string { return string(wire.DecodeCatalogMessage(d).Data) },
	wire.KindAppend: func(d *wire.Decoder) string {
		m := wire.DecodeAppend(d)
		return fmt.Sprintf("Append{Epoch:%d Previous:%v Commit:%d Count:%d}",
			m.Epoch, m.Previous, m.Commit, len(m.Entries))
	},
}

// traceMessages returns a visitor that logs each message before visit gets it. A separate pass would expand a batch's
// later records before the checker had seen the earlier ones.
func (w *world) traceMessages(from, to wire.HostID, visit messageVisitor) messageVisitor {
	return func(envelope *wire.Envelope, body *wire.Decoder) {
		text := fmt.Sprintf("kind %d", envelope.Kind)
		if describe := bodyDescribers[envelope.Kind]; describe != nil {
			text = describe(new(*body))
		}
		w.log("h%d>h%d g%d t%d %04x>%04x %s", from, to, envelope.Group, envelope.Term,
			uint16(envelope.From), uint16(envelope.To), text)
		visit(envelope, body)
	}
}
