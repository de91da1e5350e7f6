package wal

import (
	"encoding/binary"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type recordKind uint8

const (
	recordEntries          recordKind = iota + 1 // commit index, entries; truncates the log at the first entry
	recordRelocatedEntries                       // as recordEntries, but a copy of stored entries: truncates nothing
	recordHardState                              // hard state
	recordSnapshot                               // snapshot, inline payload
	recordDiscardLog                             // new base; drops all entries
	recordCompact                                // new base; drops the entries up to it
	recordDeleteGroup                            // empty
	recordGroupState                             // hard state, base, commit index
	recordHostState                              // host state
	recordPeerState                              // peer state
)

// recordHeaderBytes covers a record's checksum and its length, which includes the header.
const recordHeaderBytes = 8

// beginRecord appends the start of a record. The caller appends the payload and then calls endRecord.
func beginRecord(buffer []byte, kind recordKind, group wire.GroupID) []byte {
	return wire.AppendUvarint(appendRecordHeader(buffer, kind), group)
}

func appendRecordHeader(buffer []byte, kind recordKind) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, 0), byte(kind))
}

// endRecord sets the length of the record that starts at buffer[start]. sealRecords sets the checksum.
func endRecord(buffer []byte, start int) []byte {
	binary.LittleEndian.PutUint32(buffer[start+4:], uint32(len(buffer)-start))
	return buffer
}

func appendEntriesRecord(
	buffer []byte, kind recordKind, group wire.GroupID, entries []wire.Entry, commitIndex uint64,
) []byte {
	record := wire.Record{Group: group, Commit: commitIndex, Entries: entries}
	return endRecord(record.AppendTo(appendRecordHeader(buffer, kind)), len(buffer))
}

func appendDeleteGroupRecord(buffer []byte, group wire.GroupID) []byte {
	return endRecord(beginRecord(buffer, recordDeleteGroup, group), len(buffer))
}

func appendHostStateRecord(buffer []byte, state wire.HostState) []byte {
	return endRecord(state.AppendTo(beginRecord(buffer, recordHostState, 0)), len(buffer))
}

func appendPeerStateRecord(buffer []byte, state wire.PeerState) []byte {
	return endRecord(state.AppendTo(beginRecord(buffer, recordPeerState, 0)), len(buffer))
}

func (k recordKind) isKnown() bool { return k >= recordEntries && k <= recordPeerState }

// cutRecord returns the record at the start of data, or nil if data does not hold a whole record.
func cutRecord(data []byte) []byte {
	if len(data) < recordHeaderBytes {
		return nil
	}
	length := int64(binary.LittleEndian.Uint32(data[4:]))
	if length <= recordHeaderBytes || length > int64(len(data)) {
		return nil
	}
	return data[:length]
}

// computeRecordChecksum depends on segmentNumber, so that a record from a file's earlier or later use never verifies.
func computeRecordChecksum(record []byte, segmentNumber uint64) uint32 {
	return wire.UpdateChecksum(uint32(segmentNumber), record[4:])
}

// isRecordValid verifies a result of cutRecord.
func isRecordValid(record []byte, segmentNumber uint64) bool {
	return record != nil && binary.LittleEndian.Uint32(record) == computeRecordChecksum(record, segmentNumber)
}

func sealRecords(records []byte, segmentNumber uint64) {
	for record := cutRecord(records); record != nil; record = cutRecord(records) {
		binary.LittleEndian.PutUint32(record, computeRecordChecksum(record, segmentNumber))
		records = records[len(record):]
	}
}

// parseRecord returns the kind and group of a record, and positions decoder at its payload.
func parseRecord(record []byte, decoder *wire.Decoder) (recordKind, wire.GroupID) {
	decoder.Reset(record[recordHeaderBytes:])
	return recordKind(decoder.ReadUint8()), wire.GroupID(decoder.ReadUvarint())
}
