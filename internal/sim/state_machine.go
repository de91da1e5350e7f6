package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// stateMachine keeps a hash chain of its entries, and compares each with the record.
type stateMachine struct {
	replica *replica
	machineContent
	database *database // or nil
	// isLoaded says that the state has come from database, and not from a Restore.
	isLoaded, hasUnsyncedRestore bool
	// hasCommitted says that CommitStaged has been called.
	hasCommitted bool
	// failureCount is the number of Snapshot and Restore calls that are still to fail.
	failureCount int
	// shouldPanic makes the next Apply halt the replica, until the group is restarted.
	shouldPanic bool
}

type machineContent struct {
	index uint64
	chain uint32
	// deviation, if not zero, stands for the effect of a non-deterministic Apply.
	deviation uint8
}

type appliedEntry struct {
	term  uint64
	chain uint32
}

var errInjected = errors.New("injected state machine failure")

// Apply implements apply.StateMachine.
func (m *stateMachine) Apply(position wire.Position, data []byte) any {
	h, g := m.replica.process.host, m.replica.record
	if m.shouldPanic {
		panic(errInjected)
	}
	if position.Index <= m.index {
		h.world.fail("P2", "group %d: host %d applies index %d after %d", g.id, h.id, position.Index, m.index)
	}
	if last := m.replica.lineage.membership; last.Destroyed && position.Index > last.Position.Index {
		h.world.fail("lineage", "group %d: host %d applies index %d after the group's end", g.id, h.id, position.Index)
	}
	m.index, m.chain = position.Index, wire.UpdateChecksum(m.chain, data)
	entry := appliedEntry{term: position.Term, chain: m.chain}
	if earlier, exists := m.replica.lineage.applied[m.index]; !exists {
		m.replica.lineage.applied[m.index] = entry
		if !m.replica.lineage.recovery.isReplaced { // otherwise the call belongs to the recovered lineage
			h.world.checkFirstApply(g, position, data)
		}
	} else if earlier != entry {
		h.world.fail("P2", "group %d: host %d diverges at index %d", g.id, h.id, m.index)
	}
	m.writeDatabase(false)
	return m.chain
}

func (m *stateMachine) encode() []byte {
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, m.index), m.chain)
	return bytes.Repeat(header, 1+m.replica.process.host.world.settings.snapshotPaddingBytes/len(header))
}

// Snapshot implements apply.StateMachine.
func (m *stateMachine) Snapshot() (io.WriterTo, error) {
	m.replica.process.host.world.count("snapshot")
	if m.failureCount > 0 {
		m.failureCount--
		return nil, errInjected
	}
	return bytes.NewReader(append(m.encode(), make([]byte, m.deviation)...)), nil
}

// Restore implements apply.StateMachine. An injected failure leaves the state unusable.
func (m *stateMachine) Restore(reader io.Reader) error {
	m.chain++
	m.beginDatabaseRestore()
	m.forgetLoadedIndex()
	if m.failureCount > 0 {
		m.failureCount--
		return errInjected
	}
	payload, err := io.ReadAll(reader)
	if err == nil {
		m.installPayload(payload)
	}
	return err
}

// forgetLoadedIndex lets a restore lower the index of a database, which may have been ahead of the log.
func (m *stateMachine) forgetLoadedIndex() {
	if m.isLoaded {
		m.isLoaded, m.index = false, 0
	}
}

func (m *stateMachine) installPayload(payload []byte) {
	h, g := m.replica.process.host, m.replica.record
	decoder, previous := wire.NewDecoder(payload), m.index
	m.index, m.chain = decoder.ReadFixed64(), decoder.ReadFixed32()
	suffix, hasState := bytes.CutPrefix(payload, m.encode())
	if !hasState || len(suffix) > 0 && !h.world.settings.hasHashes ||
		m.chain != m.replica.lineage.applied[m.index].chain || m.index < previous {
		h.world.fail("P2", "group %d: host %d restores a wrong state at index %d, after %d",
			g.id, h.id, m.index, previous)
	}
	if m.deviation = uint8(len(suffix)); len(suffix) > 0 {
		m.checkRestoredDeviation()
	}
	m.writeDatabase(false)
}

func isRestore(item task.ApplyItem) bool {
	_, isRestore := item.Work.(*task.Restore)
	return isRestore
}
