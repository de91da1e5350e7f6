package raft

import (
	"bytes"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func newBufferedLog() *log {
	l := newLog(&Environment{Limits: Limits{MemoryBytes: 1 << 20}}, &wire.StoredGroup{})
	return &l
}

func (l *log) appendCommand(data []byte) []byte {
	entries := []wire.Entry{{Index: l.last + 1, Term: 1, Data: data}}
	l.environment.RetainData(entries)
	l.append(&entries[0])
	l.submitted, l.durable = l.last, l.last
	return l.getTail(l.last)[0].Data
}

func TestLogKeepsNoDataOfAFrame(t *testing.T) {
	l := newBufferedLog()
	for _, size := range []int{1, maxEntryBufferBytes, maxEntryBufferBytes + 1} {
		frame := bytes.Repeat([]byte{7}, size)
		stored := l.appendCommand(frame)
		if clear(frame); !bytes.Equal(stored, bytes.Repeat([]byte{7}, size)) {
			t.Errorf("the entry of %d bytes has changed with its frame", size)
		}
	}
}

func TestOnlyAppliedEntriesGiveUpTheirBuffers(t *testing.T) {
	l := newBufferedLog()
	applied, unapplied := l.appendCommand([]byte("first")), l.appendCommand([]byte("second"))
	l.reusableIndex = 1
	l.evict(2)
	third := l.appendCommand([]byte("third"))
	l.appendCommand([]byte("fourth"))
	if &third[0] != &applied[0] || string(unapplied) != "second" {
		t.Errorf("the evicted buffers hold %q and %q, expected \"third\" and \"second\"", applied, unapplied)
	}
}

func TestFreeBuffersAreBoundedAndDroppedWhenIdle(t *testing.T) {
	l := newBufferedLog()
	for range 1000 {
		l.appendCommand(make([]byte, 128))
	}
	l.reusableIndex = l.last
	l.evict(l.last)
	buffers := &l.environment.buffers
	if expected := l.environment.Limits.MemoryBytes / freeBufferDivisor; buffers.freeBytes != expected {
		t.Errorf("freeBytes is %d, expected %d", buffers.freeBytes, expected)
	}
	buffers.dropUnused()
	if buffers.dropUnused(); buffers.freeBytes != 0 {
		t.Errorf("freeBytes is %d after an idle tick, expected 0", buffers.freeBytes)
	}
}
