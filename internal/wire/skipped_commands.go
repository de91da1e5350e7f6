package wire

// SkippedCommands lists every session command after AfterIndex, up to LastIndex, that has not reached the state machine.
// It is stored with a replica's own snapshot at LastIndex, for the readers of the change stream.
type SkippedCommands struct {
	AfterIndex, LastIndex uint64
	Indexes               []uint64 // ascending
}

// AppendSnapshotSuffix appends the optional end of a snapshot's record, which earlier releases ignore. skipped may be nil.
func AppendSnapshotSuffix(record []byte, starts []TermStart, skipped *SkippedCommands) []byte {
	if skipped == nil {
		return AppendSnapshotStarts(record, starts)
	}
	record = AppendUvarint(AppendUvarint(appendTermStarts(record, starts), skipped.AfterIndex), skipped.LastIndex)
	record = AppendUvarint(record, uint64(len(skipped.Indexes)))
	previousIndex := skipped.AfterIndex
	for _, index := range skipped.Indexes {
		record, previousIndex = AppendUvarint(record, index-previousIndex), index
	}
	return record
}

// DecodeSkippedCommands reads what follows DecodeSnapshotStarts. It returns nil at the end of the input.
func DecodeSkippedCommands(d *Decoder) *SkippedCommands {
	if d.Len() == 0 {
		return nil
	}
	skipped := &SkippedCommands{AfterIndex: d.ReadUvarint(), LastIndex: d.ReadUvarint()}
	index := skipped.AfterIndex
	for range d.ReadCount(1) {
		index += d.ReadUvarint()
		skipped.Indexes = append(skipped.Indexes, index)
	}
	return skipped
}
