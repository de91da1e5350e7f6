package wire

// RetentionNotice tells a follower that every member has stored the entries up to Index.
// The other fields need a finalized protocol version 6.
type RetentionNotice struct {
	Index uint64
	// IsQuery asks a leader for its notice, and any member for the group's last reader. Index is then zero.
	IsQuery bool
	// ReaderAgeMicroseconds is the time since the reader of a notice with ReaderNoticeIndex.
	ReaderAgeMicroseconds uint64
	// LaggingHosts are the members that have not reached the leader's snapshot, and LaggingIndexes the ends of their logs.
	LaggingHosts   []HostID
	LaggingIndexes []uint64
}

// ReaderNoticeIndex makes a RetentionNotice say instead that its sender has a reader of the change stream. It needs
// protocol version 5.
const ReaderNoticeIndex = 1<<64 - 1

// Kind implements Body.
func (RetentionNotice) Kind() MessageKind { return KindRetentionNotice }

// AppendTo implements Body.
func (m RetentionNotice) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendUvarint(buffer, m.Index))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeRetentionNotice reads the body of a KindRetentionNotice message.
func DecodeRetentionNotice(d *Decoder) RetentionNotice {
	m := RetentionNotice{Index: d.ReadUvarint()}
	d.ReadFields(m.visitFields)
	return m
}

// StateHash is the hash of the sender's state after the entry at Index. With Index zero, it asks the leader to append
// a hash check.
type StateHash struct {
	Index, Hash uint64
	// IsUnconfirmedCopy is Provenance.IsUnconfirmedCopy for the hashed state.
	IsUnconfirmedCopy bool
}

// Kind implements Body.
func (StateHash) Kind() MessageKind { return KindStateHash }

// AppendTo implements Body.
func (m StateHash) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(AppendFixed64(AppendUvarint(buffer, m.Index), m.Hash))
	m.visitFields(&fields)
	return fields.FinishList()
}

// DecodeStateHash reads the body of a KindStateHash message.
func DecodeStateHash(d *Decoder) StateHash {
	m := StateHash{Index: d.ReadUvarint(), Hash: d.ReadFixed64()}
	d.ReadFields(m.visitFields)
	return m
}

// HashCheckData is the Data of an EntryNoop at which the replicas hash their state.
const HashCheckData = "h"

// IsHashCheck reports whether the replicas hash their state at e.
func (e *Entry) IsHashCheck() bool { return e.Kind == EntryNoop && string(e.Data) == HashCheckData }
