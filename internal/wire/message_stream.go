package wire

// This file has the messages with which a replica fetches a snapshot from another one's view of its database, instead of
// from a file. They are sent only after the finalization of protocol version 6.

// The kinds of those messages.
const (
	KindStreamRequest MessageKind = iota + 56
	KindStreamDescription
	KindFetchNotice
)

// StreamKeyBit is set in the key of a stream, which takes the place of the index in a ChunkRequest and a Chunk.
const StreamKeyBit = 1 << 63

// StreamAction is what a StreamRequest asks for.
type StreamAction uint64

// The actions.
const (
	// StreamOpen asks for a StreamDescription, and is repeated for as long as the stream is needed.
	StreamOpen StreamAction = iota
	StreamClose
	// StreamDecline asks the leader to offer a file instead. With a MinIndex, it asks for one that the sender could do without.
	StreamDecline
)

// StreamRequest is sent by the receiver of a stream.
type StreamRequest struct {
	Action StreamAction
	// ID is random. A source has at most one stream of a group for each receiver.
	ID       uint64
	MinIndex uint64
	// Key is that of the StreamDescription, or zero until the receiver has accepted one.
	Key uint64
	// ReleasedOffset is that of a ChunkRequest.
	ReleasedOffset uint64
	// RequiresConfirmation refuses a state that no hash confirms. IsUrgent is that of the SnapshotOffer.
	RequiresConfirmation, IsUrgent bool
}

// Kind implements Body.
func (StreamRequest) Kind() MessageKind { return KindStreamRequest }

// AppendTo implements Body.
func (m StreamRequest) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(AppendFixed64(AppendUvarint(buffer, m.Action), m.ID), m.MinIndex)
	buffer = AppendUvarint(AppendFixed64(buffer, m.Key), m.ReleasedOffset)
	return AppendBool(AppendBool(buffer, m.RequiresConfirmation), m.IsUrgent)
}

// DecodeStreamRequest reads the body of a KindStreamRequest message.
func DecodeStreamRequest(d *Decoder) StreamRequest {
	return StreamRequest{
		Action: StreamAction(d.ReadUvarint()), ID: d.ReadFixed64(), MinIndex: d.ReadUvarint(), Key: d.ReadFixed64(),
		ReleasedOffset: d.ReadUvarint(), RequiresConfirmation: d.ReadBool(), IsUrgent: d.ReadBool(),
	}
}

// StreamStatus is the state of a stream at its source.
type StreamStatus uint64

// The statuses.
const (
	StreamPending StreamStatus = iota // the view is being captured
	StreamBusy                        // the source has no slot
	StreamRefused                     // the source cannot supply the state, or has ended the stream
	StreamReadable
	// StreamComplete also says that the payload has ended, and that the hashes allow its use.
	StreamComplete
)

// StreamDescription answers a StreamRequest. The fields after Status are set from StreamReadable on.
type StreamDescription struct {
	ID     uint64
	Status StreamStatus
	// Key is random, so that two views never share one.
	Key uint64
	// HeaderBytes is the size of the sessions at the start of the payload. EstimatedBytes is a guess of the payload's size,
	// or zero.
	HeaderBytes, EstimatedBytes uint64
	// Snapshot has a Size and a Checksum once the source has reached the end of the payload.
	Snapshot Snapshot
	Starts   []TermStart
}

// Kind implements Body.
func (StreamDescription) Kind() MessageKind { return KindStreamDescription }

// AppendTo implements Body.
func (m StreamDescription) AppendTo(buffer []byte) []byte {
	buffer = AppendFixed64(AppendUvarint(AppendFixed64(buffer, m.ID), m.Status), m.Key)
	buffer = AppendUvarint(AppendUvarint(buffer, m.HeaderBytes), m.EstimatedBytes)
	return appendTermStarts(m.Snapshot.AppendTo(buffer), m.Starts)
}

// DecodeStreamDescription reads the body of a KindStreamDescription message.
func DecodeStreamDescription(d *Decoder) StreamDescription {
	return StreamDescription{
		ID: d.ReadFixed64(), Status: StreamStatus(d.ReadUvarint()), Key: d.ReadFixed64(),
		HeaderBytes: d.ReadUvarint(), EstimatedBytes: d.ReadUvarint(), Snapshot: DecodeSnapshot(d), Starts: decodeTermStarts(d),
	}
}

// FetchNotice tells the members that its sender is fetching a snapshot at Index, of at least ByteCount bytes. Any of them
// may lead when that ends, so each keeps the log after Index.
type FetchNotice struct{ Index, ByteCount uint64 }

// Kind implements Body.
func (FetchNotice) Kind() MessageKind { return KindFetchNotice }

// AppendTo implements Body.
func (m FetchNotice) AppendTo(buffer []byte) []byte {
	return AppendUvarint(AppendUvarint(buffer, m.Index), m.ByteCount)
}

// DecodeFetchNotice reads the body of a KindFetchNotice message.
func DecodeFetchNotice(d *Decoder) FetchNotice {
	return FetchNotice{Index: d.ReadUvarint(), ByteCount: d.ReadUvarint()}
}
