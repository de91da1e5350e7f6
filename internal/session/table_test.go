package session

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// applyCounter counts how often each command was applied.
type applyCounter map[string]int

func (c applyCounter) Apply(position wire.Position, data []byte) any {
	c[string(data)]++
	return position.Index
}

func drawOperation(random *rand.Rand, index uint64, clientCount *uint64) Operation {
	if *clientCount == 0 || random.IntN(40) == 0 {
		*clientCount++
		return Operation{Kind: KindRegister, Client: *clientCount, Argument: 1 << random.IntN(14)}
	}
	o := Operation{
		Kind: KindCommand, Client: *clientCount - random.Uint64N(min(*clientCount, 100)),
		Argument: 1 + index/200 + random.Uint64N(8),
	}
	if random.IntN(500) == 0 {
		o.Kind = KindUnregister
	}
	o.Data = wire.AppendUvarint(wire.AppendFixed64(nil, o.Client), o.Argument)
	return o
}

// A table that keeps being restored from its own header must decide exactly as one that never is.
func TestTableAppliesAtMostOnceAndRestoresExactly(t *testing.T) {
	var table, restored Table
	var clientCount uint64
	counts, firstIndexes, causes := applyCounter{}, map[string]uint64{}, map[error]int{}
	random := rand.New(rand.NewPCG(1, 2))
	for index := uint64(1); index <= 50_000; index++ {
		operation, err := DecodeOperation(drawOperation(random, index, &clientCount).Encode())
		if err != nil {
			t.Fatal(err)
		}
		position, command := wire.Position{Index: index, Term: 1}, string(operation.Data)
		result := table.applyOperation(position, operation, counts)
		other := restored.applyOperation(position, operation, applyCounter{})
		if result.Position != other.Position || counts[command] > 1 || table.cost > Capacity {
			t.Fatalf("index %d gave %+v and %+v, with %d applies and cost %d",
				index, result, other, counts[command], table.cost)
		}
		if operation.Kind == KindCommand && result.Err == nil {
			if firstIndexes[command] == 0 {
				firstIndexes[command] = index
			}
			if expected := firstIndexes[command]; result.Position.Index != expected || result.Value != expected {
				t.Fatalf("index %d gave %+v, expected index and value %d", index, result, expected)
			}
		}
		for _, cause := range []error{ErrClientEvicted, ErrSequenceExpired, ErrValueUnavailable} {
			if errors.Is(other.Err, cause) {
				causes[cause]++
			}
		}
		if index%1000 == 0 {
			header := restored.EncodeHeader()
			reader := bytes.NewReader(append(header, "state"...))
			err := restored.ReadHeader(reader)
			if err != nil || reader.Len() != 5 || !bytes.Equal(header, table.EncodeHeader()) {
				t.Fatalf("the header at index %d differs, or left %d bytes, or gave %v", index, reader.Len(), err)
			}
		}
	}
	if len(causes) != 3 {
		t.Fatalf("the run met only the errors %v", causes)
	}
}

func TestReadHeaderNamesCause(t *testing.T) {
	for header, expected := range map[string]string{
		"":                            "EOF",
		"user data":                   `starts with "user"`,
		"trss\x02\x00\x00\x00\x00":    "version 2",
		"trss\x01\xff\xff\xff\xff":    "above the limit",
		"trss\x01\x02\x00\x00\x00a":   "EOF",
		"trss\x01\x02\x00\x00\x00abc": "malformed",
	} {
		if err := new(Table).ReadHeader(strings.NewReader(header)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("header %q gave %v, expected %q", header, err, expected)
		}
	}
}

func FuzzTableInput(f *testing.F) {
	var table Table
	table.addClient(7, 2).records[1] = record{sequence: 3, position: wire.Position{Index: 4, Term: 5}}
	f.Add(table.EncodeHeader(), Operation{Kind: KindCommand, Client: 7, Argument: 3}.Encode())
	f.Fuzz(func(t *testing.T, header, data []byte) {
		var table Table
		operation, err := DecodeOperation(data)
		if err != nil || table.ReadHeader(bytes.NewReader(header)) != nil {
			return
		}
		table.applyOperation(wire.Position{Index: 1}, operation, applyCounter{})
		if err := new(Table).ReadHeader(bytes.NewReader(table.EncodeHeader())); err != nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkEncodeFullTable(b *testing.B) {
	var table Table
	for id := uint64(1); table.hasCapacityFor(1021); id++ {
		records := table.addClient(id, 1021).records
		for i := range records {
			records[i] = record{sequence: 1<<20 + uint64(i), position: wire.Position{Index: 1 << 27, Term: 100}}
		}
	}
	for b.Loop() {
		b.SetBytes(int64(len(table.EncodeHeader())))
	}
}

func (t *Table) applyOperation(position wire.Position, operation Operation, counter applyCounter) Result {
	effect := t.Record(position, operation)
	if effect.IsNewCommand {
		effect.SetValue(counter.Apply(position, operation.Data))
	}
	return effect.GetResult()
}
