package wire

// TermStart describes the first entry of a term. After a disk rollback that nobody has detected, two leaders may have
// had the same term, and only ID tells their entries apart.
//
// A leader's messages list the latest TermStarts of its log, in ascending order, until the recipient has acknowledged
// the first entry of the leader's own term. In the steady state the lists are empty.
type TermStart struct {
	Position Position
	ID       uint64 // random; the entry stores it as Origin.Boot, with Origin.Sequence zero
}

const minTermStartBytes = 10

// GetTermStart returns the start that e records, if it is the first entry of its term and has an id.
func (e *Entry) GetTermStart() (start TermStart, isStart bool) {
	if e.Kind != EntryNoop || e.Origin.Boot == 0 || e.Origin.Sequence != 0 {
		return start, false
	}
	return TermStart{Position: e.Position(), ID: uint64(e.Origin.Boot)}, true
}

func appendTermStarts(buffer []byte, starts []TermStart) []byte {
	buffer = AppendUvarint(buffer, uint64(len(starts)))
	for _, start := range starts {
		buffer = AppendFixed64(start.Position.AppendTo(buffer), start.ID)
	}
	return buffer
}

func decodeTermStarts(d *Decoder) (starts []TermStart) {
	for range d.ReadCount(minTermStartBytes) {
		starts = append(starts, TermStart{Position: DecodePosition(d), ID: d.ReadFixed64()})
	}
	return starts
}

// AppendSnapshotStarts appends starts to the record of a snapshot. Earlier releases ignore them.
func AppendSnapshotStarts(record []byte, starts []TermStart) []byte {
	if len(starts) == 0 {
		return record
	}
	return appendTermStarts(record, starts)
}

// DecodeSnapshotStarts reads the result of AppendSnapshotStarts, which extends to the end of the input.
func DecodeSnapshotStarts(d *Decoder) []TermStart {
	if d.Len() == 0 {
		return nil
	}
	return decodeTermStarts(d)
}

// Append carries the entries that follow Previous. Without entries it tests whether the logs match.
type Append struct {
	Epoch    uint64 // lets the leader ignore rejections of appends that it has given up on
	Previous Position
	Commit   uint64
	// RefusesCommands says that a full disk keeps the leader from appending further commands.
	RefusesCommands bool
	Starts          []TermStart
	Entries         []Entry
}

// Kind implements Body.
func (Append) Kind() MessageKind { return KindAppend }

// AppendTo implements Body.
func (m Append) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Epoch)
	buffer = AppendBool(m.Previous.AppendTo(buffer), m.RefusesCommands)
	buffer = AppendUvarint(buffer, m.Commit)
	buffer = appendTermStarts(buffer, m.Starts)
	return AppendEntries(buffer, m.Entries)
}

// DecodeAppend reads the body of a KindAppend message.
func DecodeAppend(d *Decoder) Append {
	m := Append{
		Epoch:           d.ReadUvarint(),
		Previous:        DecodePosition(d),
		RefusesCommands: d.ReadBool(),
		Commit:          d.ReadUvarint(),
		Starts:          decodeTermStarts(d),
		Entries:         d.readScratchEntries(),
	}
	d.SkipFields()
	return m
}

// AppendResponse says that the sender's log matches the leader's, and is durable, up to Match.
type AppendResponse struct {
	Match    uint64
	Term     uint64 // of the sender's entry at Match, or zero if a snapshot has replaced that entry
	CanApply bool   // as in HeartbeatResponse, so that a new leader need not wait for its first heartbeat
	Stable   bool   // likewise
	// IsUnsealed says that one fault of the sender's disk could lose the latest of these entries without a trace.
	IsUnsealed bool
}

// Kind implements Body.
func (AppendResponse) Kind() MessageKind { return KindAppendResponse }

// AppendTo implements Body.
func (m AppendResponse) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Match)
	buffer = AppendUvarint(buffer, m.Term)
	buffer = AppendBool(buffer, m.CanApply)
	return appendUnsealedField(AppendBool(buffer, m.Stable), m.IsUnsealed)
}

// DecodeAppendResponse reads the body of a KindAppendResponse message.
func DecodeAppendResponse(d *Decoder) AppendResponse {
	m := AppendResponse{Match: d.ReadUvarint(), Term: d.ReadUvarint(), CanApply: d.ReadBool(), Stable: d.ReadBool()}
	m.IsUnsealed = d.readUnsealedField()
	return m
}

// AppendRejection refuses an Append.
type AppendRejection struct {
	Epoch uint64
	Hint  Position // the last entry of the sender that may match the leader's log
	Busy  bool     // the logs match, but the sender is at its memory limit or its disk is full
}

