package termraft

import (
	"bytes"
	"fmt"
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/apply"
	"github.com/lorimer-scheduling/termraft/internal/watch"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

type stateMachineAdapter struct {
	StateMachine
	emitter *watch.Emitter
}

// Apply implements apply.StateMachine.
func (a stateMachineAdapter) Apply(position wire.Position, data []byte) any {
	return a.StateMachine.Apply(Entry{Index: position.Index, Term: position.Term, Data: data, emitter: a.emitter})
}

// checkExtensions refuses a database without a label or a tag. It would otherwise run as a plain state machine, and get
// the entries that it already holds again.
func checkExtensions(machine StateMachine) error {
	_, hasDatabase := machine.(apply.Database)
	if _, isPersistent := machine.(PersistentStateMachine); isPersistent || !hasDatabase {
		return nil
	}
	missingMethods := "LoadLabel or StoreLabel"
	if _, hasLabel := machine.(DatabaseLabeler); hasLabel {
		missingMethods = "SetHistoryTag or LoadHistoryTag of HistoryTagger"
	}
	return fmt.Errorf("GroupConfig.StateMachine, of type %T, has LoadAppliedIndex and SyncState, but lacks %s, "+
		"which a PersistentStateMachine needs too", machine, missingMethods)
}

// findExtensions returns the optional interfaces that machine implements.
func findExtensions(machine StateMachine) (extensions apply.Extensions) {
	if applier, isApplier := machine.(BatchApplier); isApplier {
		extensions.BatchApplier = batchAdapter{applier}
	}
	if database, isPersistent := machine.(PersistentStateMachine); isPersistent {
		extensions.Database, extensions.Labeler, extensions.Tagger = database, database, database
		extensions.Stager, _ = machine.(StagedRestorer)
		if referencer, isReferencer := machine.(StagedReferencer); isReferencer {
			extensions.Stager = referenceCommitter{referencer, machine}
		}
	}
	extensions.Hasher, _ = machine.(StateHasher)
	return extensions
}

type batchAdapter struct{ applier BatchApplier }

// These compile only while the two Entry types have the same layout.
var (
	_ [unsafe.Sizeof(Entry{})]byte           = [unsafe.Sizeof(apply.Entry{})]byte{}
	_ [unsafe.Offsetof(Entry{}.Data)]byte    = [unsafe.Offsetof(apply.Entry{}.Data)]byte{}
	_ [unsafe.Offsetof(Entry{}.emitter)]byte = [unsafe.Offsetof(apply.Entry{}.Emitter)]byte{}
)

// ApplyBatch implements apply.BatchApplier.
func (a batchAdapter) ApplyBatch(entries []apply.Entry, values []any) error {
	return a.applier.ApplyBatch(unsafe.Slice((*Entry)(unsafe.Pointer(unsafe.SliceData(entries))), len(entries)), values)
}

// referenceCommitter implements StagedRestorer.
type referenceCommitter struct {
	StagedReferencer
	machine StateMachine
}

// CommitStaged implements StagedRestorer.
func (c referenceCommitter) CommitStaged(id uint64) error {
	return c.machine.Restore(bytes.NewReader(c.EncodeStagedReference(id)))
}

// findEventSource returns nil unless machine is watchable.
func findEventSource(machine StateMachine) *watch.Source {
	switch machine := machine.(type) {
	case StateIteratorOpener:
		return &watch.Source{OpenIterator: func(keys watch.Keys) (watch.Iterator, error) {
			return machine.OpenStateIterator(KeySet(keys))
		}}
	case StateLister:
		return &watch.Source{ListState: func(keys watch.Keys, add func(string, []byte)) error {
			return machine.ListState(KeySet(keys), add)
		}}
	case interface{ Unwrap() StateMachine }:
		return findEventSource(machine.Unwrap())
	}
	return nil
}
