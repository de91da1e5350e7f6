package session

import (
	"container/list"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// Capacity bounds the sum of the clients' costs. A client costs its window plus ClientOverhead.
	Capacity = 1 << 16
	// ClientOverhead is a client's own memory, in units of one record.
	ClientOverhead = 3
	// MaxWindow is the largest window of one client.
	MaxWindow = 1 << 13
)

// The errors of a Result. The root package exports and documents them.
var (
	ErrClientEvicted    = errors.New("client is not registered, or was evicted")
	ErrSequenceExpired  = errors.New("sequence number is outside the client's window")
	ErrSequenceReused   = errors.New("sequence number was applied with other data")
	ErrValueUnavailable = errors.New("termraft: applied earlier, but this replica does not hold the value")

	errClientExists = errors.New("client id is already registered")
)

// record describes one applied command.
type record struct {
	sequence uint64 // zero if the record is unused
	position wire.Position
	checksum uint32 // of the command
	// value is that of the entry at valueIndex. Both are local to one replica, and are not part of a snapshot.
	valueIndex uint64
	value      any // a result of ValueCache.storeValue
}

// client keeps, at records[s%len(records)], the highest applied sequence number s of each residue class. Commands may
// therefore commit in any order, and a lower number in a record proves that s has not been applied.
type client struct {
	id      uint64
	records []record
	values  *ValueCache
	// isRemoved says that only the effects of the current batch refer to the client.
	isRemoved bool
}

func (c *client) getRecord(sequence uint64) *record {
	return &c.records[sequence%uint64(len(c.records))]
}

// Table holds the clients of one group. The zero value is empty. It must not be copied after its first use.
type Table struct {
	// Values, if set before the first use, limits the bytes of the clients' values.
	Values *ValueCache

	clients   map[uint64]*list.Element
	byLastUse list.List // of *client, least recently used first
	cost      uint64

	requiredVersion uint64
}

// GetRequiredVersion returns the highest Argument of a KindRequireVersion operation.
func (t *Table) GetRequiredVersion() uint64 { return t.requiredVersion }

// Result is the effect of an operation.
type Result struct {
	// Position is that of the entry that took effect, which precedes a duplicate. It is zero after a refusal.
	Position wire.Position
	Value    any
	Err      error
}

// Effect is what an operation has done to a Table. The table does not depend on the state machine, so several
// operations can be recorded before their commands are applied. Their effects must then be used in the same order.
type Effect struct {
	// IsNewCommand says that the operation's Data is to be applied, and the value passed to SetValue.
	IsNewCommand bool

	result Result
	// These are set for a new or duplicate command.
	client *client
	record *record
}

// SetValue stores the state machine's value for a new command.
func (e *Effect) SetValue(value any) {
	e.result.Value = value
	if !e.client.isRemoved {
		e.client.values.releaseValue(e.record.value)
		value = e.client.values.storeValue(value)
	}
	e.record.value = value
	e.record.valueIndex = e.result.Position.Index
}

// GetResult returns the result of the operation.
func (e *Effect) GetResult() Result {
	if e.record == nil || e.IsNewCommand {
		return e.result
	}
	position := e.result.Position
	if value, isAvailable := e.client.values.loadValue(e.record.value); isAvailable && e.record.valueIndex == position.Index {
		return Result{Position: position, Value: value}
	}
	return Result{Position: position, Err: ErrValueUnavailable}
}

func newRefusal(err error) Effect { return Effect{result: Result{Err: err}} }

// Record carries out a valid operation that has committed at position.
func (t *Table) Record(position wire.Position, operation Operation) Effect {
	element := t.clients[operation.Client]
	switch {
	case operation.Kind == KindRequireVersion:
		t.requiredVersion = max(t.requiredVersion, operation.Argument)
	case operation.Kind == KindUnregister:
		if element != nil {
			t.removeClient(element)
		}
	case operation.Kind == KindRegister && element != nil:
		return newRefusal(errClientExists)
	case operation.Kind == KindRegister:
		for !t.hasCapacityFor(operation.Argument) {
			t.removeClient(t.byLastUse.Front())
		}
		t.addClient(operation.Client, operation.Argument)
	case element == nil:
		return newRefusal(fmt.Errorf("%w: client %d", ErrClientEvicted, operation.Client))
	default:
		t.byLastUse.MoveToBack(element)
		return element.Value.(*client).recordCommand(position, operation)
	}
	return Effect{result: Result{Position: position}}
}

func (c *client) recordCommand(position wire.Position, operation Operation) Effect {
	sequence := operation.Argument
	r := c.getRecord(sequence)
	isNew := r.sequence < sequence
	switch {
	case isNew:
		r.sequence = sequence
		r.position = position
		r.checksum = computeChecksum(operation.Data, operation.HasDoubleChecksum)
	case r.sequence > sequence:
		return newRefusal(fmt.Errorf("%w: sequence is %d, but %d has been applied and window is %d",
			ErrSequenceExpired, sequence, r.sequence, len(c.records)))
	case r.checksum != computeChecksum(operation.Data, true) && r.checksum != computeChecksum(operation.Data, false):
		return newRefusal(fmt.Errorf("%w: sequence %d, at index %d", ErrSequenceReused, sequence, r.position.Index))
	}
	return Effect{IsNewCommand: isNew, result: Result{Position: r.position}, client: c, record: r}
}

// computeChecksum identifies a command. All commands that end in their own CRC have the same one, so isDouble adds a CRC
// with another polynomial. A retry may differ from its original in isDouble.
func computeChecksum(command []byte, isDouble bool) uint32 {
	checksum := wire.UpdateChecksum(0, command)
	if isDouble {
		checksum ^= crc32.ChecksumIEEE(command)
	}
	return checksum
}

func (t *Table) hasCapacityFor(window uint64) bool { return t.cost+window+ClientOverhead <= Capacity }

func (t *Table) addClient(id, window uint64) *client {
	if t.clients == nil {
		t.clients = make(map[uint64]*list.Element)
	}
	added := &client{id: id, records: make([]record, window), values: t.Values}
	t.clients[id] = t.byLastUse.PushBack(added)
	t.cost += window + ClientOverhead
	return added
}

func (t *Table) removeClient(element *list.Element) {
	removed := t.byLastUse.Remove(element).(*client)
	removed.releaseValues()
	delete(t.clients, removed.id)
	t.cost -= uint64(len(removed.records)) + ClientOverhead
}

// ReleaseValues returns the table's bytes to Values. The table must apply no further command before a ReadHeader.
func (t *Table) ReleaseValues() {
	for _, element := range t.clients {
		element.Value.(*client).releaseValues()
	}
}

func (c *client) releaseValues() {
	c.isRemoved = true
	for i := range c.records {
		c.values.releaseValue(c.records[i].value)
	}
}
