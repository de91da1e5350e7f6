package wire

import "encoding/binary"

// A frame is a sequence of messages, then a FrameInfo, then one byte that holds the length of the FrameInfo.
// With FrameInfo.RequiresProtocol6, that length has two bytes, and a zero byte follows it.
// The FrameInfo comes last so that the sender can encode messages in place before it knows the host's final state.

// finalizedLengthBit, in the two bytes of that length, encodes FrameInfo.IsProtocol6Finalized. Nearly every frame has
// that flag, so it is no tagged field.
const finalizedLengthBit = 1 << 15

// FrameInfo describes the host that sent a frame.
type FrameInfo struct {
	Boot     BootID
	Sequence uint64 // of the sender's loop step; orders frames across lanes within one boot
	// Incarnation is that of the sender's cluster, or zero if the sender is not initialized.
	Incarnation uint64
	// Catalog is zero on the data lane.
	Catalog CatalogStamp
	// Watermark is the sender's own. It is zero until the sender has checked the recipient's Echo.
	Watermark Watermark
	// Echo is the latest watermark that the sender holds for the recipient.
	Echo Watermark
	// Directory is the sender's own. EchoDirectory is the one that Echo is about, or zero if it is about any.
	Directory, EchoDirectory DirectoryID
	// RetiredDirectories lists the sender's earlier directory ids for which Watermark holds too. Earlier releases ignore it.
	RetiredDirectories RetiredDirectories
	AppVersion         uint64
	// Heartbeat marks a frame that completes the list of the groups that the sender leads and the recipient is in.
	Heartbeat bool
	// RoundSteps is how far before Sequence that list began.
	RoundSteps uint64
	// Hello asks for a frame in reply, on the same lane.
	Hello bool
	// Suspects says that the sender gets no answer from the recipient on the data lane.
	Suspects bool
	// DiskFull says that the sender has no disk space for commands, but can store other entries.
	DiskFull bool
	// SpeaksProtocol6 describes the sender. RequiresProtocol6, which implies it, says that the frame may have tagged
	// fields or messages that protocol version 5 lacks.
	SpeaksProtocol6, RequiresProtocol6 bool
	// IsProtocol6Finalized is the sender's HostState.IsProtocol6Finalized. It is encoded only with RequiresProtocol6.
	IsProtocol6Finalized bool
	Report               HostReport
	// Service is encoded only with RequiresProtocol6.
	Service ServiceReport
	Timing  Timing
}

// FinishFrame appends info to messages and returns the complete frame.
func FinishFrame(messages []byte, info *FrameInfo) []byte {
	fields := NewFieldEncoder(AppendFixed64(messages, info.Boot))
	if info.RequiresProtocol6 {
		info.visitFields(&fields)
	}
	frame := AppendUvarint(fields.FinishList(), info.Sequence)
	frame = info.Catalog.appendTo(AppendUvarint(frame, info.Incarnation))
	frame = info.Echo.AppendTo(info.Watermark.AppendTo(frame))
	frame = AppendUvarint(frame, info.AppVersion)
	frame = AppendUvarint(frame, info.RoundSteps)
	frame = AppendBool(AppendBool(AppendBool(frame, info.Heartbeat), info.Hello), info.Suspects)
	frame = info.Timing.appendTo(info.Report.appendTo(AppendBool(frame, info.DiskFull)))
	frame = info.RetiredDirectories.appendTo(info.EchoDirectory.appendTo(info.Directory.appendTo(frame)))
	if info.RequiresProtocol6 {
		length := uint16(len(frame) - len(messages))
		if info.IsProtocol6Finalized {
			length |= finalizedLengthBit
		}
		return append(binary.LittleEndian.AppendUint16(frame, length), 0)
	}
	if info.SpeaksProtocol6 { // protocol version 5 ignores what follows a complete list of retired directories
		frame = AppendBool(info.RetiredDirectories.appendPadding(frame), true)
	}
	return append(frame, byte(len(frame)-len(messages)))
}

// RequiresProtocol6 returns FrameInfo.RequiresProtocol6 of frame.
func RequiresProtocol6(frame []byte) bool { return len(frame) >= 3 && frame[len(frame)-1] == 0 }

// DowngradeFrame returns what a peer with protocol version 5 receives instead of frame. A frame that requires version 6
// loses its messages, and asks for a reply, from which its sender learns that the peer was rolled back.
func DowngradeFrame(frame []byte) ([]byte, error) {
	if !RequiresProtocol6(frame) {
		return frame, nil
	}
	info, _, err := SplitFrame(frame)
	info.RequiresProtocol6, info.Heartbeat, info.Hello = false, false, true
	return FinishFrame(nil, &info), err
}

