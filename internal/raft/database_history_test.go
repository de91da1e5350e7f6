package raft

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestGapInTheTermStartsDoesNotContradictTheLastCommand(t *testing.T) {
	const commandIndex = 14
	position := wire.Position{Index: 30, Term: 15}
	earlier := wire.TermStart{Position: wire.Position{Index: 2, Term: 2}, ID: 20}
	own := wire.TermStart{Position: wire.Position{Index: 10, Term: 3}, ID: 30}
	foreign := wire.TermStart{Position: own.Position, ID: 31}
	latest := wire.TermStart{Position: position, ID: 150}
	for name, test := range map[string]struct {
		starts   []wire.TermStart
		tag      wire.TermStart
		expected bool
	}{
		"the start is unknown":     {starts: []wire.TermStart{earlier, latest}, tag: own},
		"the start is the tag":     {starts: []wire.TermStart{earlier, own, latest}, tag: own},
		"the start has another id": {starts: []wire.TermStart{earlier, own, latest}, tag: foreign, expected: true},
	} {
		r := Replica{termStarts: test.starts, snapshot: wire.Snapshot{Position: position, TrailingCount: position.Index - commandIndex}}
		r.log.base, r.log.last = position, position.Index
		if actual := r.ContradictsState(test.tag, commandIndex); actual != test.expected {
			t.Errorf("%s: ContradictsState is %t, expected %t", name, actual, test.expected)
		}
	}
}
