package wal

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxEntriesRecordBytes bounds a record of several entries, since reading one entry reads its whole record.
const maxEntriesRecordBytes = 64 << 10

// Batch is a list of changes that Log.Write stores atomically, in order. The zero value is empty. Every method copies
// its input, except as staging.go describes.
type Batch struct {
	records        []byte
	sequence       uint64
	peerStateBytes int // the part of records that PutPeerState has added
	hasHostState   bool
	hasFields      bool // a record has a tagged field
	// needsSeal says that a record must not be lost silently, and isUnsealed is the result of OmitSeal.
	needsSeal, isUnsealed bool
	// isSealOnly is set by SealEarlierBatches, and requestsMarker by RequestMarker.
	isSealOnly, requestsMarker bool
	omitsCopy, requiresCopy    bool // set by OmitCopy and RequireCopy
	piece                      piece
	attachment                 attachment
}

// Reset empties the batch and keeps its buffer.
func (b *Batch) Reset() { *b = Batch{records: resetBuffer(b.records)} }

// Len returns the number of bytes in records and in a piece. It leaves out data that earlier batches have staged.
func (b *Batch) Len() int { return len(b.records) + b.piece.end - b.piece.start }

// SetSequence sets the value that recovery returns as StoredHost.Sequence. The stored value never decreases.
func (b *Batch) SetSequence(sequence uint64) { b.sequence = sequence }

// RequireSeal makes OmitSeal fail. Every record implies it, except commands, a snapshot that keeps the log, a base, and a
// peer state, for whose durability nothing waits.
func (b *Batch) RequireSeal() { b.needsSeal = true }

// OmitSeal follows the last record. If it reports true, Write stores the batch with one synced write. Until a later batch
// is sealed, damage to it after a power loss may then look like a torn write. See journal/one-synced-write.md.
func (b *Batch) OmitSeal() bool {
	b.isUnsealed = !b.needsSeal
	return b.isUnsealed
}

// OmitCopy follows the last record. If OmitSeal could succeed, Write then seals the batch with a second, consecutive sync instead
// of a copy. That halves the bytes, and damage to the batch is reported instead of repaired.
func (b *Batch) OmitCopy() { b.omitsCopy = !b.needsSeal }

// RequireCopy makes Write copy the batch whatever its size, unless the volume refuses that. The batch must not use staged data.
func (b *Batch) RequireCopy() { b.needsSeal, b.requiresCopy = true, true }

// SealEarlierBatches makes Write of an empty batch seal the last frame, instead of adding one.
func (b *Batch) SealEarlierBatches() { b.isSealOnly = true }

// RequestMarker makes the next Maintain advance the progress marker. That seals the earlier batches, and delays no write.
func (b *Batch) RequestMarker() { b.requestsMarker = true }

// AppendEntries drops the group's entries at and after entries[0].Index, appends entries, and raises the commit index
// to commitIndex. If entries is empty it only raises the commit index.
func (b *Batch) AppendEntries(group wire.GroupID, entries []wire.Entry, commitIndex uint64) {
	if a := &b.attachment; a.data != nil && a.dataStart == 0 {
		if i := slices.IndexFunc(entries, func(e wire.Entry) bool { return IsSameData(e.Data, a.data) }); i >= 0 {
			if i > 0 {
				b.AppendEntries(group, entries[:i], 0)
			}
			b.attachEntry(group, entries[i])
			entries = entries[i+1:]
		}
	}
	start, recordBytes := 0, 0
	b.needsSeal = b.needsSeal || group == wire.CatalogGroup
	for i := range entries {
		b.needsSeal = b.needsSeal || entries[i].Kind != wire.EntryCommand && entries[i].Kind != wire.EntrySession
		if entries[i].Kind == wire.EntryMembership && wire.StartsWithFields(entries[i].Data) {
			b.hasFields = true
		}
		if recordBytes += entries[i].Size(); recordBytes > maxEntriesRecordBytes && i > start {
			b.records = reserveBytes(b.records, recordBytes)
			b.records = appendEntriesRecord(b.records, recordEntries, group, entries[start:i], 0)
			start, recordBytes = i, entries[i].Size()
		}
	}
	b.records = reserveBytes(b.records, recordBytes)
	b.records = appendEntriesRecord(b.records, recordEntries, group, entries[start:], commitIndex)
}

