package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/fleet/objects"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/pebblestore"
)

// slotCount is the number of the scheduler's commands from one checkpoint to the next.
const slotCount = 1024

// replica keeps the objects of a group in its Store. The scheduler's state machine and the history's running hash are in
// memory, but must resume at the Store's index too. So the scheduler's command n is stored in slot n%slotCount, except
// that slot 0 gets a checkpoint: the scheduler's snapshot after that command.
type replica struct {
	*pebblestore.Store
	group   termraft.GroupID
	machine *workload.RecordingMachine

	// commandCount counts the scheduler's commands since the creation of the group.
	commandCount uint64
	isLoaded     bool
}

// GetObject implements objects.Reader.
func (r *replica) GetObject(key uint32) ([]byte, error) {
	return ignoreNotFound(r.Get(encodeKey(objectPrefix, key)))
}

// Unwrap makes the scheduler's assignments watchable.
func (r *replica) Unwrap() termraft.StateMachine { return r.machine }

// DeleteState implements node.StoredReplica.
func (r *replica) DeleteState() { r.NewGroupConfig().OnDeleted() }

// Apply implements termraft.StateMachine.
func (r *replica) Apply(termraft.Entry) any { panic("the host must call ApplyBatch") }

// changeList holds the arguments of one Store.ApplyBatch. The data of the changes is in buffer.
type changeList struct {
	changes []termraft.Entry
	results []any
	buffer  []byte
}

var changeListPool = sync.Pool{New: func() any { return new(changeList) }}

// addChange adds a change with the index of entry, whose data is what extended has appended to l.buffer.
func (l *changeList) addChange(entry termraft.Entry, extended []byte) {
	entry.Data, l.buffer = extended[len(l.buffer):], extended
	l.changes, l.results = append(l.changes, entry), append(l.results, nil)
}

func (l *changeList) release() {
	clear(l.changes)
	l.changes, l.results, l.buffer = l.changes[:0], l.results[:0], l.buffer[:0]
	changeListPool.Put(l)
}

// ApplyBatch implements termraft.BatchApplier. It gives the Store one change for each entry. Each change ends with the
// position after its entry, because the Store may end a batch after any change, and a crash may lose the later batches.
func (r *replica) ApplyBatch(entries []termraft.Entry, values []any) error {
	list := changeListPool.Get().(*changeList)
	defer list.release()
	for index, entry := range entries {
		var extended []byte
		if objects.IsCommand(entry.Data) {
			r.machine.RecordObjectCommand(entry)
			extended = append(appendKey(list.buffer, objectPrefix, uint32(r.group)), entry.Data...)
		} else {
			values[index] = r.machine.Apply(entry)
			var err error
			if extended, err = r.appendNextSlot(list.buffer, entry); err != nil {
				return err
			}
		}
		list.addChange(entry, r.appendPosition(extended))
	}
	if err := r.Store.ApplyBatch(list.changes, list.results); err != nil {
		return err
	}
	for index, entry := range entries {
		if result, isObject := list.results[index].(objects.Result); isObject {
			values[index] = r.machine.EncodeObjectResult(entry.Index, result)
		}
	}
	return nil
}

// appendPosition appends the value of positionKey, which has positionBytes.
func (r *replica) appendPosition(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, r.commandCount), r.machine.History.EncodeState()...)
}

// appendNextSlot appends the change that stores entry, which the scheduler has just applied.
func (r *replica) appendNextSlot(buffer []byte, entry termraft.Entry) ([]byte, error) {
	slot := uint32(r.commandCount % slotCount)
	r.commandCount++
	if buffer = appendKey(buffer, slotPrefix, slot); slot > 0 {
		buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, entry.Index), entry.Term)
		return append(buffer, entry.Data...), nil
	}
	snapshot, err := r.machine.Scheduler.Snapshot()
	if err != nil {
		return nil, err
	}
	extended := bytes.NewBuffer(buffer)
	_, err = snapshot.WriteTo(extended)
	if closer, isCloser := snapshot.(io.Closer); isCloser {
		err = errors.Join(err, closer.Close())
	}
	return extended.Bytes(), err
}

// LoadAppliedIndex implements termraft.PersistentStateMachine.
func (r *replica) LoadAppliedIndex() (uint64, error) {
	index, err := r.Store.LoadAppliedIndex()
	if err != nil || r.isLoaded {
		return index, err
	}
	// A Store that is unavailable has an unfinished Restore, which the host repeats.
	if err := r.loadMachine(); err != nil && !errors.Is(err, pebblestore.ErrUnavailable) {
		return 0, err
	}
	return index, nil
}

// Restore implements termraft.StateMachine.
func (r *replica) Restore(reader io.Reader) error {
	if err := r.Store.Restore(reader); err != nil {
		return err
	}
	return r.loadMachine()
}

// loadMachine sets the scheduler and the history to the state in the Store.
func (r *replica) loadMachine() error {
	r.isLoaded = true
	position, err := ignoreNotFound(r.Get(positionKey))
	if position == nil {
		return err
	}
	r.commandCount = binary.BigEndian.Uint64(position)
	for slot := range min(r.commandCount, (r.commandCount-1)%slotCount+1) {
		if err := r.loadSlot(uint32(slot)); err != nil {
			return fmt.Errorf("load slot %d of the scheduler of group %d: %w", slot, r.group, err)
		}
	}
	return r.machine.History.RestoreState(bytes.NewReader(position[8:]))
}

func (r *replica) loadSlot(slot uint32) error {
	value, err := r.Get(encodeKey(slotPrefix, slot))
	if err != nil {
		return err
	}
	if slot == 0 {
		return r.machine.Scheduler.Restore(bytes.NewReader(value))
	}
	// The scheduler derives attempts from the index and the term.
	r.machine.ApplyToScheduler(termraft.Entry{Index: binary.BigEndian.Uint64(value), Term: binary.BigEndian.Uint64(value[8:]), Data: value[16:]})
	return nil
}
