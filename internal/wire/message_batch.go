package wire

// IsBatch reports whether k is that of a Batch or of a report on one.
func (k MessageKind) IsBatch() bool {
	return k == KindBatch || k == KindBatchDurable || k == KindBatchCommitted || k == KindBatchOrigins ||
		k == KindBatchStored
}

// Batch carries new entries of many groups from their leaders' host. Its envelope is empty. The same bytes go to every
// host of a stream.
type Batch struct {
	// Number counts the sender's batches, from a random start in each boot.
	Number uint64
	// Records holds encoded values of Record.
	Records []byte
}

// Kind implements Body.
func (Batch) Kind() MessageKind { return KindBatch }

// AppendTo implements Body.
func (m Batch) AppendTo(buffer []byte) []byte {
	return AppendBytes(AppendFixed64(buffer, m.Number), m.Records)
}

// DecodeBatch reads the body of a KindBatch message.
func DecodeBatch(d *Decoder) Batch {
	m := Batch{Number: d.ReadFixed64(), Records: d.ReadBytes()}
	d.SkipFields()
	return m
}

// Record is one group's part of a Batch, and has the same encoding in the write-ahead log.
//
// In a Batch, it stands for an Append from the leader of the entries' term to the voter on the receiving host. The entry
// before them has that term too.
type Record struct {
	Group   GroupID
	Commit  uint64
	Entries []Entry
}

// AppendTo appends the encoding of r to buffer.
func (r Record) AppendTo(buffer []byte) []byte {
	return AppendEntries(AppendUvarint(AppendUvarint(buffer, r.Group), r.Commit), r.Entries)
}

// AppendRecordPrefix appends the encoding of group's Record with entry alone, up to the bytes of entry.Data.
func AppendRecordPrefix(buffer []byte, group GroupID, entry Entry) []byte {
	dataBytes := uint64(len(entry.Data))
	entry.Data = nil
	buffer = Record{Group: group, Entries: []Entry{entry}}.AppendTo(buffer)
	return AppendUvarint(buffer[:len(buffer)-1], dataBytes) // replaces the length of zero
}

// DecodeRecord reads a Record. Its entries are valid until d reads further ones.
func DecodeRecord(d *Decoder) Record {
	return Record{Group: GroupID(d.ReadUvarint()), Commit: d.ReadUvarint(), Entries: d.readScratchEntries()}
}

// BatchReport names the records of the Batch with Number, except the excluded ones. Each report is complete in itself,
// so the loss of one never changes the meaning of another.
type BatchReport struct {
	Number uint64
	// Excluded has one bit for each record, and omits trailing zero bytes.
	Excluded []byte
}

// Exclude removes the record at index from m.
func (m *BatchReport) Exclude(index int) {
	for len(m.Excluded) <= index/8 {
		m.Excluded = append(m.Excluded, 0)
	}
	m.Excluded[index/8] |= 1 << (index % 8)
}

// Includes reports whether m covers the record at index.
func (m *BatchReport) Includes(index int) bool {
	return index/8 >= len(m.Excluded) || m.Excluded[index/8]&(1<<(index%8)) == 0
}

func (m *BatchReport) appendTo(buffer []byte) []byte {
	return AppendBytes(AppendFixed64(buffer, m.Number), m.Excluded)
}

func decodeBatchReport(d *Decoder) BatchReport {
	return BatchReport{Number: d.ReadFixed64(), Excluded: d.ReadBytes()}
}

// BatchDurable stands for an AppendResponse to each included record.
type BatchDurable struct {
	BatchReport
	IsUnsealed bool // as in AppendResponse
}

// Kind implements Body.
func (BatchDurable) Kind() MessageKind { return KindBatchDurable }

// AppendTo implements Body.
func (m BatchDurable) AppendTo(buffer []byte) []byte {
	return appendUnsealedField(m.appendTo(buffer), m.IsUnsealed)
}

// DecodeBatchDurable reads the body of a KindBatchDurable message.
func DecodeBatchDurable(d *Decoder) BatchDurable {
	return BatchDurable{decodeBatchReport(d), d.readUnsealedField()}
}

// BatchCommitted stands for a CommitNotice of the last entry of each included record.
type BatchCommitted struct{ BatchReport }

// Kind implements Body.
func (BatchCommitted) Kind() MessageKind { return KindBatchCommitted }

// AppendTo implements Body.
func (m BatchCommitted) AppendTo(buffer []byte) []byte { return m.appendTo(buffer) }

// DecodeBatchCommitted reads the body of a KindBatchCommitted message.
func DecodeBatchCommitted(d *Decoder) BatchCommitted { return BatchCommitted{decodeBatchReport(d)} }

// BatchOrigins follows a Batch that has forwarded entries.
type BatchOrigins struct {
	Number uint64
	// Quorum is the majority of each record's voters.
	Quorum uint8
	// Hosts lists the recipients that wait for an entry. Each gets a BatchStored from the other recipients.
	Hosts []HostID
}

// Kind implements Body.
func (BatchOrigins) Kind() MessageKind { return KindBatchOrigins }

// AppendTo implements Body.
func (m BatchOrigins) AppendTo(buffer []byte) []byte {
	buffer = AppendUvarint(append(AppendFixed64(buffer, m.Number), m.Quorum), uint64(len(m.Hosts)))
	for _, host := range m.Hosts {
		buffer = AppendUvarint(buffer, host)
	}
	return buffer
}

// DecodeBatchOrigins reads the body of a KindBatchOrigins message.
func DecodeBatchOrigins(d *Decoder) BatchOrigins {
	m := BatchOrigins{Number: d.ReadFixed64(), Quorum: d.ReadUint8()}
	m.Hosts = make([]HostID, d.ReadCount(1))
	for i := range m.Hosts {
		m.Hosts[i] = HostID(d.ReadUvarint())
	}
	return m
}

// BatchStored is a copy of a BatchDurable for one of BatchOrigins.Hosts, or the same report of the batch's sender.
type BatchStored struct {
	BatchReport
	IsUnsealed bool // as in AppendResponse
}

// Kind implements Body.
func (BatchStored) Kind() MessageKind { return KindBatchStored }

// AppendTo implements Body.
func (m BatchStored) AppendTo(buffer []byte) []byte {
	return appendUnsealedField(m.appendTo(buffer), m.IsUnsealed)
}

// DecodeBatchStored reads the body of a KindBatchStored message.
func DecodeBatchStored(d *Decoder) BatchStored {
	return BatchStored{decodeBatchReport(d), d.readUnsealedField()}
}
