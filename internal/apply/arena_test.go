package apply

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// dataMachine passes each entry's data to a function.
type dataMachine struct {
	StateMachine
	useData func(data []byte)
}

func (m dataMachine) Apply(_ wire.Position, data []byte) any {
	m.useData(data)
	return nil
}

func TestRetainedDataStaysValidAndAliasesNothing(t *testing.T) {
	var retained [][]byte
	machine := newMachine(&recorder{})
	machine.StateMachine = dataMachine{useData: func(data []byte) { retained = append(retained, data) }}
	original := bytes.Repeat([]byte{1}, 1000)
	for size := range original {
		machine.Run([]task.ApplyItem{{Entry: wire.Entry{Data: original[:size]}}})
	}
	for size, data := range retained {
		if len(data) != size || bytes.Contains(data, []byte{0}) || bytes.Contains(original, []byte{0}) {
			t.Fatalf("a write to an earlier entry's data changed the original, or the entry of %d bytes", size)
		}
		clear(data[:cap(data)])
	}
}

func BenchmarkApplyOneEntry(b *testing.B) {
	for _, size := range []int{16, 128, 4096} {
		for _, isBatched := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/batched=%t", size, isBatched), func(b *testing.B) {
				machine := newMachine(&recorder{})
				machine.StateMachine = dataMachine{useData: func([]byte) {}}
				if isBatched {
					machine.BatchApplier = batchFunction(func([]Entry, []any) error { return nil })
				}
				items := []task.ApplyItem{{Entry: wire.Entry{Data: make([]byte, size)}}}
				var memory scratch
				b.ReportAllocs()
				for b.Loop() {
					machine.run(items, &memory)
				}
			})
		}
	}
}
