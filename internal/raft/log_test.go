package raft

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// logModel keeps every entry in one slice, by index, and never compacts.
type logModel struct {
	entries []wire.Entry
	// memberships holds, by index, the index of the membership in effect.
	memberships                             []uint64
	base, firstInMemory, submitted, durable uint64
}

func (m *logModel) getLast() uint64 { return uint64(len(m.entries) - 1) }

func (m *logModel) append(entry wire.Entry) {
	membership := m.memberships[m.getLast()]
	if entry.Kind == wire.EntryMembership {
		membership = entry.Index
	}
	m.entries = append(m.entries, entry)
	m.memberships = append(m.memberships, membership)
}

func (m *logModel) truncate(last uint64) {
	m.entries = m.entries[:last+1]
	m.memberships = m.memberships[:last+1]
	m.firstInMemory = min(m.firstInMemory, last+1)
	m.submitted = min(m.submitted, last)
	m.durable = min(m.durable, last)
}

func drawBetween(random *rand.Rand, low, high uint64) uint64 { return low + random.Uint64N(high-low+1) }

// changeLog applies one random operation to both l and m.
func changeLog(random *rand.Rand, l *log, m *logModel) {
	last := m.getLast()
	term := max(m.entries[last].Term+random.Uint64N(5)/3, 1)
	switch choice := random.IntN(40); {
	case choice < 25:
		entry := wire.Entry{Index: last + 1, Term: term, Data: make([]byte, random.IntN(20))}
		if choice < 4 {
			entry.Kind = wire.EntryMembership
			entry.Data = (&wire.Membership{Position: entry.Position()}).AppendTo(nil)
		}
		l.append(&entry)
		m.append(entry)
	case choice < 27:
		index := drawBetween(random, m.base, last)
		l.truncate(index)
		m.truncate(index)
	case choice < 33:
		m.durable = m.submitted
		m.submitted = last
		l.durable = l.submitted
		l.submitted = last
	case choice < 37:
		index := drawBetween(random, 0, last+2)
		l.evict(index)
		l.tail.Shrink()
		m.firstInMemory = max(m.firstInMemory, min(index, m.durable)+1)
	case choice < 39 && m.durable > m.base:
		m.base = drawBetween(random, m.base+1, m.durable)
		m.firstInMemory = max(m.firstInMemory, m.base+1)
		l.compact(m.base)
	case choice == 39:
		commit := drawBetween(random, m.base, last)
		m.submitted = min(m.submitted, m.firstInMemory-1)
		m.durable = min(m.durable, m.firstInMemory-1)
		m.truncate(commit)
		for range 1 + random.IntN(10) {
			m.append(wire.Entry{Index: m.getLast() + 1, Term: term, Kind: wire.EntryMembership})
		}
		m.base = m.getLast()
		m.firstInMemory = m.getLast() + 1
		position := wire.Position{Index: m.base, Term: term}
		l.replace(&wire.Snapshot{Position: position, Membership: &wire.Membership{Position: position}}, commit)
	}
}

func compareLog(t *testing.T, l *log, m *logModel) {
	last := m.getLast()
	tail := m.entries[m.firstInMemory:]
	size := uint64(0)
	for _, entry := range tail {
		size += uint64(len(entry.Data) + wire.EntryOverheadBytes)
	}
	actual := []uint64{
		l.base.Index, l.getFirstInMemory(), l.submitted, l.durable, uint64(l.tailBytes),
		uint64(l.environment.MemoryBytes),
		l.last, l.lastTerm, l.getMembership().Position.Index,
	}
	expected := []uint64{
		m.base, m.firstInMemory, m.submitted, m.durable, size, size, last, m.entries[last].Term, m.memberships[last],
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the log has the indexes and sizes %v, expected %v", actual, expected)
	}
	if actualTail := l.getTail(m.firstInMemory); len(tail) > 0 && !reflect.DeepEqual(actualTail, tail) {
		t.Fatalf("getTail(%d) = %v, expected %v", m.firstInMemory, actualTail, tail)
	}
	for index := m.base; index <= last; index++ {
		if l.getTerm(index) != m.entries[index].Term ||
			l.getMembershipAt(index).Position.Index != m.memberships[index] {
			t.Fatalf("index %d has term %d and membership %+v", index, l.getTerm(index), *l.getMembershipAt(index))
		}
	}
}

func compareSearch(t *testing.T, l *log, m *logModel, limit wire.Position) {
	isStored := limit.Index >= m.base && limit.Index <= m.getLast()
	if expected := isStored && m.entries[limit.Index].Term == limit.Term; l.contains(limit) != expected {
		t.Fatalf("contains(%v) is not %v", limit, expected)
	}
	index := min(limit.Index, m.getLast())
	for m.entries[index].Term > limit.Term {
		index--
	}
	actual := l.findPossibleMatch(limit)
	if index >= m.base && actual != m.entries[index].Position() ||
		index < m.base && (actual.Index >= m.base || actual.Index < index || actual.Term != 0) {
		t.Fatalf("findPossibleMatch(%v) = %v, expected index %d; the base is %d", limit, actual, index, m.base)
	}
}

func TestLogMatchesModel(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLog(&Environment{}, &wire.StoredGroup{})
		m := &logModel{entries: []wire.Entry{{}}, memberships: []uint64{0}, firstInMemory: 1}
		for range 300 {
			changeLog(random, &l, m)
			compareLog(t, &l, m)
			last := wire.Position{Index: l.last, Term: l.lastTerm}
			for range 5 {
				compareSearch(t, &l, m, wire.Position{
					Index: last.Index + 2 - min(last.Index+2, random.Uint64N(20)),
					Term:  last.Term + 1 - min(last.Term+1, random.Uint64N(8)),
				})
			}
		}
	}
}

func TestLimitEntriesReturnsAtLeastOne(t *testing.T) {
	const size = wire.EntryOverheadBytes
	for maxBytes, expected := range map[int]int{0: 1, 2*size - 1: 1, 2 * size: 2, 3 * size: 3, 9 * size: 3} {
		if entries, actualBytes := limitEntries(make([]wire.Entry, 3), maxBytes); len(entries) != expected ||
			actualBytes != expected*size {
			t.Errorf("maxBytes %d: %d entries of %d bytes, expected %d entries",
				maxBytes, len(entries), actualBytes, expected)
		}
	}
}
