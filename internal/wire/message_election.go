package wire

// VoteRequest asks for a vote in the envelope's term, or for a pre-vote in the term after it.
type VoteRequest struct {
	PreVote  bool
	Transfer bool   // the leader asked for this election, so stickiness does not apply
	Campaign uint64 // random; a response counts only for the campaign that it names
	Last     Position
}

// Kind implements Body.
func (VoteRequest) Kind() MessageKind { return KindVoteRequest }

// AppendTo implements Body.
func (m VoteRequest) AppendTo(buffer []byte) []byte {
	buffer = AppendBool(buffer, m.PreVote)
	buffer = AppendBool(buffer, m.Transfer)
	buffer = AppendFixed64(buffer, m.Campaign)
	return m.Last.AppendTo(buffer)
}

// DecodeVoteRequest reads the body of a KindVoteRequest message.
func DecodeVoteRequest(d *Decoder) VoteRequest {
	return VoteRequest{
		PreVote:  d.ReadBool(),
		Transfer: d.ReadBool(),
		Campaign: d.ReadFixed64(),
		Last:     DecodePosition(d),
	}
}

// VoteResponse answers a VoteRequest.
type VoteResponse struct {
	Campaign uint64
	Granted  bool
	// IsHalted says that the voter has halted, and refuses every candidate.
	IsHalted bool
}

// Kind implements Body.
func (VoteResponse) Kind() MessageKind { return KindVoteResponse }

// AppendTo implements Body.
func (m VoteResponse) AppendTo(buffer []byte) []byte {
	buffer = AppendFixed64(buffer, m.Campaign)
	buffer = AppendBool(buffer, m.Granted)
	return AppendBool(buffer, m.IsHalted)
}

// DecodeVoteResponse reads the body of a KindVoteResponse message.
func DecodeVoteResponse(d *Decoder) VoteResponse {
	return VoteResponse{Campaign: d.ReadFixed64(), Granted: d.ReadBool(), IsHalted: d.ReadBool()}
}

// TimeoutNow tells a follower whose log ends at Last to campaign at once.
type TimeoutNow struct {
	Last   Position
	Pinned bool // a caller chose this leader, so balancing leaves it alone
	// LeaderZones is that of the TransferRequest, or a newer one that the sender knows.
	LeaderZones CatalogStamp
}

// Kind implements Body.
func (TimeoutNow) Kind() MessageKind { return KindTimeoutNow }

// AppendTo implements Body.
func (m TimeoutNow) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendBool(m.Last.AppendTo(buffer), m.Pinned))
	m.LeaderZones.visitFields(&fields)
	return fields.FinishList()
}

// DecodeTimeoutNow reads the body of a KindTimeoutNow message.
func DecodeTimeoutNow(d *Decoder) TimeoutNow {
	m := TimeoutNow{Last: DecodePosition(d), Pinned: d.ReadBool()}
	d.ReadFields(m.LeaderZones.visitFields)
	return m
}

// TransferRequest asks the leader to transfer leadership.
type TransferRequest struct {
	Target HostID
	// LeaderZones identifies the latest change of the group's leader zones that the sender knows, which the transfer
	// overrides. It is zero without one, and so before protocol version 6 is finalized.
	LeaderZones CatalogStamp
}

// Kind implements Body.
func (TransferRequest) Kind() MessageKind { return KindTransferRequest }

// AppendTo implements Body.
func (m TransferRequest) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendUvarint(buffer, m.Target))
	m.LeaderZones.visitFields(&fields)
	return fields.FinishList()
}

// DecodeTransferRequest reads the body of a KindTransferRequest message.
func DecodeTransferRequest(d *Decoder) TransferRequest {
	m := TransferRequest{Target: HostID(d.ReadUvarint())}
	d.ReadFields(m.LeaderZones.visitFields)
	return m
}

// Resignation says that the sender no longer leads the envelope's term.
type Resignation struct{}

// Kind implements Body.
func (Resignation) Kind() MessageKind { return KindResignation }

// AppendTo implements Body.
func (Resignation) AppendTo(buffer []byte) []byte { return buffer }

// Identity answers a message that named a replica id other than the envelope's From.
type Identity struct {
	Expected ReplicaID // the id that the message named
}

// Kind implements Body.
func (Identity) Kind() MessageKind { return KindIdentity }

// AppendTo implements Body.
func (m Identity) AppendTo(buffer []byte) []byte { return AppendFixed64(buffer, m.Expected) }

// DecodeIdentity reads the body of a KindIdentity message.
func DecodeIdentity(d *Decoder) Identity {
	return Identity{Expected: ReplicaID(d.ReadFixed64())}
}

// MemberQuery asks a host whether it holds the group, and whether the sender was removed from it.
type MemberQuery struct {
	// HasWaitingCall says that a call on the sender waits for a leader, so that the group's work must bypass the windows.
	HasWaitingCall bool
}

func (m *MemberQuery) visitFields(c *FieldCodec) { c.VisitBool(Ignorable(1), &m.HasWaitingCall) }

// Kind implements Body.
func (MemberQuery) Kind() MessageKind { return KindMemberQuery }

// AppendTo implements Body.
func (m MemberQuery) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(buffer)
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeMemberQuery reads the body of a KindMemberQuery message.
func DecodeMemberQuery(d *Decoder) (m MemberQuery) {
	d.ReadFields(m.visitFields)
	return m
}

// MemberQueryResponse answers a MemberQuery. A leader also sends it to a host whose removal has committed.
type MemberQueryResponse struct {
	HoldsGroup bool     // the sender has entries
	RemovedAt  Position // a committed entry at which the membership lacks the recipient, or zero
	// IsServing and RecoveredAfter, which is that of Membership, are set for another lineage, once the sender has applied
	// an entry of its leader.
	IsServing      bool
	RecoveredAfter Position
	// IsSoleCopy accompanies IsServing while the group has one voter and other members. IsMember says that the recipient
	// is one of those.
	IsSoleCopy, IsMember bool
}

// Kind implements Body.
func (MemberQueryResponse) Kind() MessageKind { return KindMemberQueryResponse }

// AppendTo implements Body.
func (m MemberQueryResponse) AppendTo(buffer []byte) []byte {
	buffer = AppendBool(buffer, m.HoldsGroup)
	fields := NewFieldEncoder(m.RemovedAt.AppendTo(buffer))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeMemberQueryResponse reads the body of a KindMemberQueryResponse message.
func DecodeMemberQueryResponse(d *Decoder) MemberQueryResponse {
	m := MemberQueryResponse{HoldsGroup: d.ReadBool(), RemovedAt: DecodePosition(d)}
	d.ReadFields(m.visitFields)
	return m
}
