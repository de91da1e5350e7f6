//go:build linux

package systems

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// etcdEnvelope is a Raft message with its routing information. Its encoding replaces Protocol Buffers, whose generated
// code allocates each field separately. Snapshots and configuration changes are never sent, and have no encoding.
type etcdEnvelope struct {
	group int
	// compactIndex is the highest index that the sender knows to be on all replicas.
	compactIndex uint64
	message      *raftpb.Message
}

// etcdMessageFields and etcdEntryFields hold the values that the optional fields of a message or an entry point to.
type etcdMessageFields struct {
	message                                            raftpb.Message
	messageType                                        raftpb.MessageType
	to, from, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

type etcdEntryFields struct {
	entry       raftpb.Entry
	term, index uint64
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendEtcdEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = appendUvarints(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = appendUvarints(buffer, entry.GetTerm(), entry.GetIndex(), uint64(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	return buffer
}

func appendEtcdEnvelope(buffer []byte, envelope etcdEnvelope) []byte {
	message := envelope.message
	var reject uint64
	if message.GetReject() {
		reject = 1
	}
	buffer = appendUvarints(buffer, uint64(envelope.group), envelope.compactIndex, uint64(message.GetType()),
		message.GetTo(), message.GetFrom(), message.GetTerm(), message.GetLogTerm(), message.GetIndex(),
		message.GetCommit(), message.GetRejectHint(), reject, uint64(len(message.Context)))
	return appendEtcdEntries(append(buffer, message.Context...), message.Entries)
}

// etcdDecoder is the undecoded remainder of a frame. Decoded values refer to its bytes.
type etcdDecoder []byte

func (d *etcdDecoder) readUvarint() uint64 {
	value, length := binary.Uvarint(*d)
	*d = (*d)[length:]
	return value
}

func (d *etcdDecoder) readBytes() []byte {
	length := d.readUvarint()
	if length == 0 {
		return nil
	}
	value := (*d)[:length:length]
	*d = (*d)[length:]
	return value
}

func (d *etcdDecoder) readEnvelope() etcdEnvelope {
	fields := &etcdMessageFields{}
	message := &fields.message
	envelope := etcdEnvelope{group: int(d.readUvarint()), compactIndex: d.readUvarint(), message: message}
	fields.messageType, message.Type = raftpb.MessageType(d.readUvarint()), &fields.messageType
	fields.to, message.To = d.readUvarint(), &fields.to
	fields.from, message.From = d.readUvarint(), &fields.from
	fields.term, message.Term = d.readUvarint(), &fields.term
	fields.logTerm, message.LogTerm = d.readUvarint(), &fields.logTerm
	fields.index, message.Index = d.readUvarint(), &fields.index
	fields.commit, message.Commit = d.readUvarint(), &fields.commit
	fields.rejectHint, message.RejectHint = d.readUvarint(), &fields.rejectHint
	fields.reject, message.Reject = d.readUvarint() == 1, &fields.reject
	message.Context = d.readBytes()
	entries := make([]etcdEntryFields, d.readUvarint())
	message.Entries = make([]*raftpb.Entry, len(entries))
	for position := range entries {
		next := &entries[position]
		next.term, next.entry.Term = d.readUvarint(), &next.term
		next.index, next.entry.Index = d.readUvarint(), &next.index
		next.entry.Data = d.readBytes()
		message.Entries[position] = &next.entry
	}
	return envelope
}
