package loop

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/transfer"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// This file streams views of a database to other replicas. The source need not lead. A stream of a state with a hash is
// usable only once it is confirmed: every other case takes a stored snapshot, and with it the rules of
// snapshot_confirmation.go. See journal/streamed-snapshots.md.

var (
	errViewBlocked     = errors.New("the state machine's Snapshot or its view is blocked")
	errViewUnconfirmed = errors.New("no check of the hashes has confirmed the state")
)

// updateStreamOffers tells the protocol whether a follower that needs a snapshot may fetch a stream.
func (r *replica) updateStreamOffers() {
	if r.group == nil || !r.applier.hasDatabase {
		r.raft.SetStreamsAllowed(false)
		return
	}
	detector := r.machine.detector
	canConfirm := !r.group.HasHash || !r.raft.LacksCaughtUpQuorum() && !detector.IsDisputed() && !detector.HasUnconfirmedCopy()
	r.raft.SetStreamsAllowed(canConfirm)
}

func (r *replica) findStream(isMatch func(*transfer.Outgoing) bool) *transfer.Outgoing {
	if index := slices.IndexFunc(r.snapshots.outgoing, isMatch); index >= 0 {
		return r.snapshots.outgoing[index]
	}
	return nil
}

func (r *replica) findStreamByKey(key uint64) *transfer.Outgoing {
	return r.findStream(func(o *transfer.Outgoing) bool { return o.GetKey() == key })
}

// closeStream ends o, and tells its receiver.
func (r *replica) closeStream(o *transfer.Outgoing) {
	r.snapshots.outgoing = slices.DeleteFunc(r.snapshots.outgoing, func(other *transfer.Outgoing) bool { return other == o })
	o.Close()
	transfer.SendStatus(&r.raft, o.Receiver, &o.Request, wire.StreamRefused)
}

// closeStreams must precede a Restore: a later check of the hashes says nothing about the views of the earlier state.
func (r *replica) closeStreams() {
	for len(r.snapshots.outgoing) > 0 {
		r.closeStream(r.snapshots.outgoing[0])
	}
}

func (l *Loop) failStream(r *replica, o *transfer.Outgoing, err error) {
	l.addLogRecord(LogRecord{Level: slog.LevelWarn, Message: "streaming a snapshot failed", Group: r.id, Peer: o.Receiver.Host, Err: err})
	r.closeStream(o)
}

// canSupplyStream reports whether the state machine has a state of this log that another replica may copy.
func (r *replica) canSupplyStream() bool {
	return r.applier.hasDatabase && r.hasValidState() && !r.raft.GetHardState().Diverged && !r.raft.IsRetained() &&
		(!r.group.HasHash || !r.machine.detector.IsDisputed())
}

func (l *Loop) handleStreamRequest(r *replica, from *raft.Link, m wire.StreamRequest) {
	o := r.findStream(func(o *transfer.Outgoing) bool { return o.Receiver == from })
	isKnown := o != nil && o.Request.ID == m.ID
	switch {
	case m.Action == wire.StreamDecline:
		r.raft.RequireFileFor(from.Host, m.MinIndex)
	case m.Action != wire.StreamOpen:
		if isKnown {
			r.closeStream(o)
		}
	case isKnown:
		o.HandleRequest(m)
	default:
		if o != nil && m.Key == 0 {
			r.closeStream(o)
		}
		l.openStream(r, from, m)
	}
}

func (l *Loop) openStream(r *replica, from *raft.Link, m wire.StreamRequest) {
	r.adoptBypassed()
	a := &r.applier
	if m.Key != 0 || !r.canSupplyStream() || m.RequiresConfirmation && !r.group.HasHash {
		transfer.SendStatus(&r.raft, from, &m, wire.StreamRefused)
		return
	}
	isBehind := a.dispatched < max(m.MinIndex, r.raft.GetSnapshot().Position.Index, 1) || r.isDatabaseAhead()
	if isBehind || a.isCapturing || r.stored.hasSnapshot() {
		return // the receiver repeats its request, and turns to another source if it gets no answer
	}
	work := &task.OpenStream{Group: r.group, Snapshot: r.raft.DescribeSnapshot(a.dispatched)}
	o := l.sender.OpenStream(&r.raft, from, m, work)
	if o == nil {
		transfer.SendStatus(&r.raft, from, &m, wire.StreamBusy)
		return
	}
	r.snapshots.outgoing = append(r.snapshots.outgoing, o)
	a.isCapturing = true
	l.dispatchItem(r, task.ApplyItem{Work: work})
}

func (l *Loop) handleStreamOpened(work *task.OpenStream) {
	var o *transfer.Outgoing
	r := l.findRunning(work.Group)
	if r != nil {
		o = r.findStream(func(o *transfer.Outgoing) bool { return o.Open == work })
	}
	switch {
	case o != nil && work.Err != nil:
		l.failStream(r, o, work.Err)
	case o != nil:
		o.HandleCaptured()
		l.verifyStreams(r)
	case work.Err == nil:
		work.Producer.Abort()
	}
}

func (l *Loop) handleStreamRead(work *task.ReadStream) {
	r := l.findRunning(work.Group)
	if r == nil {
		return
	}
	switch o := r.findStreamByKey(work.Key); {
	case o == nil:
	case work.Err != nil:
		l.failStream(r, o, work.Err)
	default:
		if o.HandleRead(work); work.IsLast {
			r.snapshots.stateBytes = o.GetSize()
		}
	}
}

func (l *Loop) handleStreamChunkRequest(r *replica, from *raft.Link, m wire.ChunkRequest) {
	o := r.findStreamByKey(m.Index)
	if o == nil || o.Receiver != from {
		return // the answer to its next StreamRequest tells the receiver
	}
	isFirst := o.AcceptedAt == 0
	if o.HandleChunkRequest(m); isFirst && !o.IsVerified() {
		l.requestHashCheck(r)
	}
}

// getStreamCheckIndex returns the least index of a check that covers all streams that wait for one, or zero.
func (r *replica) getStreamCheckIndex() (index uint64) {
	for _, o := range r.snapshots.outgoing {
		if o.AcceptedAt != 0 && !o.IsVerified() {
			index = max(index, o.Open.CheckIndex)
		}
	}
	return index
}

// verifyStreams releases or ends the streams whose state the hashes have decided.
func (l *Loop) verifyStreams(r *replica) {
	e := &l.environment
	for _, o := range slices.Backward(r.snapshots.outgoing) {
		switch {
		case !r.canSupplyStream():
			r.closeStream(o)
		case !o.IsCaptured() || o.IsVerified():
		case !r.group.HasHash:
			o.Verify(false)
		case l.isConfirmed(r, o.Open.CheckIndex):
			o.Verify(true)
		case !l.isChecked(r, o.Open.CheckIndex):
			if o.AcceptedAt != 0 && e.Now-o.AcceptedAt >= minConfirmationTimeout.ToDuration(e.ElectionTimeout) {
				l.failStream(r, o, errViewUnconfirmed)
			}
		case o.Request.RequiresConfirmation: // HashState has returned zero
			r.closeStream(o)
		default:
			o.Verify(false)
		}
	}
}

func (l *Loop) maintainStreams(r *replica) {
	r.updateStreamOffers()
	l.verifyStreams(r)
	for _, o := range slices.Backward(r.snapshots.outgoing) {
		if o.IsBlocked() {
			l.failStream(r, o, errViewBlocked)
		} else if o.IsAbandoned() {
			r.closeStream(o)
		}
	}
}