// Kind implements Body.
func (AppendRejection) Kind() MessageKind { return KindAppendRejection }

// AppendTo implements Body.
func (m AppendRejection) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Epoch)
	buffer = m.Hint.AppendTo(buffer)
	return AppendBool(buffer, m.Busy)
}

// DecodeAppendRejection reads the body of a KindAppendRejection message.
func DecodeAppendRejection(d *Decoder) AppendRejection {
	return AppendRejection{Epoch: d.ReadUvarint(), Hint: DecodePosition(d), Busy: d.ReadBool()}
}

// The flags in the optional last byte of a Heartbeat and of a HeartbeatResponse.
const (
	canStoreFlag byte = 1 << iota
	announcementFlag
	formerMemberFlag
)

func readOptionalFlags(d *Decoder) byte {
	if d.Len() == 0 || d.isAtFields() {
		return 0
	}
	return d.ReadUint8()
}

// Heartbeat asserts leadership and asks for a HeartbeatResponse.
type Heartbeat struct {
	Commit  uint64
	Round   uint64 // the latest read confirmation round
	ForRead bool   // sent on the data lane for reads or a redundancy check, not by the timer
	Starts  []TermStart
	// ConflictIndex, if not zero, is that of an entry that the recipient has acknowledged and the leader's log lacks.
	ConflictIndex uint64
	// IsAnnouncement says that each Exchange repeats the heartbeat, until its withdrawal. It is encoded only if set.
	IsAnnouncement bool
	// IsForFormerMember says that the leader's latest membership lacks the recipient's host. It is in the same last byte, which
	// earlier releases ignore.
	IsForFormerMember bool
}

// Kind implements Body.
func (Heartbeat) Kind() MessageKind { return KindHeartbeat }

// AppendTo implements Body.
func (m Heartbeat) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Commit)
	buffer = AppendUvarint(buffer, m.Round)
	buffer = AppendBool(buffer, m.ForRead)
	buffer = appendTermStarts(buffer, m.Starts)
	buffer = AppendUvarint(buffer, m.ConflictIndex)
	var flags byte
	if m.IsAnnouncement {
		flags |= announcementFlag
	}
	if m.IsForFormerMember {
		flags |= formerMemberFlag
	}
	if flags != 0 {
		buffer = append(buffer, flags)
	}
	return buffer
}

// DecodeHeartbeat reads the body of a KindHeartbeat message.
func DecodeHeartbeat(d *Decoder) Heartbeat {
	m := Heartbeat{
		Commit:        d.ReadUvarint(),
		Round:         d.ReadUvarint(),
		ForRead:       d.ReadBool(),
		Starts:        decodeTermStarts(d),
		ConflictIndex: d.ReadUvarint(),
	}
	flags := readOptionalFlags(d)
	m.IsAnnouncement, m.IsForFormerMember = flags&announcementFlag != 0, flags&formerMemberFlag != 0
	return m
}

// HeartbeatResponse answers a Heartbeat, or any message of a leader with an old term.
type HeartbeatResponse struct {
	Round                uint64
	RepairIndex          uint64 // if not zero, the sender has damaged data and needs a snapshot at or after this index
	LeadershipIneligible bool   // the sender cannot serve as leader
	Behind               bool   // the sender lacks committed entries
	CanApply             bool   // the sender's state machine works, and has caught up with its log
	Applied              uint64 // the sender's applied index
	Stable               bool   // the sender does not vote, and has worked without interruption for long enough
	// CanStoreWhileIneligible says that the sender's host has PriorityIneligible although its disk works. It is encoded
	// only if set, as a last byte that earlier releases ignore.
	CanStoreWhileIneligible bool
	// IsAnnouncement says that each Exchange repeats the response, but for Applied, until its withdrawal. It is in that byte too.
	IsAnnouncement bool
}

// Kind implements Body.
func (HeartbeatResponse) Kind() MessageKind { return KindHeartbeatResponse }

// AppendTo implements Body.
func (m HeartbeatResponse) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Round)
	buffer = AppendUvarint(buffer, m.RepairIndex)
	buffer = AppendBool(buffer, m.LeadershipIneligible)
	buffer = AppendBool(buffer, m.Behind)
	buffer = AppendBool(buffer, m.CanApply)
	buffer = AppendUvarint(buffer, m.Applied)
	buffer = AppendBool(buffer, m.Stable)
	var flags byte
	if m.CanStoreWhileIneligible {
		flags |= canStoreFlag
	}
	if m.IsAnnouncement {
		flags |= announcementFlag
	}
	if flags != 0 {
		buffer = append(buffer, flags)
	}
	return buffer
}

