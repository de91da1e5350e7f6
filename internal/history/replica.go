package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
)

// StateSize is the length of the result of [Replica.EncodeState].
const StateSize = 40

// maxJobNameBytes bounds a job record. Longer names are truncated.
const maxJobNameBytes = 100

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the payload checksum that requests and entries carry.
func Checksum(payload []byte) uint32 { return crc32.Checksum(payload, castagnoliTable) }

// Entry describes one call of a state machine's Apply.
type Entry struct {
	Index, Term uint64
	RequestID   uint64 // 0 if the entry is not a recorded request
	JobTerm     uint64 // the term of the job that proposed the entry, or 0
	Checksum    uint32
}

// Digest summarizes a set of entries: their number, and the sum of their hashes. Each hash covers the entry's index,
// so equal digests mean the same entries in the same order. Unlike in a nested hash, the difference of two digests is
// the digest of the entries between them, which lets the checker verify a range that a snapshot skipped.
type Digest struct {
	Count int64  `json:"n"`
	Sum   uint32 `json:"h"`
}

func (d Digest) add(other Digest) Digest { return Digest{d.Count + other.Count, d.Sum + other.Sum} }

func (d Digest) subtract(other Digest) Digest {
	return Digest{d.Count - other.Count, d.Sum - other.Sum}
}

func computeDigest(index, term, requestID uint64, checksum uint32) Digest {
	hash := uint64(checksum)
	for _, field := range [...]uint64{index, term, requestID, 0} {
		hash = (hash ^ field) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	return Digest{1, uint32(hash)}
}

// State is the running hash of everything that a replica has applied, directly or through snapshots.
type State struct {
	Index, Term      uint64 // of the last entry
	Requests, Others Digest // of the entries with and without a request id
}

func (s *State) applyEntry(entry Entry) {
	s.Index, s.Term = entry.Index, entry.Term
	digest := computeDigest(entry.Index, entry.Term, entry.RequestID, entry.Checksum)
	if entry.RequestID != 0 {
		s.Requests = s.Requests.add(digest)
	} else {
		s.Others = s.Others.add(digest)
	}
}

func appendState(buffer []byte, state State) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, state.Index)
	buffer = binary.LittleEndian.AppendUint64(buffer, state.Term)
	for _, digest := range [...]Digest{state.Requests, state.Others} {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(digest.Count))
		buffer = binary.LittleEndian.AppendUint32(buffer, digest.Sum)
	}
	return buffer
}

func decodeState(data []byte) State {
	order := binary.LittleEndian
	return State{
		Index: order.Uint64(data), Term: order.Uint64(data[8:]),
		Requests: Digest{int64(order.Uint64(data[16:])), order.Uint32(data[24:])},
		Others:   Digest{int64(order.Uint64(data[28:])), order.Uint32(data[36:])},
	}
}

// Replica records what one state machine applies and restores, and the jobs that run on it.
type Replica struct{ stream *stream }

// NewReplica starts the record of a new, empty state machine of group.
func (r *Recorder) NewReplica(group uint64) *Replica {
	replica := &Replica{r.getStream(group)}
	replica.recordRestore(State{})
	return replica
}

// RecordApply records one entry. The state machine must call it for every entry.
func (r *Replica) RecordApply(entry Entry) {
	s := r.stream
	buffer := s.beginRecord()
	if entry.Index == s.state.Index+1 && entry.Term == s.state.Term && entry.JobTerm == 0 {
		buffer = s.appliedIDs.appendTagAndID(buffer, recordNextApply, entry.RequestID)
	} else {
		buffer = s.appliedIDs.appendTagAndID(buffer, recordApply, entry.RequestID)
		buffer = binary.AppendUvarint(buffer, entry.Index)
		buffer = binary.AppendUvarint(buffer, entry.Term)
		buffer = binary.AppendUvarint(buffer, entry.JobTerm)
	}
	s.state.applyEntry(entry)
	s.endRecord(binary.LittleEndian.AppendUint32(buffer, entry.Checksum))
}

func (c *codec) readEntry(d *decoder, tag byte) Entry {
	entry := Entry{Index: c.state.Index + 1, Term: c.state.Term, RequestID: c.appliedIDs.readID(d, tag)}
	if tag&kindMask == recordApply {
		entry.Index, entry.Term, entry.JobTerm = d.readUvarint(), d.readUvarint(), d.readUvarint()
	}
	entry.Checksum = d.readUint32()
	return entry
}

// EncodeState returns the replica's running hash, which must be part of every snapshot.
func (r *Replica) EncodeState() []byte {
	r.stream.mutex.Lock()
	defer r.stream.mutex.Unlock()
	return appendState(make([]byte, 0, StateSize), r.stream.state)
}

// RestoreState reads the StateSize bytes of EncodeState from a snapshot, and records the restore.
func (r *Replica) RestoreState(reader io.Reader) error {
	data := make([]byte, StateSize)
	if _, err := io.ReadFull(reader, data); err != nil {
		return fmt.Errorf("read the history state of group %d from the snapshot: %w", r.stream.group, err)
	}
	r.recordRestore(decodeState(data))
	return nil
}

func (r *Replica) recordRestore(state State) {
	buffer := r.stream.beginRecord()
	r.stream.state = state
	r.stream.endRecord(appendState(append(buffer, recordRestore), state))
}

// RecordJobStart records that the job called name starts to run in term.
func (r *Replica) RecordJobStart(name string, term uint64) { r.recordJob(recordJobStart, name, term) }

// RecordJobEnd records that the job called name, started in term, returns.
func (r *Replica) RecordJobEnd(name string, term uint64) { r.recordJob(recordJobEnd, name, term) }

func (r *Replica) recordJob(kind byte, name string, term uint64) {
	name = name[:min(len(name), maxJobNameBytes)]
	buffer := binary.AppendUvarint(append(r.stream.beginRecord(), kind), term)
	r.stream.endRecord(append(append(buffer, byte(len(name))), name...))
}

func readJob(d *decoder) (name string, term uint64) {
	term = d.readUvarint()
	return string(d.readBytes(int(d.readByte()))), term
}
