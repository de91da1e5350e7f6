// Package apply runs state machines outside the event loop.
package apply

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/pipe"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/session"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/task"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// StateMachine is the user's replicated state.
type StateMachine interface {
	Apply(position wire.Position, data []byte) any
	Snapshot() (io.WriterTo, error)
	Restore(reader io.Reader) error
}

// Extensions holds the optional interfaces of a StateMachine. Each may be nil.
type Extensions struct {
	// BatchApplier is called instead of StateMachine.Apply.
	BatchApplier BatchApplier
	Database     Database
	Hasher       Hasher
	Labeler      Labeler
	Tagger       Tagger
	Stager       pipe.Stager
}

// Hasher is a state machine whose replicas can be compared.
type Hasher interface{ HashState() uint64 }

// Sink takes what a Machine produces. Its methods must not block.
type Sink interface {
	// PostCompletion passes completion to the loop.
	PostCompletion(completion task.Completion)
	// PostApplied tells the loop that group's AppliedIndex has advanced.
	PostApplied(group *task.Group)
	// StartTask runs work in the background, then passes it to the loop.
	StartTask(work task.Task)
}

// Machine carries out the loop's apply items for one group. It does nothing in the background.
type Machine struct {
	// The fields before Storage are those that every run uses.
	Group   *task.Group
	haltErr error
	// firstInProgress and lastInProgress are the indexes that a halt reports.
	firstInProgress, lastInProgress uint64
	// commandIndex is that of the state's last command. The commands before resumeIndex were in Database at the start.
	commandIndex, resumeIndex uint64
	// applyTerm is Group.ApplyTerm, which is in another cache line.
	applyTerm    uint64
	StateMachine StateMachine
	// Events is nil unless the state machine is watchable.
	Events *watch.Hub
	Extensions

	Storage    *storage.Storage
	Sink       Sink
	AppVersion uint64
	ClusterID  string
	Histories  Histories // or nil, if every history id is zero
	// MeasuresHashes enables task.StateHashed.Duration, which would make a simulation depend on the real clock.
	MeasuresHashes bool

	sessions   session.Table
	checkpoint *checkpoint // see selectCheckpoint
	openViews  sync.WaitGroup
	lastCheck  wire.StateHash

	hasReadDatabase bool
	ownerErr        error // see CheckOwner
	// termStart is the Tagger's current tag, and loadedTerm the term of the one that it had at the start.
	termStart  wire.TermStart
	loadedTerm uint64
	// hasInitialTag says that the database had a tag at its load or its last restore.
	hasInitialTag bool
}

// SetValueCache limits the values that the sessions keep. Call it before the first Run.
func (m *Machine) SetValueCache(cache *session.ValueCache) { m.sessions.Values = cache }

// ReleaseValues frees the values that the sessions keep. Call it after the last Run.
func (m *Machine) ReleaseValues() { m.sessions.ReleaseValues() }

// maxUnreportedCalls bounds the Apply calls for which the loop waits before it learns of their progress.
const maxUnreportedCalls = 16

// Run carries out items in order. Calls must not overlap. Entries are skipped once the group has stopped. If Apply
// calls runtime.Goexit, the goroutine ends after the last item.
func (m *Machine) Run(items []task.ApplyItem) {
	memory := scratches.Get().(*scratch)
	defer scratches.Put(memory)
	m.run(items, memory)
}

func (m *Machine) run(items []task.ApplyItem, memory *scratch) {
	for len(items) > 0 {
		count := 1
		switch item := &items[0]; {
		case item.Work != nil:
			m.runWork(item.Work)
		case m.haltErr != nil:
		case m.isNewTerm(&item.Entry):
			m.beginTerm(&item.Entry)
			continue
		case item.Entry.Index < m.resumeIndex:
			m.beginChange(item.Entry.Term)
			m.replayEntry(&item.Entry)
			m.publishEvents(items[:1], m.haltErr)
		case item.Entry.IsHashCheck():
			m.beginChange(item.Entry.Term)
			m.hashState(item)
			m.publishEvents(items[:1], m.haltErr)
		default:
			count = m.applyEntries(items, memory)
		}
		items = items[count:]
		m.Group.Applied.Notify()
		if m.Group.IsApplyAwaited.Load() {
			m.Sink.PostApplied(m.Group)
		}
	}
}

func (m *Machine) runWork(work task.Completion) {
	switch work := work.(type) {
	case *task.Restore:
		m.restore(work)
	case *task.SaveSnapshot:
		m.captureSnapshot(work)
	case *task.OpenStream:
		m.openStream(work)
	case *task.LoadDatabase:
		m.loadDatabase(work)
	case *task.LabelDatabase:
		if m.storeLabel(work.Lineage) == nil {
			m.Sink.PostCompletion(work)
		}
	case *task.TagDatabase:
		m.tagDatabase(work)
	case *task.OpenDatabaseView:
		m.openDatabaseView(work)
	}
}

// computeHash returns zero without a Hasher, so that the replicas which have one do not wait for this one's hash.
func (m *Machine) computeHash() (uint64, error) {
	if m.Hasher == nil {
		return 0, nil
	}
	return m.Hasher.HashState(), nil
}

