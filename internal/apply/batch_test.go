package apply

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type batchFunction func(entries []Entry, values []any) error

func (f batchFunction) ApplyBatch(entries []Entry, values []any) error { return f(entries, values) }

// generateItems returns entries of every kind. Small windows and few sequence numbers make duplicates frequent.
func generateItems(seed uint64) []task.ApplyItem {
	random := rand.New(rand.NewPCG(seed, 0))
	items := make([]task.ApplyItem, 300)
	for i := range items {
		kinds := []wire.EntryKind{wire.EntryCommand, wire.EntryNoop, wire.EntrySession, wire.EntrySession}
		items[i] = newItem(uint64(i+1), kinds[random.IntN(len(kinds))])
		operation := session.Operation{
			Kind: session.KindCommand, Client: 1 + random.Uint64N(2), Argument: uint64(1 + i/20 + random.IntN(4)),
			Data: []byte{byte(random.IntN(8) / 7)},
		}
		if random.IntN(8) == 0 {
			operation.Kind = session.KindRegister + session.Kind(random.IntN(4)/3)
			operation.Argument = 2
		}
		items[i].Entry.Data = operation.Encode()
	}
	return items
}

func TestBatchesGiveTheResultsOfSingleEntries(t *testing.T) {
	for seed := range uint64(50) {
		plain := &recorder{}
		expected := generateItems(seed)
		newMachine(plain).Run(expected)

		batched := &recorder{}
		machine := newMachine(&recorder{beforeApply: func(uint64) { t.Error("Apply was called") }})
		machine.BatchApplier = batchFunction(func(entries []Entry, values []any) error {
			for i, entry := range entries {
				if values[i] != nil {
					t.Errorf("values[%d] starts as %v, expected nil", i, values[i])
				}
				values[i] = batched.Apply(wire.Position{Index: entry.Index}, entry.Data)
			}
			return nil
		})
		items := generateItems(seed)
		for batch := range slices.Chunk(items, int(1+seed)) {
			machine.Run(batch)
		}
		if !slices.Equal(batched.indexes, plain.indexes) {
			t.Fatalf("seed %d: applied %v, expected %v", seed, batched.indexes, plain.indexes)
		}
		for i := range items {
			result := fmt.Sprint(items[i].Request.GetResult())
			if expectedResult := fmt.Sprint(expected[i].Request.GetResult()); result != expectedResult {
				t.Fatalf("seed %d: the result of entry %d is %s, expected %s", seed, i+1, result, expectedResult)
			}
		}
	}
}

func TestBatchErrorHaltsTheMachineBeforeTheBatch(t *testing.T) {
	sink := &recorder{}
	machine := newMachine(sink)
	errInjected := errors.New("injected error")
	machine.BatchApplier = batchFunction(func([]Entry, []any) error { return errInjected })
	items := []task.ApplyItem{newItem(1, wire.EntryCommand), newItem(2, wire.EntryCommand)}
	machine.Run(items)
	machine.Run([]task.ApplyItem{newItem(3, wire.EntryNoop)})
	halted, _ := sink.events[0].(task.Halted)
	if !errors.Is(halted.Err, errInjected) || !strings.Contains(halted.Err.Error(), "entries 1 to 2") {
		t.Errorf("the first event is %+v, expected a halt at entries 1 to 2", sink.events[0])
	}
	if index := machine.Group.AppliedIndex.Load(); index != 0 || items[0].Request.IsDone() {
		t.Errorf("AppliedIndex is %d and the first result is %+v, expected none", index, items[0].Request.GetResult())
	}
}

func TestBatchNeitherCopiesNorAllocates(t *testing.T) {
	items := []task.ApplyItem{{Entry: wire.Entry{Data: make([]byte, 4096)}}}
	machine := newMachine(&recorder{})
	isAliased := false
	machine.BatchApplier = batchFunction(func(entries []Entry, _ []any) error {
		isAliased = &entries[0].Data[0] == &items[0].Entry.Data[0]
		return nil
	})
	var memory scratch
	if count := testing.AllocsPerRun(100, func() { machine.run(items, &memory) }); count != 0 || !isAliased {
		t.Errorf("a run makes %v allocations and isAliased is %v, expected 0 and true", count, isAliased)
	}
}

func TestBacklogIsAppliedInBatchesOfTheMaximumSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sizes []int
		release := make(chan struct{})
		mailbox := &Mailbox{Machine: Machine{Group: task.NewGroup(1, nil), Sink: &recorder{}}}
		mailbox.Machine.BatchApplier = batchFunction(func(entries []Entry, _ []any) error {
			<-release
			sizes = append(sizes, len(entries))
			return nil
		})
		pool := NewPool(func(*task.Group) *Mailbox { return mailbox })
		defer pool.Close()
		for index := range uint64(1 + maxRunItems + 40) {
			items := []task.ApplyItem{newItem(index+1, wire.EntryCommand)}
			pool.Enqueue([]task.ApplyBatch{{Group: mailbox.Machine.Group, Items: items}})
			synctest.Wait()
		}
		close(release)
		pool.WaitDrained(mailbox)
		if expected := []int{1, maxRunItems, 40}; !slices.Equal(sizes, expected) {
			t.Errorf("the batch sizes are %v, expected %v", sizes, expected)
		}
	})
}
