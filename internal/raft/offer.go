package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// SetStreamsAllowed sets whether a leader with a checkpoint lets a follower fetch a view of a database. Otherwise it asks
// the loop for a full snapshot.
func (r *Replica) SetStreamsAllowed(isAllowed bool) { r.offers.allowsStreams = isAllowed }

// RequireFileFor makes a leader offer no stream to host, until that has caught up. Unless minIndex is zero, the next Tick
// offers a snapshot from that index on, even if host needs none.
func (r *Replica) RequireFileFor(host wire.HostID, minIndex uint64) {
	if r.leadership == nil {
		return
	}
	if f := r.leadership.findFollower(host); f != nil {
		f.needsFile, f.requestedIndex = true, minIndex
	}
}

// RequestSnapshot is SetRepairIndex for a replica that stays healthy meanwhile, and keeps the index of an earlier call. It
// must be repeated in each heartbeat interval, and needs protocol version 6.
func (r *Replica) RequestSnapshot(index uint64) {
	if r.repairIndex == 0 {
		r.repairIndex, r.isRepairOptional = index, true
	}
	if r.isRepairOptional && r.following.leader != nil {
		SendToLeader(r, wire.LaneControl, wire.StreamRequest{Action: wire.StreamDecline, MinIndex: r.repairIndex})
	}
}

// IsRepairOptional reports whether NeedsRepair holds only because of RequestSnapshot.
func (r *Replica) IsRepairOptional() bool { return r.repairIndex != 0 && r.isRepairOptional }

func (r *Replica) getReportedRepairIndex() uint64 {
	if r.isRepairOptional {
		return 0
	}
	return r.repairIndex
}

func (r *Replica) canOfferStream(f *follower) bool {
	return r.snapshot.IsCheckpoint && r.offers.allowsStreams && r.environment.IsProtocol6Finalized && !f.needsFile
}

func (r *Replica) sendOffer(f *follower) {
	isStream := r.canOfferStream(f)
	if !isStream && !r.prepareOffer() {
		return
	}
	offer := wire.SnapshotOffer{
		Snapshot: r.describeOffer(), Starts: r.listOfferedStarts(f),
		IsUrgent: r.environment.IsProtocol6Finalized && r.LacksCaughtUpQuorum(),
	}
	if isStream {
		offer.RepairIndex = f.repairIndex
		for _, other := range r.leadership.followers {
			if other != f && other.canApply && r.isKeepingUp(other) {
				offer.Sources = append(offer.Sources, other.link.Host)
			}
		}
	}
	SendTo(r, f.link, f.replica, wire.LaneData, offer)
}

// ListStartsUpTo returns a copy of the starts that the receiver of snapshot needs.
func (r *Replica) ListStartsUpTo(snapshot *wire.Snapshot) []wire.TermStart {
	starts := r.ListSnapshotStarts(snapshot)
	return append([]wire.TermStart(nil), starts[max(0, len(starts)-maxUnreplicatedStarts):]...)
}

// AcceptStream checks the description of another replica's committed state as the offer of a leader is checked, and
// reports whether this one may fetch it. The term of that replica must not be later than this one's.
func (r *Replica) AcceptStream(snapshot *wire.Snapshot, starts []wire.TermStart) bool {
	if !r.isValidSnapshotPosition(snapshot.Position) || r.IsForeignSnapshot(snapshot) {
		return false
	}
	r.leaveFastPath()
	return r.assertTermStarts(starts) && r.assertCompatible(snapshot.Position)
}

// SetStreamStarts must precede InstallSnapshot for a stream. The leader's offer has not described its snapshot.
func (r *Replica) SetStreamStarts(snapshot *wire.Snapshot, starts []wire.TermStart) {
	r.following.offer = &wire.SnapshotOffer{Snapshot: *snapshot, Starts: starts}
}

func (r *Replica) isValidSnapshotPosition(position wire.Position) bool {
	return position.Index != 0 && position.Index < maxIndex && position.Term != 0 && position.Term <= r.state.Term
}
