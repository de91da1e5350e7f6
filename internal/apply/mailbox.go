package apply

import (
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// maxRunItems bounds one run over a backlog, and so one batch.
const maxRunItems = 4096

// Mailbox holds the items that arrive while its machine is busy. The pool's mutex guards its unexported fields.
type Mailbox struct {
	// isBusy says that a worker runs the machine, or that a job for its backlog is queued.
	isBusy bool
	// isFast says that the machine's last run took less than maxFastRunTime.
	isFast      bool
	backlog     *fifo.Queue[task.ApplyItem] // nil if empty
	drained     chan struct{}
	load        Load
	utilization utilization
	// sampledPeriod is one more than the last entryTimes.period that has a run of the machine.
	sampledPeriod uint64

	Machine Machine
}

// ExpandRecord returns an item for each entry of the encoded wire.Record, in the array of calls if they fit. calls holds
// the task.ApplyBatch.Items of the record. If isCopied is set, the entries' data does not alias encoded.
func ExpandRecord(calls []task.ApplyItem, decoder *wire.Decoder, encoded []byte, isCopied bool) []task.ApplyItem {
	decoder.Reset(encoded)
	entries := wire.DecodeRecord(decoder).Entries
	if isCopied {
		wire.CloneData(entries)
	}
	items := slices.Grow(calls, len(entries)-len(calls))[:len(entries)]
	// No call is after its entry, so going backwards overwrites none that is still needed.
	for i, callCount := len(entries)-1, len(calls); i >= 0; i-- {
		var call *request.Request
		if callCount > 0 && items[callCount-1].Entry.Index == entries[i].Index {
			callCount--
			call = items[callCount].Request
		}
		items[i].Entry, items[i].Request, items[i].Work = entries[i], call, nil
	}
	return items
}

// SetBacklog tells the loop whether records wait for the machine. See task.Group.HasApplyBacklog.
func (m *Machine) SetBacklog(hasBacklog bool) {
	if m.Group.HasApplyBacklog.Swap(hasBacklog) != hasBacklog && hasBacklog {
		m.Sink.PostApplied(m.Group)
	}
}

func (m *Mailbox) addBacklog(items []task.ApplyItem) {
	if m.backlog == nil {
		m.backlog = new(fifo.Queue[task.ApplyItem])
	}
	m.backlog.PushAll(items)
}

// takeBacklog moves the items of the next run to the end of items.
func (m *Mailbox) takeBacklog(items []task.ApplyItem) []task.ApplyItem {
	count := min(m.backlog.GetLength(), maxRunItems)
	items = append(items, m.backlog.GetItems()[:count]...)
	if m.backlog.Drop(count); m.backlog.GetLength() == 0 {
		m.backlog = nil
		m.Machine.SetBacklog(false)
	}
	return items
}
