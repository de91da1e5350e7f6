package apply

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// The commands that make a scriptedMachine wait for poolFixture.release, and call runtime.Goexit.
const (
	blockCommand = "block"
	exitCommand  = "exit"
)

// scriptedMachine is a state machine and a sink.
type scriptedMachine struct {
	recorder
	fixture  *poolFixture
	commands []string
}

func (m *scriptedMachine) Apply(_ wire.Position, data []byte) any {
	switch string(data) {
	case blockCommand:
		<-m.fixture.release
	case exitCommand:
		runtime.Goexit()
	}
	m.fixture.mutex.Lock()
	defer m.fixture.mutex.Unlock()
	m.commands = append(m.commands, string(data))
	return nil
}

type poolFixture struct {
	*testing.T
	pool          *Pool
	machines      []scriptedMachine
	mailboxes     []Mailbox
	release       chan struct{}
	releasedCount atomic.Int32
	mutex         sync.Mutex // guards the commands of machines
}

// newPoolFixture returns a pool whose machineCount machines have each had a fast run. It needs a synctest bubble.
func newPoolFixture(t *testing.T, machineCount int) *poolFixture {
	f := &poolFixture{
		T: t, machines: make([]scriptedMachine, machineCount), mailboxes: make([]Mailbox, machineCount),
		release: make(chan struct{}),
	}
	f.pool = NewPool(func(group *task.Group) *Mailbox { return &f.mailboxes[group.ID] })
	for i := range f.machines {
		m := &f.machines[i]
		m.fixture = f
		group := task.NewGroup(wire.GroupID(i), nil)
		f.mailboxes[i].Machine = Machine{Group: group, StateMachine: m, Sink: m}
		f.pool.Enqueue([]task.ApplyBatch{{Group: group, Items: []task.ApplyItem{newItem(1, wire.EntryNoop)}}})
	}
	synctest.Wait()
	return f
}

func (f *poolFixture) newRecord(machineIndex int, command string) task.ApplyBatch {
	record := wire.Record{Entries: []wire.Entry{{Index: 2, Term: 1, Data: []byte(command)}}}
	return task.ApplyBatch{
		Group: f.mailboxes[machineIndex].Machine.Group, Record: record.AppendTo(nil), ReleasedCount: &f.releasedCount,
	}
}

// runRecords enqueues records, and returns after the time within which the pool promises each a worker.
func (f *poolFixture) runRecords(records ...task.ApplyBatch) {
	f.pool.Enqueue(records)
	time.Sleep(2 * checkInterval)
	synctest.Wait()
}

func (f *poolFixture) expectCommands(machineIndex int, expected ...string) {
	f.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if actual := f.machines[machineIndex].commands; !slices.Equal(actual, expected) {
		f.Errorf("machine %d has applied %q, expected %q", machineIndex, actual, expected)
	}
}

func (f *poolFixture) releaseMachines() {
	close(f.release)
	synctest.Wait()
}

func TestFastMachinesThatBlockHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const machineCount = 200
		f := newPoolFixture(t, machineCount)
		defer f.pool.Close()
		defer f.releaseMachines()
		var records []task.ApplyBatch
		for i := 0; i < machineCount; i += 2 {
			records = append(records, f.newRecord(i, blockCommand), f.newRecord(i+1, "a"))
		}
		f.runRecords(records...)
		f.expectCommands(machineCount-1, "a")
	})
}

func TestSlowMachineHoldsUpNoOtherForAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 2)
		defer f.pool.Close()
		defer f.releaseMachines()
		f.runRecords(f.newRecord(0, blockCommand))
		f.release <- struct{}{}
		synctest.Wait()
		f.pool.Enqueue([]task.ApplyBatch{f.newRecord(0, blockCommand), f.newRecord(1, "a")})
		synctest.Wait()
		f.expectCommands(1, "a")
	})
}

func TestBlockedMachineKeepsCopiesOfLaterRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 1)
		defer f.pool.Close()
		later := f.newRecord(0, "a")
		f.runRecords(f.newRecord(0, blockCommand), later)
		if count := f.releasedCount.Load(); count != 1 || !later.Group.HasApplyBacklog.Load() {
			t.Errorf("%d records are released, expected 1 and HasApplyBacklog", count)
		}
		clear(later.Record)
		f.releaseMachines()
		f.expectCommands(0, blockCommand, "a")
		if count := f.releasedCount.Load(); count != 2 || later.Group.HasApplyBacklog.Load() {
			t.Errorf("%d records are released, expected 2 and no HasApplyBacklog", count)
		}
	})
}

func TestGoexitHaltsOnlyItsMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 2)
		defer f.pool.Close()
		f.runRecords(f.newRecord(0, exitCommand), f.newRecord(0, "a"), f.newRecord(1, "b"))
		f.expectCommands(0)
		f.expectCommands(1, "b")
		if count, events := f.releasedCount.Load(), f.machines[0].events; count != 3 || len(events) != 1 {
			t.Errorf("%d records are released and the events are %v, expected 3 and one halt", count, events)
		}
		f.pool.WaitDrained(&f.mailboxes[0])
	})
}

func TestWaitDrainedCoversBacklogAndDropsLaterRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 1)
		defer f.pool.Close()
		f.runRecords(f.newRecord(0, blockCommand), f.newRecord(0, "a"))
		var waiter sync.WaitGroup
		waiter.Go(func() {
			f.pool.WaitDrained(&f.mailboxes[0])
			f.expectCommands(0, blockCommand, "a")
		})
		synctest.Wait()
		f.runRecords(f.newRecord(0, "b"))
		f.releaseMachines()
		waiter.Wait()
		f.runRecords(f.newRecord(0, "c"))
		f.expectCommands(0, blockCommand, "a")
		if count := f.releasedCount.Load(); count != 4 {
			t.Errorf("%d records are released, expected 4", count)
		}
	})
}

// The bubble fails if a worker outlives the test.
func TestCloseLetsQueuedJobsFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPoolFixture(t, 2)
		f.pool.Enqueue([]task.ApplyBatch{f.newRecord(0, blockCommand), f.newRecord(0, "a"), f.newRecord(1, "b")})
		f.pool.Close()
		f.pool.WaitDrained(&f.mailboxes[1])
		f.expectCommands(1, "b")
		f.releaseMachines()
		f.expectCommands(0, blockCommand, "a")
	})
}
