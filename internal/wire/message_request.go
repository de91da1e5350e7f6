package wire

// RejectionReason says why a leader did not append a proposal.
type RejectionReason uint64

// The rejection reasons.
const (
	RejectionNone       RejectionReason = iota
	RejectionRetry                      // not the term's leader, or a transfer or membership change is in progress
	RejectionOverloaded                 // the group's backlog is at its limit
	RejectionInvalid                    // the membership change is impossible
	RejectionDiskFull                   // no leader and majority have disk space for commands
)

// Forward carries proposals that the recipient may append in the envelope's term only.
type Forward struct {
	Entries []Entry // Index is zero, and Term is zero or ForwardHighPriority
}

// ForwardHighPriority is the Term of a forwarded entry whose call has a high priority. Hosts before protocol version 7 ignore it.
const ForwardHighPriority = 1

// Kind implements Body.
func (Forward) Kind() MessageKind { return KindForward }

// AppendTo implements Body.
func (m Forward) AppendTo(buffer []byte) []byte { return AppendEntries(buffer, m.Entries) }

// DecodeForward reads the body of a KindForward message.
func DecodeForward(d *Decoder) Forward {
	return Forward{Entries: d.readScratchEntries()}
}

// ForwardRejection says that an attempt was not appended and never will be.
type ForwardRejection struct {
	Attempt AttemptID
	Reason  RejectionReason
}

// Kind implements Body.
func (ForwardRejection) Kind() MessageKind { return KindForwardRejection }

// AppendTo implements Body.
func (m ForwardRejection) AppendTo(buffer []byte) []byte {
	buffer = m.Attempt.AppendTo(buffer)
	return AppendUvarint(buffer, m.Reason)
}

// DecodeForwardRejection reads the body of a KindForwardRejection message.
func DecodeForwardRejection(d *Decoder) ForwardRejection {
	return ForwardRejection{Attempt: DecodeAttemptID(d), Reason: RejectionReason(d.ReadUvarint())}
}

// ReadRequest asks the leader for a read index.
type ReadRequest struct {
	ID AttemptID
}

// Kind implements Body.
func (ReadRequest) Kind() MessageKind { return KindReadRequest }

// AppendTo implements Body.
func (m ReadRequest) AppendTo(buffer []byte) []byte { return m.ID.AppendTo(buffer) }

// DecodeReadRequest reads the body of a KindReadRequest message.
func DecodeReadRequest(d *Decoder) ReadRequest {
	return ReadRequest{ID: DecodeAttemptID(d)}
}

// ReadResponse gives an index that covers every entry committed before the ReadRequest was sent.
type ReadResponse struct {
	ID     AttemptID
	Index  uint64 // of an entry of the leader's term
	Starts []TermStart
}

// Kind implements Body.
func (ReadResponse) Kind() MessageKind { return KindReadResponse }

// AppendTo implements Body.
func (m ReadResponse) AppendTo(buffer []byte) []byte {
	buffer = m.ID.AppendTo(buffer)
	buffer = AppendUvarint(buffer, m.Index)
	return appendTermStarts(buffer, m.Starts)
}

// DecodeReadResponse reads the body of a KindReadResponse message.
func DecodeReadResponse(d *Decoder) ReadResponse {
	return ReadResponse{ID: DecodeAttemptID(d), Index: d.ReadUvarint(), Starts: decodeTermStarts(d)}
}

// RedundancyRequest asks the leader whether the group has a healthy quorum without the sender.
type RedundancyRequest struct {
	ID AttemptID
}

// Kind implements Body.
func (RedundancyRequest) Kind() MessageKind { return KindRedundancyRequest }

// AppendTo implements Body.
func (m RedundancyRequest) AppendTo(buffer []byte) []byte { return m.ID.AppendTo(buffer) }

// DecodeRedundancyRequest reads the body of a KindRedundancyRequest message.
func DecodeRedundancyRequest(d *Decoder) RedundancyRequest {
	return RedundancyRequest{ID: DecodeAttemptID(d)}
}

// RedundancyResponse says that a healthy quorum without the recipient has answered the leader since the
// RedundancyRequest arrived, and has stored the entries that were committed then.
type RedundancyResponse struct {
	ID AttemptID
}

// Kind implements Body.
func (RedundancyResponse) Kind() MessageKind { return KindRedundancyResponse }

// AppendTo implements Body.
func (m RedundancyResponse) AppendTo(buffer []byte) []byte { return m.ID.AppendTo(buffer) }

// DecodeRedundancyResponse reads the body of a KindRedundancyResponse message.
func DecodeRedundancyResponse(d *Decoder) RedundancyResponse {
	return RedundancyResponse{ID: DecodeAttemptID(d)}
}
