package raft

import (
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// TakeLogReads returns the ranges to read from disk and pass to HandleLogRead. They are valid until the next call on r.
func (r *Replica) TakeLogReads() []LogRead {
	reads := r.logReads
	r.logReads = r.logReads[:0]
	return reads
}

// TakeOffer returns a snapshot to fetch from source, or nil.
func (r *Replica) TakeOffer() (offer *wire.SnapshotOffer, source *Link) {
	if r.offer == nil {
		return nil, nil
	}
	offer = r.offer
	r.offer = nil
	return offer, r.offerSource
}

// TakeSnapshotRequest reports whether, since the last call, a follower has needed a newer snapshot than the stored one.
func (r *Replica) TakeSnapshotRequest() bool {
	isRequested := r.snapshotRequested
	r.snapshotRequested = false
	return isRequested
}

// TakeConfirmedRead returns the latest confirmation of a RequestRead since the last call, or the zero value.
func (r *Replica) TakeConfirmedRead() ConfirmedRead {
	response := r.confirmedRead
	r.confirmedRead = ConfirmedRead{}
	return response
}

// GetConfirmedRedundancy returns the id of the latest RequestRedundancyCheck that has passed.
func (r *Replica) GetConfirmedRedundancy() wire.AttemptID { return r.confirmedRedundancy }
