//go:build linux

package load

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync"
	"time"
)

// HeaderBytes is the length of the request ID and intended time that begin each payload, and thus the smallest payload.
const HeaderBytes = 16

const originShift = 56

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Digest is the complete state of one replica.
type Digest struct {
	// Count is the number of applied proposals.
	Count uint64
	// IDSum is the order-independent sum of hashID over the applied proposals.
	IDSum uint64
	// Hash is the CRC-32C of all applied payloads, in order.
	Hash uint32
}

// WriteTo writes the digest as a snapshot.
func (d Digest) WriteTo(writer io.Writer) (int64, error) {
	if err := binary.Write(writer, binary.LittleEndian, d); err != nil {
		return 0, err
	}
	return int64(binary.Size(d)), nil
}

// StateMachine is one replica's state machine.
type StateMachine struct {
	tracker *Tracker
	group   int32
	mutex   sync.Mutex
	digest  Digest
}

// Apply applies one payload. It returns the payload's request, and whether this host submitted it.
func (m *StateMachine) Apply(payload []byte) (request Request, isLocal bool) {
	request = Request{
		ID:       binary.LittleEndian.Uint64(payload),
		Intended: time.Duration(binary.LittleEndian.Uint64(payload[8:])),
		Group:    m.group,
	}
	m.mutex.Lock()
	m.digest.Count++
	m.digest.IDSum += hashID(request.ID)
	m.digest.Hash = crc32.Update(m.digest.Hash, castagnoliTable, payload)
	m.mutex.Unlock()
	return request, m.tracker.recordApply(request)
}

// ApplyAndAcknowledge applies one payload and, if this host submitted it, acknowledges its request.
func (m *StateMachine) ApplyAndAcknowledge(payload []byte) {
	if request, isLocal := m.Apply(payload); isLocal {
		m.tracker.Acknowledge(request, m.tracker.GetTime())
	}
}

// GetDigest returns the current state.
func (m *StateMachine) GetDigest() Digest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.digest
}

// TakeSnapshot returns the current digest, followed by Config.StateBytes of filler.
func (m *StateMachine) TakeSnapshot() io.WriterTo {
	return snapshotView{digest: m.GetDigest(), filler: m.tracker.filler, fillerBytes: m.tracker.config.StateBytes}
}

type snapshotView struct {
	digest      Digest
	filler      []byte
	fillerBytes int
}

func (v snapshotView) WriteTo(writer io.Writer) (int64, error) {
	totalBytes, err := v.digest.WriteTo(writer)
	for remainingBytes := v.fillerBytes; remainingBytes > 0 && err == nil; {
		var count int
		count, err = writer.Write(v.filler[:min(remainingBytes, len(v.filler))])
		remainingBytes -= count
		totalBytes += int64(count)
	}
	return totalBytes, err
}

// Restore replaces the state with a snapshot that starts with the output of Digest.WriteTo.
func (m *StateMachine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return binary.Read(reader, binary.LittleEndian, &m.digest)
}

// ComputeValue returns the result of applying request at index. A caller that recomputes it from the index it was given
// detects a wrong index or another call's value in 255 of 256 cases. One byte becomes an interface without an allocation.
func ComputeValue(request Request, index uint64) uint8 {
	return uint8(hashID(request.ID^hashID(index)) >> 56)
}

// hashID mixes id non-linearly, so that different sets of IDs have different sums.
func hashID(id uint64) uint64 {
	id *= 0x9e3779b97f4a7c15
	return (id ^ id>>32) * 0xd6e8feb86659fd93
}
