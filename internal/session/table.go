package session

import (
	"container/list"
	"errors"
	"fmt"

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
	// hasValue and value are local to one replica, and are not part of a snapshot.
	hasValue bool
	value    any
}

// client keeps, at records[s%len(records)], the highest applied sequence number s of each residue class. Commands may
// therefore commit in any order, and a lower number in a record proves that s has not been applied.
type client struct {
	id      uint64
	records []record
}

func (c *client) getRecord(sequence uint64) *record {
	return &c.records[sequence%uint64(len(c.records))]
}

// Table holds the clients of one group. The zero value is empty. It must not be copied after its first use.
type Table struct {
	clients   map[uint64]*list.Element
	byLastUse list.List // of *client, least recently used first
	cost      uint64
}

// Result is the effect of an operation.
type Result struct {
	// Position is that of the entry that took effect, which precedes a duplicate. It is zero after a refusal.
	Position wire.Position
	Value    any
	Err      error
}

// StateMachine applies commands.
type StateMachine interface {
	Apply(position wire.Position, data []byte) any
}

// Apply carries out a valid operation that has committed at position.
func (t *Table) Apply(position wire.Position, operation Operation, machine StateMachine) Result {
	element := t.clients[operation.Client]
	switch {
	case operation.Kind == KindUnregister:
		if element != nil {
			t.removeClient(element)
		}
	case operation.Kind == KindRegister && element != nil:
		return Result{Err: errClientExists}
	case operation.Kind == KindRegister:
		for !t.hasCapacityFor(operation.Argument) {
			t.removeClient(t.byLastUse.Front())
		}
		t.addClient(operation.Client, operation.Argument)
	case element == nil:
		return Result{Err: fmt.Errorf("%w: client %d", ErrClientEvicted, operation.Client)}
	default:
		t.byLastUse.MoveToBack(element)
		return element.Value.(*client).applyCommand(position, operation, machine)
	}
	return Result{Position: position}
}

func (c *client) applyCommand(position wire.Position, operation Operation, machine StateMachine) Result {
	sequence, checksum := operation.Argument, wire.UpdateChecksum(0, operation.Data)
	r := c.getRecord(sequence)
	switch {
	case r.sequence < sequence:
		value := machine.Apply(position, operation.Data)
		*r = record{sequence: sequence, position: position, checksum: checksum, hasValue: true, value: value}
	case r.sequence > sequence:
		return Result{Err: fmt.Errorf("%w: sequence is %d, but %d has been applied and window is %d",
			ErrSequenceExpired, sequence, r.sequence, len(c.records))}
	case r.checksum != checksum:
		return Result{Err: fmt.Errorf("%w: sequence %d, at index %d", ErrSequenceReused, sequence, r.position.Index)}
	case !r.hasValue:
		return Result{Position: r.position, Err: ErrValueUnavailable}
	}
	return Result{Position: r.position, Value: r.value}
}

func (t *Table) hasCapacityFor(window uint64) bool { return t.cost+window+ClientOverhead <= Capacity }

func (t *Table) addClient(id, window uint64) *client {
	if t.clients == nil {
		t.clients = make(map[uint64]*list.Element)
	}
	added := &client{id: id, records: make([]record, window)}
	t.clients[id] = t.byLastUse.PushBack(added)
	t.cost += window + ClientOverhead
	return added
}

func (t *Table) removeClient(element *list.Element) {
	removed := t.byLastUse.Remove(element).(*client)
	delete(t.clients, removed.id)
	t.cost -= uint64(len(removed.records)) + ClientOverhead
}
