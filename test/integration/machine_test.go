package termraft_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// keyBytes is the length of the prefix that makes a payload unique.
const keyBytes = 16

var payloadCount atomic.Uint64

// newPayload returns a unique payload of at least size bytes.
func newPayload(size int) []byte {
	return fmt.Appendf(make([]byte, 0, size), "%0*d", keyBytes, payloadCount.Add(1))[:max(size, keyBytes)]
}

type position struct{ index, term uint64 }

// ledger records the position at which any replica has applied each payload.
type ledger struct {
	t         *testing.T
	mutex     sync.Mutex
	positions map[string]position
}

func (l *ledger) record(entry termraft.Entry) {
	key, actual := string(entry.Data[:keyBytes]), position{entry.Index, entry.Term}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if first, isKnown := l.positions[key]; isKnown && first != actual {
		l.t.Errorf("payload %s is applied at %v and at %v", key, first, actual)
	}
	l.positions[key] = actual
}

func (l *ledger) find(payload []byte) (position, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, isApplied := l.positions[string(payload[:keyBytes])]
	return found, isApplied
}

func (l *ledger) expectAbsent(payloads ...[]byte) {
	l.t.Helper()
	for _, payload := range payloads {
		found, isApplied := l.find(payload)
		expectTrue(l.t, !isApplied, "payload %.16s is applied at %v, expected nowhere", payload, found)
	}
}

// step names a call of the state machine before which a test can run a hook.
type step int

const (
	stepApply step = iota
	stepSnapshot
	stepWrite
	stepClose
	stepRestore
	stepCount
)

// state depends on the content and the order of all entries.
type state struct{ EntryCount, LastIndex, Checksum, PaddingBytes uint64 }

// machine is the tests' state machine. An entry from newPaddingCommand sets the size of its snapshots.
type machine struct {
	ledger *ledger // optional
	hooks  [stepCount]atomic.Pointer[func() error]

	mutex sync.Mutex
	state state
}

var padding [8 << 20]byte

const paddingFormat = "pad %d"

func newPaddingCommand(size int) []byte { return fmt.Appendf(nil, paddingFormat, size) }

// setHook makes a step call hook first, and fail with its error. Apply panics with it.
func (m *machine) setHook(s step, hook func() error) { m.hooks[s].Store(&hook) }

func (m *machine) runHook(s step) error {
	if hook := m.hooks[s].Load(); hook != nil && *hook != nil {
		return (*hook)()
	}
	return nil
}

func (m *machine) getState() state {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *machine) formatState() string { return fmt.Sprintf("%+v", m.getState()) }

// Apply returns the number of entries applied so far.
func (m *machine) Apply(entry termraft.Entry) any {
	if err := m.runHook(stepApply); err != nil {
		panic(err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	s := &m.state
	s.EntryCount, s.LastIndex = s.EntryCount+1, entry.Index
	s.Checksum = uint64(crc32.Update(uint32(s.Checksum), crc32.IEEETable, entry.Data))
	if len(entry.Data) < keyBytes {
		_, _ = fmt.Sscanf(string(entry.Data), paddingFormat, &s.PaddingBytes) // other short entries change nothing
	} else if m.ledger != nil {
		m.ledger.record(entry)
	}
	return s.EntryCount
}

func (m *machine) Snapshot() (io.WriterTo, error) {
	return view{machine: m, state: m.getState()}, m.runHook(stepSnapshot)
}

var errPadding = errors.New("the snapshot's padding is damaged")

func (m *machine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	m.state = state{}
	m.mutex.Unlock()
	var restored state
	if err := errors.Join(m.runHook(stepRestore), binary.Read(reader, binary.LittleEndian, &restored)); err != nil {
		return err
	}
	actual, expected := crc32.NewIEEE(), crc32.ChecksumIEEE(padding[:restored.PaddingBytes])
	if _, err := io.Copy(actual, reader); err != nil {
		return err
	}
	if actual.Sum32() != expected {
		m.ledger.t.Error(errPadding)
		return errPadding
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = restored
	return nil
}

type view struct {
	machine *machine
	state   state
}

func (v view) WriteTo(writer io.Writer) (int64, error) {
	if err := errors.Join(binary.Write(writer, binary.LittleEndian, v.state), v.machine.runHook(stepWrite)); err != nil {
		return 0, err
	}
	count, err := writer.Write(padding[:v.state.PaddingBytes])
	return int64(binary.Size(v.state) + count), err
}

func (v view) Close() error { return v.machine.runHook(stepClose) }
