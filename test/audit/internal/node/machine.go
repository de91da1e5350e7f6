//go:build linux

package node

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// payloadHeaderBytes is the size of a payload's checksum and id, which pseudorandom bytes follow.
const payloadHeaderBytes = 12

func newPayload(id uint64, size int) []byte {
	payload := make([]byte, max(size, payloadHeaderBytes))
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], id)
	_, _ = rand.NewChaCha8(seed).Read(payload) // never fails
	binary.LittleEndian.PutUint64(payload[4:], id)
	binary.LittleEndian.PutUint32(payload, crc32.ChecksumIEEE(payload[4:]))
	return payload
}

// getPayloadID returns zero if payload is corrupt.
func getPayloadID(payload []byte) uint64 {
	if len(payload) < payloadHeaderBytes || binary.LittleEndian.Uint32(payload) != crc32.ChecksumIEEE(payload[4:]) {
		return 0
	}
	return binary.LittleEndian.Uint64(payload[4:])
}

type state struct{ Count, Digest uint64 }

// machine hashes the sequence of its entries, so that equal states prove equal histories.
type machine struct {
	node    *node
	groupID termraft.GroupID
	// exclusiveCalls counts the running calls of the StateMachine methods.
	exclusiveCalls atomic.Int32
	retained       [16][]byte
	applyGate      gate
	shouldPanic    atomic.Bool
	// isRetired says that Apply has panicked or Group.Stop has returned, so that no method may be called again.
	isRetired atomic.Bool

	mutex sync.Mutex
	state state
}

func (m *machine) getState() state {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// publishState records event before any reader can see next.
func (m *machine) publishState(event record.Event, next state) {
	event.Group, event.Count, event.Digest = uint64(m.groupID), next.Count, next.Digest
	m.node.writeEvent(event)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = next
}

func (m *machine) reportDefect(text string) {
	m.node.writeEvent(record.Event{Kind: record.Defect, Group: uint64(m.groupID), Rule: "state machine", Text: text})
}

func (m *machine) enterMethod() (leave func()) {
	if m.exclusiveCalls.Add(1) != 1 {
		m.reportDefect("two StateMachine methods run at once")
	}
	if m.isRetired.Load() {
		m.reportDefect("a StateMachine method runs after a panic of Apply, or after Group.Stop")
	}
	return func() { m.exclusiveCalls.Add(-1) }
}

func (m *machine) Apply(entry termraft.Entry) any {
	defer m.enterMethod()()
	m.node.applyGate.waitUntilOpen()
	m.applyGate.waitUntilOpen()
	if m.shouldPanic.Load() {
		m.isRetired.Store(true)
		panic("injected Apply panic")
	}
	current, id := m.getState(), getPayloadID(entry.Data)
	slot := &m.retained[current.Count%uint64(len(m.retained))]
	if id == 0 || *slot != nil && getPayloadID(*slot) == 0 {
		m.reportDefect("Entry.Data of this or a retained entry fails its checksum")
	}
	*slot = entry.Data
	hash := fnv.New64a()
	_ = binary.Write(hash, binary.LittleEndian, []uint64{current.Digest, id, entry.Index, entry.Term}) // never fails
	next := state{Count: current.Count + 1, Digest: hash.Sum64()}
	m.publishState(record.Event{Kind: record.Apply, Entry: id, Index: entry.Index, Term: entry.Term}, next)
	return next.Count
}

func (m *machine) Snapshot() (io.WriterTo, error) {
	defer m.enterMethod()()
	return bytes.NewReader(m.encodeSnapshot(m.getState())), nil
}

func (m *machine) encodeSnapshot(s state) []byte {
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.Count), s.Digest)
	return append(header, newPayload(s.Digest^s.Count, m.node.SnapshotPaddingBytes)...)
}

func (m *machine) Restore(reader io.Reader) error {
	defer m.enterMethod()()
	snapshot, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	var next state
	if _, err := binary.Decode(snapshot, binary.LittleEndian, &next); err != nil ||
		!bytes.Equal(snapshot, m.encodeSnapshot(next)) {
		m.reportDefect("Restore read bytes that no Snapshot wrote")
	}
	m.publishState(record.Event{Kind: record.Restore}, next)
	return nil
}
