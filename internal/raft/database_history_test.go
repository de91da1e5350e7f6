package raft

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestGapInTheTermStartsDoesNotContradictTheLastCommand(t *testing.T) {
	const commandIndex = 14
	own := wire.TermStart{Position: wire.Position{Index: 10, Term: 3}, ID: 30}
	foreign := wire.TermStart{Position: own.Position, ID: 31}
	for name, test := range map[string]struct {
		commandStart, tag wire.TermStart
		expected          bool
	}{
		"the snapshot has no start":     {tag: own},
		"the snapshot has the tag":      {commandStart: own, tag: own},
		"the snapshot has another term": {commandStart: own, tag: foreign, expected: true},
	} {
		position := wire.Position{Index: 30, Term: 15}
		var r Replica
		r.log.base = position
		r.snapshot = wire.Snapshot{Position: position, TrailingCount: position.Index - commandIndex, CommandStart: test.commandStart}
		r.termStarts = []wire.TermStart{{Position: wire.Position{Index: 2, Term: 2}, ID: 20}, {Position: position, ID: 150}}
		if actual := r.ContradictsLastCommand(test.tag, commandIndex); actual != test.expected {
			t.Errorf("%s: ContradictsLastCommand is %t, expected %t", name, actual, test.expected)
		}
	}
}
