//go:build linux

package node

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// payloadHeaderBytes is the size of a payload's checksum and id, which pseudorandom bytes follow.
const payloadHeaderBytes = 12

// NewPayload returns a command of size bytes, or of its header alone if that is larger.
func NewPayload(id uint64, size int) []byte {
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

type state struct {
	Count, Digest uint64
	// Index and Term are those of the last entry.
	Index, Term uint64
	// Corruption is zero in a correct state. Only HashState and snapshots show it.
	Corruption uint64
}

func (s state) addEntry(entry termraft.Entry) state {
	hash, fields := fnv.New64a(), []uint64{s.Digest, getPayloadID(entry.Data), entry.Index, entry.Term}
	_ = binary.Write(hash, binary.LittleEndian, fields) // never fails
	return state{s.Count + 1, hash.Sum64(), entry.Index, entry.Term, s.Corruption}
}

// machine hashes the sequence of its entries, so that equal states prove equal histories.
type machine struct {
	node    *node
	groupID termraft.GroupID
	// replicaID is the Event.Replica of its events.
	replicaID uint64
	// exclusiveCalls counts the running calls of the StateMachine methods.
	exclusiveCalls             atomic.Int32
	retained                   [16][]byte
	applyGate                  gate
	shouldPanic, shouldDiverge atomic.Bool
	// isRetired says that Apply has panicked or the replica has stopped, so that no method may be called again.
	isRetired atomic.Bool
	// nextTag is the argument of SetHistoryTag, and tag belongs to state.
	nextTag, tag storedTag

	mutex sync.Mutex
	state state
	// isUnverified is that of record.Event.
	isUnverified bool
}

func (m *machine) writeEvent(event record.Event) {
	event.Group = uint64(m.groupID)
	event.Replica = m.replicaID
	m.node.writeEvent(event)
}

// addState returns event with the current state.
func (m *machine) addState(event record.Event) record.Event {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	event.Count = m.state.Count
	event.Digest = m.state.Digest
	event.IsUnverified = m.isUnverified
	return event
}

func (m *machine) getState() state {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

// publishState records event before any reader can see next.
func (m *machine) publishState(event record.Event, next state) {
	event.Count = next.Count
	event.Digest = next.Digest
	m.writeEvent(event)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = next
	m.isUnverified = event.IsUnverified
}

func (m *machine) reportDefect(text string) {
	m.writeEvent(record.Event{Kind: record.Defect, Rule: "state machine", Text: text})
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
	slot := &m.retained[entry.Index%uint64(len(m.retained))]
	if *slot != nil && getPayloadID(*slot) == 0 {
		m.reportDefect("Entry.Data of a retained entry fails its checksum")
	}
	*slot = entry.Data
	return m.applyEntry(entry)
}

func (m *machine) applyEntry(entry termraft.Entry) (count uint64) {
	m.node.applyGate.waitUntilOpen()
	m.applyGate.waitUntilOpen()
	if m.shouldPanic.Load() {
		m.isRetired.Store(true)
		panic("injected Apply panic")
	}
	m.tag = m.nextTag
	next, id := m.getState().addEntry(entry), getPayloadID(entry.Data)
	if id == 0 {
		m.reportDefect("Entry.Data fails its checksum")
	}
	if m.shouldDiverge.Swap(false) {
		next.Corruption++
		m.writeEvent(record.Event{Kind: record.Corrupted})
	}
	m.publishState(record.Event{Kind: record.Apply, Entry: id, Index: entry.Index, Term: entry.Term}, next)
	entry.EmitEvent(stateKey, next.encodeEvent())
	if rand.IntN(4) == 0 {
		database{m}.writeState(next) // an unsynced write may survive a crash
	}
	return next.Count
}

func (m *machine) Snapshot() (io.WriterTo, error) {
	defer m.enterMethod()()
	return bytes.NewReader(m.encodeSnapshot(m.getState())), nil
}

func (m *machine) encodeSnapshot(s state) []byte {
	header, _ := binary.Append(nil, binary.LittleEndian, s) // never fails
	return append(header, NewPayload(s.Digest^s.Count, m.node.SnapshotPaddingBytes)...)
}

func (m *machine) Restore(reader io.Reader) error {
	defer m.enterMethod()()
	m.tag = m.nextTag
	database{m}.writeState(state{Index: math.MaxUint64})
	snapshot, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	var next state
	if _, err := binary.Decode(snapshot, binary.LittleEndian, &next); err != nil ||
		!bytes.Equal(snapshot, m.encodeSnapshot(next)) {
		m.reportDefect("Restore read bytes that no Snapshot wrote")
	}
	m.publishState(record.Event{Kind: record.Restore, Term: next.Term}, next)
	database{m}.writeState(next)
	return nil
}
