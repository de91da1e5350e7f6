package apply

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// recorder is a state machine and a sink. It has no lock, so that the race detector sees overlapping runs.
type recorder struct {
	StateMachine
	beforeApply func(index uint64)
	indexes     []uint64
	events      []task.Completion
}

func (r *recorder) Apply(position wire.Position, _ []byte) any {
	if r.beforeApply != nil {
		r.beforeApply(position.Index)
	}
	r.indexes = append(r.indexes, position.Index)
	return len(r.indexes)
}

func (r *recorder) Snapshot() (io.WriterTo, error)       { return nil, nil }
func (r *recorder) PostCompletion(event task.Completion) { r.events = append(r.events, event) }
func (r *recorder) PostApplied(*task.Group)              {}
func (r *recorder) StartTask(work task.Task)             { r.PostCompletion(work) }

func newMachine(r *recorder) *Machine {
	return &Machine{Group: task.NewGroup(1, nil), StateMachine: r, Sink: r}
}

func newItem(index uint64, kind wire.EntryKind) task.ApplyItem {
	return task.ApplyItem{Entry: wire.Entry{Index: index, Term: 1, Kind: kind}, Request: &request.Request{}}
}

func TestMachineAppliesOnlyCommandsAndCompletesEveryRequest(t *testing.T) {
	r := &recorder{}
	machine, items := newMachine(r), []task.ApplyItem{newItem(1, wire.EntryCommand), newItem(2, wire.EntryNoop)}
	machine.Run(items)
	if !slices.Equal(r.indexes, []uint64{1}) || machine.Group.AppliedIndex.Load() != 2 {
		t.Errorf("applied %v up to index %d, expected [1] up to 2", r.indexes, machine.Group.AppliedIndex.Load())
	}
	for i, value := range []any{1, nil} {
		if result := items[i].Request.GetResult(); !result.IsApplied || result.Value != value {
			t.Errorf("result %d is %+v, expected value %v", i, result, value)
		}
	}
}

func TestPanicHaltsTheMachineAtItsEntry(t *testing.T) {
	r := &recorder{beforeApply: func(index uint64) {
		if index == 2 {
			panic("injected panic")
		}
	}}
	machine, capture := newMachine(r), &task.SaveSnapshot{}
	machine.Run([]task.ApplyItem{
		newItem(1, wire.EntryCommand), newItem(2, wire.EntryCommand), newItem(3, wire.EntryNoop),
	})
	machine.Run([]task.ApplyItem{newItem(4, wire.EntryCommand), {Work: capture}})
	if halted, _ := r.events[0].(task.Halted); halted.Err == nil || !strings.Contains(halted.Err.Error(), "entry 2") {
		t.Errorf("first event is %+v, expected a halt at entry 2", r.events[0])
	}
	if machine.Group.AppliedIndex.Load() != 1 || !errors.Is(capture.Err, guard.ErrPanic) {
		t.Errorf("AppliedIndex is %d and the snapshot's error is %v", machine.Group.AppliedIndex.Load(), capture.Err)
	}
}

func TestNilSnapshotViewIsAnError(t *testing.T) {
	capture := &task.SaveSnapshot{}
	newMachine(&recorder{}).Run([]task.ApplyItem{{Work: capture}})
	if capture.Err == nil || !strings.Contains(capture.Err.Error(), "nil io.WriterTo") {
		t.Errorf("error is %v, expected one about the nil view", capture.Err)
	}
}

func TestPoolKeepsOrderWhileOtherMachinesBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 500
		recorders, mailboxes := make([]*recorder, 100), make([]Mailbox, 100)
		pool := NewPool(func(group *task.Group) *Mailbox { return &mailboxes[group.ID] })
		defer pool.Close()
		release := make(chan struct{})
		var producers sync.WaitGroup
		for i := range recorders {
			if recorders[i] = (&recorder{}); i%2 == 0 {
				recorders[i].beforeApply = func(uint64) { <-release }
			}
			group := task.NewGroup(wire.GroupID(i), nil)
			mailboxes[i].Machine = Machine{Group: group, StateMachine: recorders[i], Sink: recorders[i]}
			producers.Go(func() {
				items := make([]task.ApplyItem, 1)
				for index := range uint64(entryCount) {
					items[0] = newItem(index+1, wire.EntryCommand)
					pool.Enqueue([]task.ApplyBatch{{Group: group, Items: items}})
				}
			})
		}
		producers.Wait()
		expectDrained := func(firstIndex int) {
			for i := firstIndex; i < len(recorders); i += 2 {
				pool.WaitDrained(&mailboxes[i])
				indexes := recorders[i].indexes
				if len(slices.Compact(indexes)) != entryCount || !slices.IsSorted(indexes) {
					t.Errorf("machine %d applied %v", i, indexes)
				}
			}
		}
		expectDrained(1)
		close(release)
		expectDrained(0)
		synctest.Wait()
		if pool.idleCount > maxIdleWorkers {
			t.Errorf("%d workers are idle, expected at most %d", pool.idleCount, maxIdleWorkers)
		}
	})
}