// DecodeHeartbeatResponse reads the body of a KindHeartbeatResponse message.
func DecodeHeartbeatResponse(d *Decoder) HeartbeatResponse {
	m := HeartbeatResponse{
		Round:                d.ReadUvarint(),
		RepairIndex:          d.ReadUvarint(),
		LeadershipIneligible: d.ReadBool(),
		Behind:               d.ReadBool(),
		CanApply:             d.ReadBool(),
		Applied:              d.ReadUvarint(),
		Stable:               d.ReadBool(),
	}
	flags := readOptionalFlags(d)
	m.CanStoreWhileIneligible, m.IsAnnouncement = flags&canStoreFlag != 0, flags&announcementFlag != 0
	return m
}

// CommitNotice advances the recipient's commit index. It has no response.
type CommitNotice struct {
	Commit uint64
	Starts []TermStart
}

// Kind implements Body.
func (CommitNotice) Kind() MessageKind { return KindCommitNotice }

// AppendTo implements Body.
func (m CommitNotice) AppendTo(buffer []byte) []byte {
	return appendTermStarts(AppendUvarint(buffer, m.Commit), m.Starts)
}

// DecodeCommitNotice reads the body of a KindCommitNotice message.
func DecodeCommitNotice(d *Decoder) CommitNotice {
	return CommitNotice{Commit: d.ReadUvarint(), Starts: decodeTermStarts(d)}
}

// SnapshotOffer tells a follower to fetch a snapshot with ChunkRequest messages. If Snapshot is a checkpoint, the follower
// first opens a stream, with a StreamRequest to the leader or to one of Sources.
type SnapshotOffer struct {
	Snapshot Snapshot
	Starts   []TermStart
	// Sources lists the followers that have caught up, and RepairIndex is the one that the offer answers. Only the offer of a
	// checkpoint has them.
	Sources     []HostID
	RepairIndex uint64
	// IsUrgent says that the group commits nothing until a follower has caught up.
	IsUrgent bool
}

// GetLeastIndex returns the least index of the snapshot that the follower will get.
func (m SnapshotOffer) GetLeastIndex() uint64 { return max(m.Snapshot.Position.Index, m.RepairIndex) }

// Kind implements Body.
func (SnapshotOffer) Kind() MessageKind { return KindSnapshotOffer }

// AppendTo implements Body.
func (m SnapshotOffer) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(appendTermStarts(m.Snapshot.AppendTo(buffer), m.Starts))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeSnapshotOffer reads the body of a KindSnapshotOffer message.
func DecodeSnapshotOffer(d *Decoder) SnapshotOffer {
	m := SnapshotOffer{Snapshot: DecodeSnapshot(d), Starts: decodeTermStarts(d)}
	d.ReadFields(m.visitFields)
	return m
}

// ChunkRequest asks for the part of a snapshot's payload that starts at Offset.
type ChunkRequest struct {
	Index    uint64 // of the snapshot, or the key of a stream
	Offset   uint64
	MaxBytes uint64
	// ReleasedOffset is the offset before which the receiver of a stream will request nothing again.
	ReleasedOffset uint64
}

// Kind implements Body.
func (ChunkRequest) Kind() MessageKind { return KindChunkRequest }

// AppendTo implements Body.
func (m ChunkRequest) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Index)
	buffer = AppendUvarint(buffer, m.Offset)
	fields := NewFieldEncoder(AppendUvarint(buffer, m.MaxBytes))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeChunkRequest reads the body of a KindChunkRequest message.
func DecodeChunkRequest(d *Decoder) ChunkRequest {
	m := ChunkRequest{Index: d.ReadUvarint(), Offset: d.ReadUvarint(), MaxBytes: d.ReadUvarint()}
	d.ReadFields(m.visitFields)
	return m
}

// Chunk answers a ChunkRequest.
type Chunk struct {
	Index   uint64
	Offset  uint64
	Missing bool // the sender no longer has that snapshot
	Data    []byte
}

// Kind implements Body.
func (Chunk) Kind() MessageKind { return KindChunk }

// AppendTo implements Body.
func (m Chunk) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(buffer, m.Index)
	buffer = AppendUvarint(buffer, m.Offset)
	buffer = AppendBool(buffer, m.Missing)
	return AppendBytes(buffer, m.Data)
}

// DecodeChunk reads the body of a KindChunk message.
func DecodeChunk(d *Decoder) Chunk {
	return Chunk{Index: d.ReadUvarint(), Offset: d.ReadUvarint(), Missing: d.ReadBool(), Data: d.ReadBytes()}
}