func (m *Machine) hashState(item *task.ApplyItem) {
	index, startedAt := item.Entry.Index, time.Now()
	hash, err := guard.CallForValue(m.computeHash)
	if err != nil {
		m.halt(fmt.Errorf("StateHasher.HashState at index %d: %w", index, err))
		return
	}
	m.Group.AppliedIndex.Store(index)
	completeRequest(item, nil)
	m.lastCheck = wire.StateHash{Index: index, Hash: hash}
	event := task.StateHashed{Group: m.Group, Hash: m.lastCheck}
	if m.MeasuresHashes {
		event.Duration = time.Since(startedAt)
	}
	m.Sink.PostCompletion(event)
}

// applyEntries applies entries at the start of items, and returns how many it has consumed.
func (m *Machine) applyEntries(items []task.ApplyItem, memory *scratch) (count int) {
	maxCount := len(items)
	if m.BatchApplier == nil {
		maxCount = min(maxCount, maxUnreportedCalls)
	}
	for count < maxCount && items[count].Work == nil && !items[count].Entry.IsHashCheck() && !m.isNewTerm(&items[count].Entry) {
		count++
	}
	m.beginChange(items[count-1].Entry.Term)
	guard.Run(func() error {
		if m.BatchApplier != nil {
			return m.applyBatch(items[:count], memory)
		}
		return m.applyEach(items[:count], &memory.copies)
	}, func(err error) {
		if m.publishEvents(items[:count], err); err == nil {
			return
		}
		m.haltAtEntries(err)
		if errors.Is(err, guard.ErrGoexit) {
			m.run(items[count:], memory) // the caller does not continue, and the loop waits for the tasks among these
		}
	})
	return count
}

var errStopped = errors.New("the group has stopped")

// EntryError is the cause of a halt at committed entries that could not be applied. The log and its snapshot are intact.
type EntryError struct{ error }

// Unwrap returns the error or the panic of the state machine.
func (e EntryError) Unwrap() error { return e.error }

func (m *Machine) haltAtEntries(cause error) {
	switch {
	case errors.Is(cause, errStopped):
		m.haltErr = cause
	case m.firstInProgress == m.lastInProgress:
		m.halt(fmt.Errorf("apply entry %d: %w", m.lastInProgress, EntryError{cause}))
	default:
		m.halt(fmt.Errorf("apply entries %d to %d: %w", m.firstInProgress, m.lastInProgress, EntryError{cause}))
	}
}

func (m *Machine) halt(cause error) {
	m.haltErr = cause
	m.Sink.PostCompletion(task.Halted{Group: m.Group, Err: cause})
}

// applyEach calls Apply for each command among items, with a copy of its data.
func (m *Machine) applyEach(items []task.ApplyItem, copies *arena) error {
	for i := range items {
		item := &items[i]
		if m.Group.IsStopped.Load() {
			return errStopped
		}
		m.firstInProgress = item.Entry.Index
		m.lastInProgress = item.Entry.Index
		if item.Entry.Kind != wire.EntrySession {
			m.applyEntry(item, copies)
		} else if err := m.applySessionEntry(item, copies); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) applyEntry(item *task.ApplyItem, copies *arena) {
	var value any
	if item.Entry.Kind == wire.EntryCommand {
		value = m.applyCommand(&item.Entry, copies.cloneBytes(item.Entry.Data))
	}
	m.Group.AppliedIndex.Store(item.Entry.Index)
	completeRequest(item, value)
}

func (m *Machine) applyCommand(entry *wire.Entry, data []byte) any {
	m.commandIndex = entry.Index
	return m.StateMachine.Apply(entry.Position(), data)
}

func (m *Machine) applySessionEntry(item *task.ApplyItem, copies *arena) error {
	effect, command, err := m.recordSessionEntry(&item.Entry)
	if err != nil {
		return err
	}
	if effect.IsNewCommand {
		effect.SetValue(m.applyCommand(&item.Entry, copies.cloneBytes(command)))
	}
	m.Group.AppliedIndex.Store(item.Entry.Index)
	completeSessionRequest(item, &effect)
	return nil
}

// recordSessionEntry returns an error for an operation that this build must not pass. Skipping it would diverge.
func (m *Machine) recordSessionEntry(entry *wire.Entry) (effect session.Effect, command []byte, err error) {
	operation, err := session.DecodeOperation(entry.Data)
	if err != nil {
		return effect, nil, err
	}
	effect = m.recordOperation(entry.Position(), operation)
	return effect, operation.Data, m.checkAppVersion()
}

func (m *Machine) checkAppVersion() error {
	if required := m.sessions.GetRequiredVersion(); required > m.AppVersion {
		return fmt.Errorf("%w: Config.AppVersion is %d, but the group requires %d; upgrade this host",
			request.ErrAppVersion, m.AppVersion, required)
	}
	return nil
}

func completeRequest(item *task.ApplyItem, value any) {
	if item.Request != nil {
		item.Request.Complete(item.Entry.Position(), value, nil)
		item.Request.Release()
	}
}

func completeSessionRequest(item *task.ApplyItem, effect *session.Effect) {
	if item.Request == nil {
		return
	}
	if result := effect.GetResult(); result.Position.Index == 0 {
		item.Request.Abort(result.Err)
	} else {
		item.Request.Complete(result.Position, result.Value, result.Err)
	}
	item.Request.Release()
}
