package raft

import "github.com/lorimer-scheduling/termraft/internal/wire"

// IsForeign reports whether a message comes from a different group that has the same GroupID.
func (r *Replica) IsForeign(envelope *wire.Envelope) bool {
	return envelope.Lineage != r.lineage && envelope.Lineage != 0 && r.lineage != 0
}

// Step processes one message that is not foreign. body is positioned at the message's body, and fails if that is
// malformed. Step reports whether a Flush is due, which most heartbeats and acknowledgements do not need.
func (r *Replica) Step(from *Link, envelope *wire.Envelope, body *wire.Decoder) bool {
	// Acknowledgements are the most frequent message, so they bypass the dispatch.
	if envelope.Kind == wire.KindAppendResponse && envelope.To == r.state.Replica && r.leadership != nil {
		f := r.acceptFollower(from, envelope)
		m := wire.DecodeAppendResponse(body)
		if r.adoptBypassed(); m.Match > r.log.last {
			r.leaveFastPath()
		}
		return f == nil || body.Err() != nil || r.handleAppendResponse(f, m)
	}
	if envelope.Kind != wire.KindHeartbeat && envelope.Kind != wire.KindHeartbeatResponse {
		if r.leadership != nil {
			r.leaveFastPath()
		}
		r.step(from, envelope, body)
		return true
	}
	r.adoptBypassed() // that alone needs no Flush
	term := r.state.Term
	commit := r.commit
	before := r.following
	r.step(from, envelope, body)
	if r.leadership != nil {
		r.checkFastPath()
	}
	after := &r.following
	return term != r.state.Term || commit != r.commit || !r.isSteady() || before.leader != after.leader ||
		before.verified != after.verified || before.synchronized != after.synchronized
}

func (r *Replica) step(from *Link, envelope *wire.Envelope, body *wire.Decoder) {
	if envelope.Lineage != r.lineage {
		r.discovery.foundGroup = true
		r.discovery.wasMember = r.discovery.wasMember || envelope.To != 0 && envelope.To != r.state.Replica
	}
	switch envelope.Kind {
	case wire.KindMemberQuery:
		r.HandleMemberQuery(from, envelope)
		return
	case wire.KindMemberQueryResponse:
		wire.Dispatch(body, wire.DecodeMemberQueryResponse, func(m wire.MemberQueryResponse) {
			r.handleMemberQueryResponse(from, envelope.From, m)
		})
		return
	case wire.KindIdentity:
		wire.Dispatch(body, wire.DecodeIdentity, func(m wire.Identity) { r.handleIdentity(from, envelope.From, m) })
		return
	}
	if envelope.To != r.state.Replica {
		SendTo(r, from, envelope.From, wire.LaneControl, wire.Identity{Expected: envelope.To})
		return
	}
	if envelope.Kind == wire.KindHeartbeat && envelope.Term < r.state.Term {
		wire.Dispatch(body, wire.DecodeHeartbeat, r.checkOutdatedHeartbeat)
	}
	if r.haltErr != nil && envelope.Kind != wire.KindVoteRequest {
		return
	}
	switch envelope.Kind {
	case wire.KindVoteRequest:
		wire.Dispatch(body, wire.DecodeVoteRequest, func(m wire.VoteRequest) { r.handleVoteRequest(from, envelope, m) })
	case wire.KindVoteResponse:
		wire.Dispatch(body, wire.DecodeVoteResponse, func(m wire.VoteResponse) {
			r.handleVoteResponse(from, envelope, m)
		})
	case wire.KindResignation:
		if envelope.Term == r.state.Term {
			r.HandleHostTermination(from)
		}
	case wire.KindAppend, wire.KindHeartbeat, wire.KindCommitNotice, wire.KindSnapshotOffer, wire.KindTimeoutNow,
		wire.KindReadResponse, wire.KindRedundancyResponse, wire.KindSealRequest:
		if r.acceptLeader(from, envelope) {
			r.stepFollower(envelope.Kind, body)
		}
	case wire.KindAppendResponse: // to a replica that no longer leads
	case wire.KindAppendRejection, wire.KindHeartbeatResponse, wire.KindReadRequest, wire.KindTransferRequest,
		wire.KindRedundancyRequest:
		if follower := r.acceptFollower(from, envelope); follower != nil {
			r.stepLeader(follower, envelope.Kind, body)
		}
	default:
		body.Fail()
	}
}

func (r *Replica) stepFollower(kind wire.MessageKind, body *wire.Decoder) {
	switch kind {
	case wire.KindAppend:
		if m := wire.DecodeAppend(body); body.Err() == nil && !r.handleAppend(&m) {
			body.Fail()
		}
	case wire.KindHeartbeat:
		wire.Dispatch(body, wire.DecodeHeartbeat, r.handleHeartbeat)
	case wire.KindCommitNotice:
		wire.Dispatch(body, wire.DecodeCommitNotice, r.handleCommitNotice)
	case wire.KindSnapshotOffer:
		if m := wire.DecodeSnapshotOffer(body); body.Err() == nil && !r.handleSnapshotOffer(m) {
			body.Fail()
		}
	case wire.KindTimeoutNow:
		wire.Dispatch(body, wire.DecodeTimeoutNow, r.handleTimeoutNow)
	case wire.KindSealRequest:
		wire.Dispatch(body, wire.DecodeSealRequest, r.handleSealRequest)
	case wire.KindReadResponse:
		wire.Dispatch(body, wire.DecodeReadResponse, r.handleReadResponse)
	case wire.KindRedundancyResponse:
		wire.Dispatch(body, wire.DecodeRedundancyResponse, func(m wire.RedundancyResponse) {
			r.confirmedRedundancy = m.ID
		})
	}
}

func (r *Replica) stepLeader(f *follower, kind wire.MessageKind, body *wire.Decoder) {
	switch kind {
	case wire.KindAppendRejection:
		wire.Dispatch(body, wire.DecodeAppendRejection, func(m wire.AppendRejection) { r.handleAppendRejection(f, m) })
	case wire.KindHeartbeatResponse:
		wire.Dispatch(body, wire.DecodeHeartbeatResponse, func(m wire.HeartbeatResponse) {
			r.handleHeartbeatResponse(f, m)
		})
	case wire.KindReadRequest:
		wire.Dispatch(body, wire.DecodeReadRequest, func(m wire.ReadRequest) { r.queueRead(f, m.ID) })
	case wire.KindRedundancyRequest:
		wire.Dispatch(body, wire.DecodeRedundancyRequest, func(m wire.RedundancyRequest) {
			r.startRedundancyCheck(f, m.ID)
		})
	case wire.KindTransferRequest:
		wire.Dispatch(body, wire.DecodeTransferRequest, r.handleTransferRequest)
	}
}