// SplitFrame returns the FrameInfo of frame and its encoded messages.
func SplitFrame(frame []byte) (FrameInfo, []byte, error) {
	info := FrameInfo{RequiresProtocol6: RequiresProtocol6(frame)}
	start, end := -1, len(frame)-1
	if info.RequiresProtocol6 {
		end -= 2
		length := binary.LittleEndian.Uint16(frame[end:])
		start, info.IsProtocol6Finalized = end-int(length&^finalizedLengthBit), length&finalizedLengthBit != 0
	} else if end >= 0 {
		start = end - int(frame[end])
	}
	if start < 0 {
		return FrameInfo{}, nil, ErrMalformed
	}
	d := NewDecoder(frame[start:end])
	info.Boot = BootID(d.ReadFixed64())
	if d.ReadFields(info.visitFields); !info.RequiresProtocol6 {
		info.Service = ServiceReport{} // FinishFrame gives such a trailer no fields
	}
	info.Sequence, info.Incarnation, info.Catalog = d.ReadUvarint(), d.ReadUvarint(), decodeCatalogStamp(&d)
	info.Watermark, info.Echo = DecodeWatermark(&d), DecodeWatermark(&d)
	info.AppVersion, info.RoundSteps = d.ReadUvarint(), d.ReadUvarint()
	info.Heartbeat, info.Hello, info.Suspects, info.DiskFull = d.ReadBool(), d.ReadBool(), d.ReadBool(), d.ReadBool()
	info.Report, info.Timing = decodeHostReport(&d), decodeTiming(&d)
	info.Directory, info.EchoDirectory = decodeDirectoryID(&d), decodeDirectoryID(&d)
	info.RetiredDirectories = decodeRetiredDirectories(&d)
	info.SpeaksProtocol6 = info.RequiresProtocol6 || d.Len() > 0
	return info, frame[:start], d.Err()
}

// Envelope precedes the body of every message.
type Envelope struct {
	Kind     MessageKind
	Group    GroupID
	Term     uint64 // the sender's current term
	From, To ReplicaID
	Lineage  uint64 // the sender's Membership.Lineage, or zero if its log is empty
}

// Body is the kind-specific part of a message.
type Body interface {
	Kind() MessageKind
	AppendTo(buffer []byte) []byte
}

// AppendMessage appends a message to buffer. It takes the kind from body, not from envelope.
func AppendMessage[B Body](buffer []byte, envelope *Envelope, body B) []byte {
	buffer = AppendUvarint(AppendUvarint(append(buffer, byte(body.Kind())), envelope.Group), envelope.Term)
	buffer = AppendFixed64(AppendFixed64(AppendFixed64(buffer, envelope.From), envelope.To), envelope.Lineage)
	buffer = append(buffer, 0, 0, 0, 0)
	bodyOffset := len(buffer)
	buffer = body.AppendTo(buffer)
	binary.LittleEndian.PutUint32(buffer[bodyOffset-4:], uint32(len(buffer)-bodyOffset))
	return buffer
}

// ReserveData changes the message from offset to the end of buffer, whose last field is an empty byte string, into one in
// which that field has dataBytes. The data is not appended, but must follow the result in the frame.
func ReserveData(buffer []byte, offset, dataBytes int) []byte {
	d := NewDecoder(buffer[offset:])
	bodyOffset := len(buffer) - len(DecodeMessage(&d, new(Envelope)))
	buffer = AppendUvarint(buffer[:len(buffer)-1], uint64(dataBytes))
	binary.LittleEndian.PutUint32(buffer[bodyOffset-4:], uint32(len(buffer)-bodyOffset+dataBytes))
	return buffer
}

// DecodeMessage reads the next message into envelope and returns its encoded body.
func DecodeMessage(d *Decoder, envelope *Envelope) []byte {
	envelope.Kind = MessageKind(d.ReadUint8())
	envelope.Group = GroupID(d.ReadUvarint())
	envelope.Term = d.ReadUvarint()
	envelope.From = ReplicaID(d.ReadFixed64())
	envelope.To = ReplicaID(d.ReadFixed64())
	envelope.Lineage = d.ReadFixed64()
	return d.ReadRaw(uint64(d.ReadFixed32()))
}

// Dispatch decodes one body and, if it is well formed, passes it to handle.
func Dispatch[B Body](d *Decoder, decode func(*Decoder) B, handle func(B)) {
	body := decode(d)
	if d.SkipFields(); d.Err() == nil {
		handle(body)
	}
}

// MessageKind identifies the type of a message body.
type MessageKind uint8

// The message kinds. Their values are part of the wire format.
const (
	KindVoteRequest MessageKind = iota + 1
	KindVoteResponse
	KindTimeoutNow
	KindTransferRequest
	KindResignation
	KindIdentity
	KindMemberQuery
	KindMemberQueryResponse
	KindAppend
	KindAppendResponse
	KindAppendRejection
	KindHeartbeat
	KindHeartbeatResponse
	KindCommitNotice
	KindSnapshotOffer
	KindChunkRequest
	KindChunk
	KindForward
	KindForwardRejection
	KindReadRequest
	KindReadResponse
	KindRedundancyRequest
	KindRedundancyResponse
	KindCatalog
	KindRetentionNotice
	KindStateHash
	KindBatch
	KindBatchDurable
	KindBatchCommitted
	KindBatchOrigins
	KindBatchStored
)

// The message kinds that need the finalization of protocol version 6, and concern the liveness of many groups.
const (
	KindReadQuery MessageKind = iota + 48
	KindReadAnswer
	KindExchange
)
