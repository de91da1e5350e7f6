package scheduler

import (
	"iter"
	"slices"
)

// slot identifies a value in an arena. The zero slot is the nil reference.
type slot int32

// list is a doubly linked list of the values of one arena. A value is in at most one list.
type list struct {
	head, tail slot
	length     int32
}

type node[T any] struct {
	value          T
	previous, next slot
}

// arena stores linked values in one slice. Unlike container/list, it is copied for a snapshot by a single memmove.
type arena[T any] struct {
	nodes     []node[T] // slot s is at index s-1
	freeSlots []slot
}

// get returns a pointer that is valid until the next insert.
func (a *arena[T]) get(s slot) *T { return &a.nodes[s-1].value }

// getNext returns the slot that follows s in its list.
func (a *arena[T]) getNext(s slot) slot { return a.nodes[s-1].next }

// insert stores value at the tail of target.
func (a *arena[T]) insert(target *list, value T) slot {
	var s slot
	if last := len(a.freeSlots) - 1; last >= 0 {
		s, a.freeSlots = a.freeSlots[last], a.freeSlots[:last]
	} else {
		a.nodes = append(a.nodes, node[T]{})
		s = slot(len(a.nodes))
	}
	*a.get(s) = value
	a.link(target, s)
	return s
}

// remove unlinks s from source and frees it.
func (a *arena[T]) remove(source *list, s slot) {
	a.unlink(source, s)
	a.nodes[s-1] = node[T]{}
	a.freeSlots = append(a.freeSlots, s)
}

// move moves s from source to the tail of target, which may be the same list.
func (a *arena[T]) move(source, target *list, s slot) {
	a.unlink(source, s)
	a.link(target, s)
}

func (a *arena[T]) link(target *list, s slot) {
	a.nodes[s-1].previous, a.nodes[s-1].next = target.tail, 0
	if target.tail == 0 {
		target.head = s
	} else {
		a.nodes[target.tail-1].next = s
	}
	target.tail = s
	target.length++
}

func (a *arena[T]) unlink(source *list, s slot) {
	previous, next := a.nodes[s-1].previous, a.nodes[s-1].next
	if previous == 0 {
		source.head = next
	} else {
		a.nodes[previous-1].next = next
	}
	if next == 0 {
		source.tail = previous
	} else {
		a.nodes[next-1].previous = previous
	}
	source.length--
}

// iterate yields the values of source from head to tail. The caller may move or remove the slot just yielded.
func (a *arena[T]) iterate(source list) iter.Seq2[slot, *T] {
	return func(yield func(slot, *T) bool) {
		for s := source.head; s != 0; {
			next := a.getNext(s)
			if !yield(s, a.get(s)) {
				return
			}
			s = next
		}
	}
}

// cloneForReading returns a copy that supports get and iterate.
func (a *arena[T]) cloneForReading() arena[T] { return arena[T]{nodes: slices.Clone(a.nodes)} }