// AppendRecord is AppendEntries for a valid encoding of a wire.Record.
func (b *Batch) AppendRecord(encoded []byte) {
	b.records = reserveBytes(b.records, len(encoded))
	b.finishRecord(append(appendRecordHeader(b.records, recordEntries), encoded...))
}

// PutHardState replaces the group's hard state.
func (b *Batch) PutHardState(group wire.GroupID, state wire.HardState) {
	b.hasFields, b.needsSeal = b.hasFields || state.HasFields(), true
	b.finishRecord(state.AppendTo(beginRecord(b.records, recordHardState, group)))
}

// PutSnapshot replaces the group's snapshot with one of the same or a higher index. If discardLog is set, it drops all
// entries and makes snapshot.Position the base; otherwise the log must hold that position. starts becomes
// wire.StoredGroup.SnapshotStarts.
func (b *Batch) PutSnapshot(
	group wire.GroupID, snapshot wire.Snapshot, inlinePayload []byte, discardLog bool, starts ...wire.TermStart,
) {
	b.PutSnapshotWithSkipped(group, snapshot, inlinePayload, discardLog, starts, nil)
}

// PutSnapshotWithSkipped is PutSnapshot, and skipped becomes wire.StoredGroup.SkippedCommands.
func (b *Batch) PutSnapshotWithSkipped(
	group wire.GroupID, snapshot wire.Snapshot, inlinePayload []byte, discardLog bool, starts []wire.TermStart,
	skipped *wire.SkippedCommands,
) {
	b.hasFields = b.hasFields || snapshot.HasFields()
	if discardLog {
		b.needsSeal = true
		b.finishRecord(snapshot.Position.AppendTo(beginRecord(b.records, recordDiscardLog, group)))
	}
	record := wire.AppendBytes(snapshot.AppendTo(beginRecord(b.records, recordSnapshot, group)), inlinePayload)
	b.finishRecord(wire.AppendSnapshotSuffix(record, starts, skipped))
}

// Compact drops the group's entries up to base.Index, which must not exceed the index of its snapshot.
func (b *Batch) Compact(group wire.GroupID, base wire.Position) {
	b.finishRecord(base.AppendTo(beginRecord(b.records, recordCompact, group)))
}

// DeleteGroup drops the group's entries, snapshot, base and commit index. Its hard state stays.
func (b *Batch) DeleteGroup(group wire.GroupID) {
	b.records, b.needsSeal = appendDeleteGroupRecord(b.records, group), true
}

// PutHostState replaces the host state, and acknowledges the Loss that Open reported.
func (b *Batch) PutHostState(state wire.HostState) {
	b.PutHostStateKeepingLoss(state)
	b.hasHostState = true
}

// PutHostStateKeepingLoss replaces the host state, and leaves the Loss that Open reported pending.
func (b *Batch) PutHostStateKeepingLoss(state wire.HostState) {
	b.addHostRecord(appendHostStateRecord(b.records, state))
	b.needsSeal = true
}

// PutPeerState replaces the state stored for state.Host.
func (b *Batch) PutPeerState(state wire.PeerState) {
	start := len(b.records)
	b.addHostRecord(appendPeerStateRecord(b.records, state))
	b.peerStateBytes += len(b.records) - start
}

// addHostRecord takes b.records extended by a host state or a peer state, both of which start with their tagged fields.
func (b *Batch) addHostRecord(extended []byte) {
	const payloadOffset = recordHeaderBytes + 2 // after the kind and the group id 0
	b.hasFields = b.hasFields || wire.StartsWithFields(extended[len(b.records)+payloadOffset:])
	b.records = extended
}

// finishRecord takes b.records extended by one record.
func (b *Batch) finishRecord(extended []byte) { b.records = endRecord(extended, len(b.records)) }
